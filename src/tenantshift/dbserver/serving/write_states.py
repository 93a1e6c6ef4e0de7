"""The primary's volatile state for each copy: uncommitted writes, the freeze and the load."""

import asyncio
from collections import deque
from random import Random

from msgspec import Struct

from tenantshift.dbserver.store.copy import estimate_change_bytes
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff.load import LoadMeter, RateMeter
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId

_MAX_THROTTLE_DELAY_SECONDS = 0.5
_TOTAL_RATE_MAX_AGE_SECONDS = 0.25
_FIRST_LSN_STEPS = range((1 << 32) + 1, 1 << 37, 1 << 16)
"""A primary's first write to a copy advances the LSN by a random one of these.

The disk may be old, and so lack acknowledged writes. Their LSNs are ETags, which must not recur.
The low 16 bits still count the writes, so that a history checker can see a lost one.
"""


class UncommittedWrite(Struct, frozen=True):
    """The version that a write in the log gives its row. A deletion has size and checksum 0."""

    lsn: int
    size: int
    checksum: int
    committed: asyncio.Future[None]


class CopyWriteState:
    def __init__(self, observed_since: float, first_lsn_step: int) -> None:
        self.lsn_step = first_lsn_step  # of the next write
        self.uncommitted_writes: dict[tuple[str, bytes], UncommittedWrite] = {}
        self.uncommitted_changes: deque[RowChange] = deque()  # in log order
        self.uncommitted_tables: set[str] = set()
        self.last_write: UncommittedWrite | None = None  # None once all writes have committed
        self.unfrozen: asyncio.Event | None = None  # None unless writes are frozen
        self.holds_reads = False
        self.write_interval_seconds = 0.0  # Above 0 while the tenant outruns its export.
        self.written_bytes = self.write_count = 0
        self.requests = LoadMeter(observed_since)
        self.writes = RateMeter(observed_since)
        self._next_write_at = 0.0

    def add_write(self, change: RowChange, write: UncommittedWrite) -> None:
        self.last_write = self.uncommitted_writes[change.table, change.key] = write
        self.uncommitted_changes.append(change)
        if change.creates_table:
            self.uncommitted_tables.add(change.table)
        self.lsn_step = 1
        self.writes.count += 1
        self.write_count += 1
        self.written_bytes += estimate_change_bytes(change)

    def remove_write(self, change: RowChange) -> None:
        """Call this in log order, once the outcome of the commit is known."""
        self.uncommitted_changes.popleft()
        self.uncommitted_tables.discard(change.table)
        if self.uncommitted_writes[change.table, change.key].lsn == change.lsn:
            del self.uncommitted_writes[change.table, change.key]
        if not self.uncommitted_writes:
            self.last_write = None

    def freeze(self, *, holds_reads: bool) -> None:
        self.unfrozen = self.unfrozen or asyncio.Event()
        self.holds_reads = holds_reads

    def unfreeze(self) -> None:
        if self.unfrozen:
            self.unfrozen.set()
        self.unfrozen, self.holds_reads, self.write_interval_seconds = None, False, 0.0

    async def throttle_write(self) -> None:
        now = asyncio.get_running_loop().time()
        delay_seconds = max(0.0, self._next_write_at - now)
        if delay_seconds > _MAX_THROTTLE_DELAY_SECONDS:
            raise UnavailableError("the tenant writes faster than its move can copy")
        self._next_write_at = now + delay_seconds + self.write_interval_seconds
        await asyncio.sleep(delay_seconds)


class CopyWriteStates:
    """The write states of one generation. An idle copy has none."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._get_time = asyncio.get_running_loop().time
        self._started_at = self._get_time()
        self._write_states: dict[CopyId, CopyWriteState] = {}
        self._activation_times: dict[CopyId, float] = {}  # of the copies that have no state yet
        self._total_rate = 0.0
        self._total_rate_at = self._started_at

    def get_state(self, copy: CopyId) -> CopyWriteState:
        write_state = self._write_states.get(copy)
        if write_state is None:
            observed_since = self._activation_times.pop(copy, self._started_at)
            write_state = CopyWriteState(observed_since, self._random.choice(_FIRST_LSN_STEPS))
            self._write_states[copy] = write_state
        return write_state

    def start_observing(self, copy: CopyId) -> None:
        """Measure the load of a copy from now on, because it could not serve earlier."""
        self._activation_times[copy] = self._get_time()

    def remove_state(self, copy: CopyId) -> None:
        self._activation_times.pop(copy, None)
        if write_state := self._write_states.pop(copy, None):
            write_state.unfreeze()

    def remove_all_states(self) -> None:
        for copy in list(self._write_states):
            self.remove_state(copy)

    def compute_rates(self, copy: CopyId) -> tuple[float, float, float]:
        """Return the requests and the writes per second, and the seconds observed."""
        write_state, now = self._write_states.get(copy), self._get_time()
        if write_state is None:
            return 0.0, 0.0, now - self._activation_times.get(copy, self._started_at)
        request_rate, observed_seconds = write_state.requests.compute_sustained_rate(now)
        return request_rate, write_state.writes.compute_rate(now), observed_seconds

    def compute_total_rate(self) -> float:
        now = self._get_time()
        if now - self._total_rate_at > _TOTAL_RATE_MAX_AGE_SECONDS:
            self._total_rate = sum(
                write_state.requests.compute_rate(now)
                for write_state in self._write_states.values()
            )
            self._total_rate_at = now
        return self._total_rate
