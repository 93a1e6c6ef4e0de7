"""The safety rules of replication, each as one pure function.

Callers use `rules.NAME`, so that a test can replace one rule and show that it is necessary.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from tenantshift.protocol.membership import (
    AssignmentReply,
    ConfigurationOrder,
    ReplicaConfiguration,
)
from tenantshift.protocol.types import LogPosition
from tenantshift.replication.messages import LogSummary
from tenantshift.replication.wal_format import LogEntry


def count_majority(member_count: int) -> int:
    """Return the minimum size of `in_sync`."""
    return member_count // 2 + 1


def may_be_stale(configuration: ReplicaConfiguration, catalog_boot_id: str | None) -> bool:
    """Return whether the catalog may have forgotten a promotion or a change of `in_sync`."""
    return configuration.may_be_stale or configuration.boot_id != catalog_boot_id


def apply_revocation(
    configuration: ReplicaConfiguration, revoked_order: ConfigurationOrder
) -> ReplicaConfiguration:
    """Mark `configuration` as stale if the members may since have acted without the catalog."""
    is_revoked = configuration.confirmed_order < revoked_order
    return replace(configuration, may_be_stale=True) if is_revoked else configuration


def build_revocation(current: ReplicaConfiguration) -> ReplicaConfiguration:
    """Return a configuration that orders after a pending proposal, which may be a confirmation."""
    return replace(current, version=current.version + 2, may_be_stale=True)


def can_grant_autonomy(
    stored_orders: Iterable[ConfigurationOrder], order: ConfigurationOrder
) -> bool:
    """Return whether every member has stored the revocation.

    Any majority then includes a member that knows of it, even after one disk is lost.
    """
    return min(stored_orders) >= order


def can_lead_without_catalog(logs: Collection[LogSummary], member_count: int) -> bool:
    """Return whether the members of `logs` may elect a primary among themselves.

    One must have followed a primary since its start. Only the catalog can tell whether all disks
    are old, or belong to a server that was declared lost.
    """
    is_revoked = len(logs) == member_count or has_autonomous_quorum(logs, member_count)
    return is_revoked and any(log.is_caught_up for log in logs)


def has_autonomous_quorum(logs: Collection[LogSummary], member_count: int) -> bool:
    return has_quorum(sum(log.is_autonomous for log in logs), member_count)


def is_revocation_complete(
    fenced: Mapping[str, LogSummary], later: Mapping[str, LogSummary]
) -> bool:
    """Return whether all `fenced` members held the revocation at one moment.

    A member that restarted before the last one was fenced may have lost it, and committed since.
    """
    return all(name in later and later[name].boot_id == fenced[name].boot_id for name in fenced)


def is_restart_generation_valid(
    trusted_order: ConfigurationOrder | None, revoked_order: ConfigurationOrder
) -> bool:
    """Return whether a restarted member may still rely on the generation that the catalog gave."""
    return trusted_order is None or trusted_order >= revoked_order


def get_commit_index(durable_indexes: Iterable[int], generation_record_index: int) -> int:
    """Return the last committed index, given how much of the log each required member holds.

    The entries that a primary inherited commit only together with its generation record.
    """
    index = min(durable_indexes)
    return index if index >= generation_record_index else 0


def get_implied_commit_index(entry: LogEntry) -> int:
    """Return an index that was committed when `entry` was created. A generation record has none."""
    return entry.position.index - 1 - entry.uncommitted_count if entry.records else 0


def counts_towards_commit(confirmed_change_count: int, change_count: int) -> bool:
    """Return whether a standby has followed its primary since the last change of `in_sync`.

    An old catalog lets a deposed primary remove its successor from `in_sync`. The successor may
    since have replaced an entry that this standby had acknowledged.
    """
    return confirmed_change_count == change_count


def keeps_acknowledgements(previous_boot_id: int, boot_id: int) -> bool:
    """Return whether a standby's earlier acknowledgements still count after its latest reply.

    A restarted standby may have lost its files. If the other standby then left `in_sync`, the
    primary would commit and flush a write that only its own, possibly corrupt, file holds.
    """
    return boot_id == previous_boot_id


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


def can_adopt(
    received: ReplicaConfiguration,
    current: ReplicaConfiguration,
    proposals: Sequence[Collection[str]],
) -> bool:
    """Return whether a primary may continue with the reply to its proposal.

    An old catalog can repeat the primary's promotion, with members that commits did not wait for.
    """
    proposed_names = set(current.in_sync).union(*proposals)
    return received.generation == current.generation and proposed_names.issuperset(received.in_sync)


def get_restart_generation(catalog_generation: int, disk_generation: int) -> int:
    """Return the generation below which a restarted member rejects primaries.

    The disk may be old, so it cannot tell which generations the member has acknowledged.
    """
    return max(catalog_generation, disk_generation)


def needs_every_peer(catalog_may_be_stale: bool) -> bool:
    """Return whether a restarted member must read the log end of all others before it votes.

    If both the catalog and this member have lost data, any one other member may be the only one
    that holds a committed entry. Two members cannot distinguish that from a power loss.
    """
    return catalog_may_be_stale


def can_skip_absent_members(configuration: ReplicaConfiguration, present: Collection[str]) -> bool:
    """Return whether the `present` members hold every committed entry, if the catalog is intact.

    Any one of them may have an old disk, so two must be in an `in_sync` that a primary confirmed.
    """
    return not configuration.may_be_stale and len(set(present) & set(configuration.in_sync)) >= 2


def can_lead(
    candidate: str,
    logs: Mapping[str, LogSummary],
    configuration: ReplicaConfiguration,
    member_count: int,
) -> bool:
    """Return whether `logs`, by member, show that `candidate` has every committed entry."""
    own = logs[candidate]
    if configuration.may_be_stale:
        witnesses = [name for name, log in logs.items() if is_witness(own.end, log)]
        return candidate in witnesses and has_quorum(len(witnesses), member_count)
    if candidate not in configuration.in_sync or not has_quorum(len(logs), member_count):
        return False
    if not needs_log_comparison(own.is_caught_up):
        return True
    peer_ends = [
        logs[name].end for name in logs.keys() & configuration.in_sync if name != candidate
    ]
    return bool(peer_ends) and all(is_log_current(own.end, end) for end in peer_ends)


def has_quorum(fenced_count: int, member_count: int) -> bool:
    """Return whether the fenced members overlap any `in_sync` that an old catalog could accept."""
    return fenced_count >= count_majority(member_count)


def is_witness(candidate_end: LogPosition, log: LogSummary) -> bool:
    """Return whether a candidate has every committed entry that a member ever acknowledged."""
    return log.required_end is not None and is_log_current(
        candidate_end, max(log.end, log.required_end)
    )


def is_promotion_current(promotion: ReplicaConfiguration, reply: AssignmentReply) -> bool:
    """Return whether a promotion is valid, given a read of the catalog after the fencing.

    A member that loses its disk relies on the catalog's generation. An old catalog that was
    confirmed before the fencing would give it an older one.
    """
    return (promotion, promotion.boot_id) == (reply.assignment.configuration, reply.boot_id)


def needs_log_comparison(is_caught_up: bool) -> bool:
    """Return whether a promoted member must compare its log with another in-sync member's."""
    return not is_caught_up


