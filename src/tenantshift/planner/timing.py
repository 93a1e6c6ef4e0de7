"""The rates from which a simulated operation gets its duration."""

from collections.abc import Mapping
from dataclasses import dataclass, fields, replace
from math import inf

from tenantshift.planner.fleet import BYTES, FILES, TENANTS, Floats, PlannedMove
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.types import DriverName

LARGE_TENANT_BYTES = 1 << 30
"""From this size on, a tenant's bytes determine the duration of its move."""
_CATCH_UP_SPEED_FACTOR = 2
"""A catch-up reads a whole tenant, this many times as fast as the copy that also writes it."""


@dataclass(frozen=True, slots=True)
class Timing:
    """Measured rates. A move's rates apply to it alone; the others are shared between moves.

    File rates include deleting the retired copy. `fleet_files_per_second` is finite only for
    servers that share a disk. A server cuts over one staged copy in each `cutover_seconds`.
    """

    move_overhead_seconds: float = 0.05
    move_files_per_second: float = 5_000.0
    move_bytes_per_second: float = 50e6
    server_files_per_second: float = 15_000.0
    server_bytes_per_second: float = inf
    staging_files_per_second: float | None = None  # None: `server_files_per_second`
    source_files_per_second: float | None = None  # None: see `SOURCE_SPEED_FACTOR`
    fleet_files_per_second: float = inf
    conversion_seconds: float = 2.0
    sync_seconds: float = 0.0
    cutover_seconds: float = 0.45

    def get_staging_rate(self) -> float:
        return self.staging_files_per_second or self.server_files_per_second

    def compute_move_seconds(self, move: PlannedMove) -> float:
        file_seconds = move.file_count / self.move_files_per_second
        return file_seconds + move.size_bytes / self.move_bytes_per_second

    def compute_cutover_seconds(self, move_count: int, largest_size_bytes: float) -> float:
        """Return the time from a server's last staged copy to its last cutover."""
        catch_up_seconds = largest_size_bytes / self.move_bytes_per_second / _CATCH_UP_SPEED_FACTOR
        return self.sync_seconds + max(move_count * self.cutover_seconds, catch_up_seconds)

    def compute_fill_seconds(self, usage: Floats, *, is_staged: bool) -> float:
        """Return about how long one server takes to receive the resource vector `usage`."""
        rate = self.get_staging_rate() if is_staged else self.server_files_per_second
        seconds = max(usage[FILES] / rate, usage[BYTES] / self.server_bytes_per_second)
        return float(seconds + is_staged * self.compute_cutover_seconds(usage[TENANTS], 0))


# These are for tenants of 5,000 files, on four cores for each primary and each standby.
_SQL_TIMING = Timing(
    move_files_per_second=1_500.0,
    move_bytes_per_second=110e6,
    server_files_per_second=1_450.0,
    server_bytes_per_second=110e6,
    staging_files_per_second=4_000.0,
    conversion_seconds=12.0,
    sync_seconds=1.0,
    cutover_seconds=0.65,
)
_RATE_NAMES = frozenset(field.name for field in fields(Timing))


def build_timing(driver: DriverName, rates: Mapping[str, float]) -> Timing:
    """Return the defaults of `driver` with `rates`, which are by the name of their field.

    A default does not limit a measured rate: one move can use half of a server's files per second.
    """
    timing = _SQL_TIMING if DRIVERS[driver].has_named_databases else Timing()
    names = "server_files_per_second", "staging_files_per_second"
    server_rate = max(rates.get(name, 0.0) for name in names)
    implied = {
        "move_files_per_second": max(timing.move_files_per_second, server_rate / 2),
        "server_bytes_per_second": max(
            timing.server_bytes_per_second,
            rates.get("move_bytes_per_second", 0.0),
            timing.server_bytes_per_second * server_rate / timing.get_staging_rate()
            if server_rate
            else 0.0,
        ),
    }
    return replace(timing, **implied | {n: rate for n, rate in rates.items() if n in _RATE_NAMES})
