"""What one run measured. All times are Unix times."""

from collections import defaultdict

import msgspec

from benchmarks.postgres_rebuild.intervals import IntervalSet
from benchmarks.postgres_rebuild.resources import Machine
from benchmarks.postgres_rebuild.traffic import Request
from benchmarks.postgres_rebuild.waits import WaitSample

Span = tuple[float, float]
Timeline = list[tuple[str, float]]


class TimedMove(msgspec.Struct, frozen=True):
    """The script has no strategy and no pause, because its tenant is offline for the whole move."""

    tenant: str
    source: str
    target: str
    started_at: float = 0.0
    switched_at: float = 0.0
    finished_at: float = 0.0
    strategy: str | None = None
    reported_pause_ms: float | None = None
    probed_pause_ms: float | None = None
    timeline: Timeline = []


class Plan(msgspec.Struct):
    moves: list[TimedMove]


class Floor(msgspec.Struct):
    """The least CPU time of one move: on all instances, and in the standby's serial replay."""

    cpu_seconds: float
    replay_seconds: float


class Result(Plan, kw_only=True):
    """`moves` has the successful moves, in the order of their starts."""

    idle_since: float
    started_at: float
    returned_at: float
    """The command has returned. Deletions and the last checkpoints follow."""
    finished_at: float
    servers: list[str]
    spare_count: int
    floor: Floor
    first_placements: dict[str, str]
    load_weights: dict[str, float]
    planned_move_count: int
    rollback_errors: list[str]
    conversions: dict[str, Span]
    checkpoints: dict[str, Span]
    machines: list[Machine]
    requests: list[Request]
    waits: dict[str, list[WaitSample]]
    idle_pause_ms: float = 0.0
    """On separate machines, the p99 of the probe's window without a move. It raises the guard."""
    control_seconds: float = 0.0
    """The traffic ran for this long before `idle_since`, without a move."""
    silent_span: Span | None = None
    """The tenants had routes, but no client."""
    drained_servers: list[str] = []
    forecast_seconds: dict[str, float] = {}
    """From `rebuild --dry-run`, `before` the run, and `after` it for the servers that it filled."""

    @property
    def duration_seconds(self) -> float:
        return self.finished_at - self.started_at

    def group_moves(self, field: str) -> dict[str, list[TimedMove]]:
        """Returns the moves by `tenant`, `source` or `target`."""
        groups = defaultdict[str, list[TimedMove]](list)
        for move in self.moves:
            groups[getattr(move, field)].append(move)
        return groups

    def list_role_intervals(self, role: str) -> dict[str, IntervalSet]:
        """Returns when each server was a `source` or a `target` of any move."""
        return {
            server: IntervalSet((move.started_at, move.finished_at) for move in moves)
            for server, moves in self.group_moves(role).items()
        }