def get_fenced_generation(own_generation: int, candidate_generation: int) -> int:
    """Return a member's generation after it has shown its log to a promoted member."""
    return max(own_generation, candidate_generation)


def is_log_current(own_end: LogPosition, peer_end: LogPosition) -> bool:
    """Return whether a log has every committed entry of a peer's log."""
    return (own_end.generation, own_end.index) >= (peer_end.generation, peer_end.index)


def can_take_over(current: ReplicaConfiguration, known: ReplicaConfiguration) -> bool:
    """Return whether the catalog replaces its configuration with one that a member knows.

    One of equal order could be from the catalog's own boot, and would then be trusted again.
    """
    return known.order > current.order


def apply_in_sync_proposal(
    current: ReplicaConfiguration,
    expected: ReplicaConfiguration,
    in_sync: tuple[str, ...],
    confirmed_boot_id: str | None,
) -> ReplicaConfiguration:
    """Return the configuration after a primary's proposal, which may have been delayed."""
    if current != expected:
        return current
    changed = replace(current, version=current.version + 1, in_sync=in_sync)
    if confirmed_boot_id is None:
        return changed
    return replace(
        changed, may_be_stale=False, boot_id=confirmed_boot_id, confirmed_order=changed.order
    )


def apply_promotion(
    current: ReplicaConfiguration,
    members: Sequence[str],
    member: str,
    log_end: LogPosition,
    catalog_boot_id: str | None,
) -> ReplicaConfiguration:
    """Return the configuration in which `member` is the primary.

    Each member has its own residue class of generations, so two members never share one, even
    if the catalog forgets a promotion.
    """
    generation = current.generation + 1
    generation += (members.index(member) + 1 - generation) % len(members)
    return ReplicaConfiguration(
        in_sync=tuple(name for name in members if name == member or name in current.in_sync),
        generation=generation,
        version=current.version + 1,
        primary=member,
        primary_log_end=log_end,
        may_be_stale=may_be_stale(current, catalog_boot_id),
        boot_id=catalog_boot_id,
        confirmed_order=current.confirmed_order,
    )
