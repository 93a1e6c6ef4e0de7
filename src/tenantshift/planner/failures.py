"""The one policy for failed moves: what waits, what is avoided, and which strategy is next.

| Cause    | Effect, besides a delay of the tenant that doubles with each of its failures   |
|----------|--------------------------------------------------------------------------------|
| target   | No move to it starts for a while, and for longer every tenant prefers another. |
| source   | No move from it starts for a while.                                            |
| strategy | The tenant's next move uses the other strategy.                                |
| tenant   | None, so the other tenants continue.                                           |
| unknown  | The tenant prefers another target, and tries `stream` after a second failure.  |

Failures of unknown cause by several tenants in a row are also attributed to their common server.
Nothing is given up: every delay ends, so a repaired fault needs no command.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.types import Strategy

FIRST_DELAY_SECONDS = 0.5
MAX_DELAY_SECONDS = 60.0
FIRST_AVOIDANCE_SECONDS = 10.0
MAX_AVOIDANCE_SECONDS = 1800.0
AVOIDANCE_TO_DURATION_RATIO = 4
"""A target is avoided for at least this many times as long as its failed move occupied a slot."""
PERSISTENT_FAILURE_COUNT = 3
"""One crash rolls back each open move of a server once or twice, which needs no operator."""
SUSPECT_TARGET_TENANT_COUNT = 3
SUSPECT_SOURCE_TENANT_COUNT = 20
"""More than the default `max_outbound_moves`, all of which one dead target rolls back."""
RETENTION_SECONDS = 600.0
"""Failures are forgotten this long after their last effect has ended."""
_MAX_DOUBLINGS = 16


class FailedMove(NamedTuple):
    """Times are on the clock that the caller passes as `now`."""

    tenant: str
    source: str
    target: str
    strategy: Strategy
    cause: FailureCause | None
    reason: str
    started_at: float
    failed_at: float
    operation_id: str | None = None

    @property
    def duration_seconds(self) -> float:
        return self.failed_at - self.started_at


@dataclass
class FailureSeries:
    """The consecutive failures of one tenant, source or target."""

    subject: str  # such as "to server db-1"
    last: FailedMove
    move_count: int = 0
    attempt_count: int = 0  # concurrent moves count once
    retry_at: float = 0.0
    avoided_until: float = 0.0  # of a target
    suspects: set[str] = field(default_factory=set)  # of a server: tenants, with unknown causes
    failed_targets: list[str] = field(default_factory=list)  # of a tenant; the latest is last
    next_strategy: Strategy = Strategy.AUTO  # of a tenant

    @property
    def is_persistent(self) -> bool:
        return self.attempt_count >= PERSISTENT_FAILURE_COUNT

    def describe_failures(self) -> str:
        return f"{self.move_count} move(s) {self.subject} rolled back; the last: {self.last.reason}"

    def add_failure(self, move: FailedMove) -> None:
        self.attempt_count += not self.attempt_count or move.started_at >= self.last.failed_at
        self.move_count += 1
        self.last = move

    def scale_seconds(self, first_seconds: float, max_seconds: float) -> float:
        doublings = min(self.attempt_count - 1, _MAX_DOUBLINGS)
        return min(first_seconds * 2.0**doublings, max_seconds)

    def delay_retry(self) -> None:
        seconds = self.scale_seconds(FIRST_DELAY_SECONDS, MAX_DELAY_SECONDS)
        self.retry_at = self.last.failed_at + seconds


class FailurePolicy:
    """Has no I/O and no clock. Losing its state only repeats some failures."""

    def __init__(self) -> None:
        self._tenants: dict[str, FailureSeries] = {}
        self._sources: dict[str, FailureSeries] = {}
        self._targets: dict[str, FailureSeries] = {}

    def record_failure(self, move: FailedMove) -> None:
        self._record_tenant_failure(move)
        if move.cause in (FailureCause.TARGET, None):
            self._record_target_failure(move)
        if move.cause in (FailureCause.SOURCE, None):
            self._record_source_failure(move)

    def record_success(self, tenant: str, source: str, target: str, started_at: float) -> None:
        """A move that started before a server's last failure says nothing about that server."""
        self._tenants.pop(tenant, None)
        for table, server in ((self._sources, source), (self._targets, target)):
            if server in table and started_at >= table[server].last.failed_at:
                del table[server]

    def forget_server(self, server: str) -> None:
        """Call this when `server` has a new primary or incarnation."""
        self._sources.pop(server, None)
        self._targets.pop(server, None)

    def forget_old_failures(self, now: float) -> None:
        for table in (self._tenants, self._sources, self._targets):
            for name, series in list(table.items()):
                ended_at = max(series.last.failed_at, series.retry_at, series.avoided_until)
                if now > ended_at + RETENTION_SECONDS:
                    del table[name]

    def end_delays(self) -> None:
        for series in self._iterate_series():
            series.retry_at = 0.0

    def find_source_delay(self, server: str, now: float) -> FailureSeries | None:
        return _find_delay(self._sources, server, now)

    def find_target_delay(self, server: str, now: float) -> FailureSeries | None:
        return _find_delay(self._targets, server, now)

    def find_tenant_delay(self, tenant: str, now: float) -> FailureSeries | None:
        return _find_delay(self._tenants, tenant, now)

    def list_failed_tenants(self) -> list[str]:
        return list(self._tenants)

    def is_target_avoided(self, server: str, now: float) -> bool:
        """Whether `server` should receive only the tenants that fit on no other."""
        return server in self._targets and now < self._targets[server].avoided_until

    def is_target_failing(self, server: str) -> bool:
        return server in self._targets and self._targets[server].is_persistent

    def is_tenant_failing(self, tenant: str) -> bool:
        return tenant in self._tenants and self._tenants[tenant].is_persistent

    def list_avoided_targets(self, now: float) -> list[str]:
        return [server for server in self._targets if self.is_target_avoided(server, now)]

    def list_failed_targets(self, tenant: str) -> list[str]:
        """Return the targets that `tenant` should avoid, the most important last."""
        return self._tenants[tenant].failed_targets if tenant in self._tenants else []

    def get_next_strategy(self, tenant: str) -> Strategy:
        return self._tenants[tenant].next_strategy if tenant in self._tenants else Strategy.AUTO

    def list_persistent_failures(self) -> list[FailureSeries]:
        return [series for series in self._iterate_series() if series.is_persistent]

    def _iterate_series(self) -> Iterator[FailureSeries]:
        for table in (self._targets, self._sources, self._tenants):
            yield from table.values()

    def _record_tenant_failure(self, move: FailedMove) -> None:
        series = self._tenants.setdefault(
            move.tenant, FailureSeries(f"of tenant {move.tenant}", move)
        )
        series.add_failure(move)
        series.delay_retry()
        if series.is_persistent:  # A long copy that always fails then runs half of the time.
            series.retry_at = max(series.retry_at, move.failed_at + move.duration_seconds)
        if move.cause in (FailureCause.TARGET, None):
            others = [name for name in series.failed_targets if name != move.target]
            series.failed_targets = [*others, move.target]
        is_dump = move.strategy is Strategy.DUMP
        if move.cause is FailureCause.STRATEGY:
            series.next_strategy = Strategy.STREAM if is_dump else Strategy.DUMP
        elif move.cause is None and series.attempt_count > 1:
            series.next_strategy = Strategy.STREAM if is_dump else Strategy.AUTO

    def _record_target_failure(self, move: FailedMove) -> None:
        series = self._targets.setdefault(
            move.target, FailureSeries(f"to server {move.target}", move)
        )
        if _attribute_failure(series, move, SUSPECT_TARGET_TENANT_COUNT):
            seconds = AVOIDANCE_TO_DURATION_RATIO * move.duration_seconds
            series.avoided_until = move.failed_at + series.scale_seconds(
                max(seconds, FIRST_AVOIDANCE_SECONDS), MAX_AVOIDANCE_SECONDS
            )
            if move.cause is FailureCause.TARGET:
                series.delay_retry()

    def _record_source_failure(self, move: FailedMove) -> None:
        series = self._sources.setdefault(
            move.source, FailureSeries(f"from server {move.source}", move)
        )
        if _attribute_failure(series, move, SUSPECT_SOURCE_TENANT_COUNT):
            series.delay_retry()


def _attribute_failure(series: FailureSeries, move: FailedMove, suspect_count: int) -> bool:
    """Add `move` to a server's `series`, if its cause or `suspect_count` tenants implicate it."""
    if move.cause is None:
        series.suspects.add(move.tenant)
        if len(series.suspects) < suspect_count:
            return False
    series.add_failure(move)
    return True


def _find_delay(table: dict[str, FailureSeries], name: str, now: float) -> FailureSeries | None:
    series = table.get(name)
    return series if series and now < series.retry_at else None
