"""The safety rules of replication, each as one pure function.

Callers use `rules.NAME`, so that a test can replace one rule and show that it is necessary.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from tenantshift.protocol.membership import MIN_IN_SYNC_COUNT, ReplicaConfiguration
from tenantshift.protocol.types import LogPosition


def get_commit_index(durable_indexes: Iterable[int], generation_record_index: int) -> int:
    """Return the last committed index, given how much of the log each required member holds.

    The entries that a primary inherited commit only together with its generation record.
    """
    index = min(durable_indexes)
    return index if index >= generation_record_index else 0


def get_confirmed_read_count(read_count: int, counts_by_peer: Iterable[int]) -> int:
    """Return how many of `read_count` reads every required peer has confirmed."""
    return min(counts_by_peer, default=read_count)


def get_required_members(
    in_sync: Collection[str], proposals: Sequence[Collection[str]], joining: Collection[str]
) -> set[str]:
    """Return the members that a commit waits for.

    Each of `proposals` may be in effect already, until its version is known to be superseded.
    """
    return set(in_sync).union(joining, *proposals)


def get_restart_generation(catalog_generation: int, disk_generation: int) -> int:
    """Return the generation below which a restarted member rejects primaries.

    The disk may be old, so it cannot tell which generations the member has acknowledged.
    """
    return max(catalog_generation, disk_generation)


def needs_every_peer(may_be_stale: bool) -> bool:
    """Return whether a restarted member must read the log end of all others before it votes.

    If both the catalog and this member have lost data, any one other member may be the only one
    that holds a committed entry. Two members cannot distinguish that from a power loss.
    """
    return may_be_stale


def needs_log_comparison(is_caught_up: bool, member_count: int) -> bool:
    """Return whether a promoted member must compare its log with another in-sync member's."""
    return not is_caught_up and member_count > 1


def count_witnesses(configuration: ReplicaConfiguration, member_count: int) -> int:
    """Return how many members, in sync or not, must have no newer log than a promoted member.

    If `in_sync` cannot be trusted, it and those members must overlap every possible in-sync set.
    """
    return max(0, member_count - MIN_IN_SYNC_COUNT) if configuration.may_be_stale else 0


def get_fenced_generation(own_generation: int, candidate_generation: int) -> int:
    """Return a member's generation after it has shown its log to a promoted member."""
    return max(own_generation, candidate_generation)


def is_log_current(own_end: LogPosition, peer_end: LogPosition) -> bool:
    """Return whether a log has every committed entry of a peer's log."""
    return (own_end.generation, own_end.index) >= (peer_end.generation, peer_end.index)


def apply_in_sync_proposal(
    current: ReplicaConfiguration, expected: ReplicaConfiguration, in_sync: tuple[str, ...]
) -> ReplicaConfiguration:
    """Return the configuration after a primary's proposal, which may have been delayed."""
    if current != expected:
        return current
    return replace(current, version=current.version + 1, in_sync=in_sync)


def apply_promotion(
    current: ReplicaConfiguration, members: Sequence[str], member: str, log_end: LogPosition
) -> ReplicaConfiguration:
    """Return the configuration in which `member` is the primary.

    Each member has its own residue class of generations, so two members never share one, even
    if the catalog forgets a promotion.
    """
    generation = current.generation + 1
    generation += (members.index(member) + 1 - generation) % len(members)
    in_sync = tuple(name for name in members if name == member or name in current.in_sync)
    return ReplicaConfiguration(in_sync, generation, current.version + 1, member, log_end)
