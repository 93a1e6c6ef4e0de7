"""Safety checks that run at every client reply and at every applied ledger record."""

import collections
import math
from dataclasses import dataclass, field

from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    RowNotFoundError,
    TenantNotFoundError,
    TenantshiftError,
)
from tenantshift.protocol.types import CopyRole


class ViolationError(AssertionError):
    pass


def count_writes(lsn):
    """A new primary skips LSNs, but not in the low bits."""
    return lsn % (1 << 16)


@dataclass
class Write:
    value: bytes | None  # None: a deletion
    lsn: float = math.inf  # until it is observed
    is_refused: bool = False


@dataclass
class Row:
    observed_lsn: int = 0
    writes: list[Write] = field(default_factory=lambda: [Write(None, lsn=0)])


class Checker:
    """Each written value is unique, and LSNs order a tenant's writes, so no search is needed."""

    def __init__(self, loop):
        self._loop = loop
        self.rows = collections.defaultdict(Row)  # by (tenant, table, key)
        self._tenant_lsns = collections.Counter()
        self._writes_by_lsn = {}
        self._active_copies = {}  # by tenant
        self.ended_copies = set()
        self.acknowledged_write_count = 0
        self.handoff_count = 0
        self.staged_runs = set()  # (copy, run number)

    def require(self, condition, message):
        if not condition:
            self._loop.failures.append(ViolationError(f"t={self._loop.time():.3f}: {message}"))

    async def check_write(self, row_id, value, expected_lsn, request):
        """`expected_lsn` is the write's precondition, or None."""
        row, write = self.rows[row_id], Write(value)
        row.writes.append(write)
        row_lsn, tenant_lsn = row.observed_lsn, self._tenant_lsns[row_id[0]]
        try:
            result = await request
        except TenantshiftError as error:
            self._check_error(error)
            write.is_refused = not isinstance(error, OutcomeUnknownError)
            self.require(not write.is_refused or write.lsn == math.inf, "refused write applied")
            raise
        self.acknowledged_write_count += 1
        is_later = result.lsn > tenant_lsn and count_writes(result.lsn) > count_writes(tenant_lsn)
        self.require(is_later, f"lost write: {row_id} has lsn={result.lsn} after lsn={tenant_lsn}")
        self.require(expected_lsn is None or expected_lsn >= row_lsn, f"lost update of {row_id}")
        self._observe_write(row_id, write, result.lsn)

    async def check_read(self, row_id, request):
        row = self.rows[row_id]
        observed_lsn = row.observed_lsn
        try:
            result = await request
        except RowNotFoundError:
            deletions = (w for w in row.writes if w.value is None and not w.is_refused)
            self.require(any(w.lsn >= observed_lsn for w in deletions), f"lost write: {row_id}")
            return
        except TenantshiftError as error:
            self._check_error(error)
            raise
        write = next((w for w in row.writes if w.value == result.value), None)
        self.require(write and not write.is_refused, f"{row_id} has a refused or unwritten value")
        self.require(result.row_lsn >= observed_lsn, f"stale read of {row_id} at {result}")
        if write:
            self._observe_write(row_id, write, result.row_lsn)

    def _check_error(self, error):
        self.require(not isinstance(error, TenantNotFoundError), f"wrong answer: {error}")

    def _observe_write(self, row_id, write, lsn):
        tenant, row = row_id[0], self.rows[row_id]
        self.require(write.lsn in (lsn, math.inf), f"a write to {row_id} was applied twice")
        first = self._writes_by_lsn.setdefault((tenant, count_writes(lsn)), write)
        self.require(first is write, f"two writers: {tenant} has two writes at lsn={lsn}")
        write.lsn = lsn
        row.observed_lsn = max(row.observed_lsn, lsn)
        self._tenant_lsns[tenant] = max(self._tenant_lsns[tenant], lsn)

    def may_have_two_writers(self, tenant):
        return False

    def check_ledger(self, server, state):
        """A member has applied a record. A lagging member may show a copy that has ended."""
        entries = state.copies.values()
        for entry in entries:
            is_ended = entry.role in (CopyRole.RETIRED, CopyRole.DELETING)
            if is_ended and entry.copy not in self.ended_copies:
                self.ended_copies.add(entry.copy)
                self.handoff_count += entry.role is CopyRole.RETIRED
            if entry.role is CopyRole.ACTIVE and entry.copy not in self.ended_copies:
                previous = self._active_copies.get(entry.copy.tenant, entry.copy)
                is_single = previous == entry.copy or previous in self.ended_copies
                is_single = is_single or self.may_have_two_writers(entry.copy.tenant)
                self.require(is_single, f"two writers: {previous} and {entry.copy} are active")
                self._active_copies[entry.copy.tenant] = entry.copy
        imports = [e for e in entries if e.role in (CopyRole.IMPORTING, CopyRole.PREPARED)]
        staged = [entry for entry in imports if entry.is_staged]
        self.staged_runs.update((entry.copy, entry.move.run_number) for entry in staged)
        for entry in staged:
            is_closed = entry.role is CopyRole.IMPORTING and entry.reservation is not None
            self.require(is_closed, f"staged copy {entry.copy} is prepared or has no reservation")
        import_count = len(imports) - len(staged)
        self.require(import_count <= server.max_inbound_moves, f"{server.name}: inbound limit")
        export_count = len(state.exports)
        self.require(export_count <= server.max_outbound_moves, f"{server.name}: outbound limit")
