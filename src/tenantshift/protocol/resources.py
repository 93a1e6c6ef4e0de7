"""What a server really has for moves, as opposed to the limits that an operator has set."""

from collections.abc import Iterable

from msgspec import Struct

from tenantshift.protocol.errors import BudgetExceededError, FailureCause


class StandbyCount(Struct, frozen=True):
    """A PostgreSQL server's standbys. See journal/design/moves-on-a-quorum.md."""

    live_count: int
    required_count: int
    has_quorum: bool = False
    """The live standbys confirm each commit synchronously, and no operator has set the count."""

    @property
    def is_degraded(self) -> bool:
        return self.live_count < self.required_count

    def can_replace(self, source_count: int | None) -> bool:
        """Whether a copy here may replace one with `source_count` live standbys, if known."""
        if not self.is_degraded:
            return True
        return self.has_quorum and source_count is not None and self.live_count >= source_count

    def describe_shortfall(self, server: str, source_count: int | None = None) -> str:
        has_more = self.has_quorum and source_count is not None
        return (
            f"{server} has {self.live_count} streaming PostgreSQL standbys, "
            f"but standby_count={self.required_count}"
        ) + (f", and the tenant's source has {source_count}" if has_more else "")


class ServerResources(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A limit of None is unknown or unlimited."""

    major_version: int = 0  # of PostgreSQL; 0 on a stand-in server
    free_bytes: int | None = None  # of tenant data that fits on the disk, with its WAL and slack
    is_disk_exhausted: bool = False  # running imports must end
    max_moves: int | None = None  # inbound plus outbound, by free connections
    max_streams: int | None = None  # outbound, by replication slots and WAL senders
    core_count: int | None = None  # of the host of an agent that copies rows itself
    standbys: StandbyCount | None = None  # only from a leading PostgreSQL agent

    @property
    def live_standby_count(self) -> int | None:
        return self.standbys.live_count if self.standbys else None

    def check_disk_space(self, requested_bytes: int) -> None:
        """Raise `BudgetExceededError` unless `requested_bytes` more can be stored."""
        if self.is_disk_exhausted:
            problem = "less than half of its slack is free"
        elif self.free_bytes is not None and requested_bytes > self.free_bytes:
            problem = (
                f"{requested_bytes} bytes exceed the {self.free_bytes} left after WAL and slack"
            )
        else:
            return
        raise BudgetExceededError(
            f"the target's disk is full: {problem}", cause=FailureCause.TARGET
        )


class ConnectionUsage(Struct, frozen=True, kw_only=True):
    """The connections of all gateways to one server."""

    budget: int
    gateway_count: int
    backend_count: int
    idle_backend_count: int
    withheld_count: int  # for gateways that do not answer, and may still use them
    waiting_client_count: int
    longest_wait_seconds: float
    write_slowdowns: dict[str, float]  # by throttled tenant


def combine_resources(members: Iterable[ServerResources]) -> ServerResources:
    """Return the resources of a server, each of whose `members` stores every import."""
    members = list(members)
    standbys = [member.standbys for member in members if member.standbys]

    def find_minimum(field: str) -> int | None:
        values = (getattr(member, field) for member in members)
        return min((value for value in values if value is not None), default=None)

    return ServerResources(
        major_version=max((member.major_version for member in members), default=0),
        free_bytes=find_minimum("free_bytes"),
        is_disk_exhausted=any(member.is_disk_exhausted for member in members),
        max_moves=find_minimum("max_moves"),
        max_streams=find_minimum("max_streams"),
        core_count=find_minimum("core_count"),
        standbys=standbys[0] if len(standbys) == 1 else None,  # Otherwise one report is outdated.
    )
