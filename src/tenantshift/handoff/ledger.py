"""A server's local ledger: applies records, and enforces the budgets before a file is created."""

import contextlib
import math
from collections.abc import Iterator

from tenantshift.handoff.records import Record
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import BudgetExceededError, CatalogMismatchError, UnavailableError
from tenantshift.protocol.types import CatalogVersion, Footprint, Redirect, ServerLimits


def _check_budgets(required: Footprint, limits: ServerLimits) -> None:
    if required.file_count > limits.file_budget:
        raise BudgetExceededError(
            f"{required.file_count} used and reserved files would exceed "
            f"file_budget={limits.file_budget}"
        )
    if limits.byte_budget is not None and required.size_bytes > limits.byte_budget:
        raise BudgetExceededError(
            f"{required.size_bytes} used and reserved bytes would exceed "
            f"byte_budget={limits.byte_budget}"
        )


class LocalLedger:
    def __init__(self, state: LedgerState | None = None) -> None:
        self.state = state or LedgerState()
        """Committed state only. A driver replaces it when it loads a checkpoint or catches up."""
        self._holds: dict[object, tuple[Record, Footprint]] = {}
        self._pending_limits: list[ServerLimits] = []

    def check_catalog(self, catalog: CatalogVersion) -> None:
        followed = self.state.catalog
        if followed and followed.identity != catalog.identity:
            raise CatalogMismatchError(
                f"the server follows catalog {followed.identity}, not {catalog.identity}"
            )
        if self.state.catalog_boot_id not in (None, catalog.boot_id):
            raise CatalogMismatchError(f"the catalog has restarted since boot_id={catalog.boot_id}")

    def check_record(self, record: Record) -> None:
        """Raise `RefusedError` if `apply_record` would. Changes nothing."""
        if record.catalog:
            self.check_catalog(record.catalog)
        record.check(self.state)

    def apply_record(self, record: Record) -> None:
        """Apply a record in log order, or raise `RefusedError` and change nothing."""
        self.check_record(record)
        self.replay_record(record)

    def replay_record(self, record: Record) -> None:
        """Apply a record that was accepted, possibly by a version with less strict checks."""
        record.apply(self.state)
        self._holds = {key: hold for key, hold in self._holds.items() if hold[0] != record}
        followed = self.state.catalog
        if record.catalog and (not followed or followed.revision < record.catalog.revision):
            self.state.catalog = record.catalog

    def find_redirect(self, tenant: str, request_epoch: int) -> Redirect | None:
        """Return where a request for a copy that is not active here should go, if known."""
        handoff = self.state.handoffs.get(tenant)
        if handoff is None or handoff.epoch <= request_epoch:
            return None
        return Redirect(handoff.target, handoff.epoch, self.state.compute_handoff_token(tenant))

    def is_changing_limits(self) -> bool:
        return bool(self._pending_limits)

    def may_limit_bytes(self) -> bool:
        """Return False if `check_capacity` accepts any number of bytes."""
        limits = self.state.limits
        return limits is None or limits.byte_budget is not None or bool(self._pending_limits)

    def get_reserved(self) -> Footprint:
        """Return the committed reservations plus those that are being committed."""
        return sum((held for _, held in self._holds.values()), self.state.reserved)

    def check_capacity(self, usage: Footprint) -> None:
        """Raise `BudgetExceededError` unless `usage` fits beside the reservations.

        `usage` is `Driver.get_usage()` plus whatever the caller is about to create.
        """
        if self.state.limits is None:
            raise UnavailableError("the server has not received its limits yet")
        for limits in (self.state.limits, *self._pending_limits):
            _check_budgets(usage + self.get_reserved(), limits)

    @contextlib.contextmanager
    def hold_capacity(
        self, record: Record, usage: Footprint, requested: Footprint
    ) -> Iterator[None]:
        """Count `requested` as reserved until `record`, which reserves it, is applied or fails."""
        self.check_capacity(usage + requested)
        key = object()
        self._holds[key] = (record, requested)
        try:
            yield
        finally:
            self._holds.pop(key, None)

    @contextlib.contextmanager
    def hold_limits(self, usage: Footprint, limits: ServerLimits) -> Iterator[None]:
        """Enforce `limits` too during their commit. Refuse to lower one below its use."""
        current, required = self.state.limits, usage + self.get_reserved()
        if current is not None:
            lowers_files = limits.file_budget < current.file_budget
            lowers_bytes = (limits.byte_budget or math.inf) < (current.byte_budget or math.inf)
            lowered = Footprint(
                required.file_count * lowers_files, required.size_bytes * lowers_bytes
            )
            _check_budgets(lowered, limits)
        self._pending_limits.append(limits)
        try:
            yield
        finally:
            self._pending_limits.remove(limits)
