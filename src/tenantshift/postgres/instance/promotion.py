"""Whether a standby may become the primary. Pure functions of the instances' statuses.

Patroni elects a leader, but trusts its disk: it restarts a primary whose disk is old or whose WAL
is damaged. These rules do not depend on etcd's contents, which can be old as well.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto

from tenantshift.postgres.instance.settings import (
    InstanceStatus,
    UncheckedWal,
    WalState,
)
from tenantshift.postgres.sql.wal_positions import parse_history


class PromotionVerdict(Enum):
    APPROVED = auto()
    BEHIND = auto()  # Another instance has WAL or unlogged data that the candidate lacks.
    UNDECIDED = auto()  # Too few instances have answered.


def count_synchronous_standbys(instance_count: int) -> int:
    """With the primary, they are a majority."""
    return instance_count // 2


def count_read_quorum(instance_count: int) -> int:
    """Return how many instances overlap each majority that has stored a commit."""
    return instance_count - count_synchronous_standbys(instance_count)


def judge_promotion(
    candidate: InstanceStatus,
    candidate_address: str,
    peers: Collection[InstanceStatus],
    read_quorum_size: int,
    absent_count: int = 0,
) -> PromotionVerdict:
    """Every commit is on at least one of any `read_quorum_size` instances.

    That many witnesses suffice if all are verified. Otherwise one more is required, because one
    may have an old or empty disk. A witness must not follow another instance than the candidate,
    or it could acknowledge a commit after it has answered. An instance without usable data is a
    witness if it is the only one, or if the candidate has the data for which it was erased.
    One with unchecked WAL can be intact, so it is a witness only if it is not ahead.
    If the candidate is behind the position that a peer began to copy, the source's disk may be old.
    That peer is a witness only once no instance can have more, and the source still has data.
    """
    own = candidate.wal
    if own is None or own.upstream_addresses or not _has_read_local_wal(own):
        return PromotionVerdict.UNDECIDED
    incarnation, witnesses = candidate.installation.ended_incarnation, [own.is_verified]
    unusable_count = later_copy_count = 0
    has_peer_with_wal = any(peer.wal or peer.unchecked_wal for peer in peers)
    may_have_source = has_peer_with_wal and all(
        peer.wal or peer.unchecked_wal or peer.copy_source for peer in peers
    )
    for peer in peers:
        if peer.installation.ended_incarnation > incarnation and not peer.is_empty:
            return PromotionVerdict.BEHIND
        if peer.is_empty and (source := peer.copy_source):
            if source.position <= own.position:
                witnesses.append(False)
            elif source.sql_address == candidate_address or may_have_source:
                later_copy_count += 1
        elif peer.is_empty and candidate.is_only_copy:
            witnesses.append(False)
        elif peer.unchecked_wal and peer.system_identifier == candidate.system_identifier:
            is_detached = peer.unchecked_wal_upstreams <= {candidate_address}
            if is_detached and peer.unchecked_wal.position <= own.position:
                witnesses.append(False)
        elif peer.is_empty or peer.is_damaged or peer.installation.ended_incarnation < incarnation:
            unusable_count += 1
        elif peer.wal is None or peer.system_identifier != candidate.system_identifier:
            continue
        elif peer.wal.is_primary:  # It has lost the leader lock, and its tail is not committed.
            if peer.wal.timeline > own.timeline:
                return PromotionVerdict.BEHIND
            if peer.wal.position <= own.position:
                witnesses.append(False)  # It can still write, so it replaces no other witness.
        elif (peer.wal.position, peer.has_unlogged_data) > (
            own.position,
            candidate.has_unlogged_data,
        ):
            return PromotionVerdict.BEHIND
        elif _has_read_local_wal(peer.wal) and peer.wal.upstream_addresses <= {candidate_address}:
            witnesses.append(peer.wal.is_verified)
    if not absent_count and len(witnesses) + later_copy_count + unusable_count > len(peers):
        witnesses += [False] * later_copy_count
    if unusable_count == 1:
        witnesses.append(False)
    if sum(witnesses) >= read_quorum_size or len(witnesses) > read_quorum_size:
        return PromotionVerdict.APPROVED
    return PromotionVerdict.UNDECIDED


def can_replay_wal(standby: WalState, wal: UncheckedWal) -> bool:
    """Return whether `wal` continues the WAL of `standby`."""
    last_lsns = parse_history(wal.history) | {wal.timeline: wal.end_lsn - 1}
    last_lsn = last_lsns.get(standby.timeline, -1)
    return not standby.is_primary and wal.start_lsn <= standby.replay_lsn <= last_lsn


def is_sole_wal_holder(
    wal: UncheckedWal, system_identifier: int | None, peers: Collection[InstanceStatus]
) -> bool:
    """Return whether none of `peers` has `wal`, or can replay it."""
    members = [peer for peer in peers if peer.system_identifier == system_identifier]
    return not any(
        (peer.wal and (peer.wal.position >= wal.position or can_replay_wal(peer.wal, wal)))
        or (peer.unchecked_wal and peer.unchecked_wal.position > wal.position)
        for peer in members
    )


def needs_own_pages(
    wal: UncheckedWal,
    system_identifier: int | None,
    peers: Collection[InstanceStatus],
    instance_count: int,
) -> bool:
    """Return whether a crashed primary must start, because only it can supply every commit."""
    members = [peer for peer in peers if peer.system_identifier == system_identifier]
    if any(has_all_commits(peer, wal.timeline, members, instance_count) for peer in members):
        return False
    verified_count = sum(p.wal.is_verified and not p.wal.is_primary for p in members if p.wal)
    answer_count = sum(
        has_final_position(peer) or peer.is_empty or peer.is_damaged for peer in peers
    )
    is_undecided = verified_count < count_read_quorum(instance_count) <= answer_count
    return is_undecided and is_sole_wal_holder(wal, system_identifier, peers)


def can_rewind_wal(wal: UncheckedWal, fork_lsns: dict[int, int]) -> bool:
    """Return whether `wal` reaches the fork of the primary's history, which is `fork_lsns`.

    A standby receives only flushed WAL, so a shorter one is damaged or old.
    """
    return wal.timeline in fork_lsns and wal.end_lsn >= fork_lsns[wal.timeline]


def has_final_position(status: InstanceStatus) -> bool:
    return bool(status.unchecked_wal or (status.wal and _has_read_local_wal(status.wal)))


def has_all_commits(
    source: InstanceStatus, timeline: int, peers: Collection[InstanceStatus], instance_count: int
) -> bool:
    """Return whether `source` has every commit of an instance whose WAL ends on `timeline`.

    A promotion has all commits of earlier timelines. A later timeline than that of `source` has
    none if a majority has never followed it.
    """
    if source.wal is None or not source.is_ready:
        return False
    follower_count = sum(
        peer.wal is not None and peer.wal.timeline == source.wal.timeline
        for peer in peers
        if peer.is_ready and peer.system_identifier == source.system_identifier
    )
    return source.wal.timeline >= timeline or follower_count > instance_count // 2


def can_rewind_in_place(source: InstanceStatus) -> bool:
    """Return whether a standby has the commits of `source`, so that a third copy is spare."""
    return bool(source.wal and source.wal.has_had_follower)


def bound_confirmed_commits(
    own_position: tuple[int, int] | None, source_position: tuple[int, int]
) -> tuple[int, int]:
    """Return a position in the primary's history that covers each commit an instance confirmed.

    `own_position` is the end of that instance's WAL, or None if it is unknown.
    """
    timeline, _ = source_position
    if own_position is None or own_position[0] > timeline:
        return source_position
    return max(own_position, (timeline, 0))


def can_erase_before_clone(
    position: tuple[int, int], system_identifier: int | None, peers: Collection[InstanceStatus]
) -> bool:
    """Return whether two of `peers` are in sync up to `position`, so that a third copy is spare."""
    states = (p.wal for p in peers if p.is_ready and p.system_identifier == system_identifier)
    return sum(wal is not None and wal.position >= position for wal in states) > 1


def is_superseded(own: InstanceStatus, peers: Collection[InstanceStatus], count: int) -> bool:
    """Return whether `own` is a primary that too few of `count` instances can ever follow."""
    if own.wal is None or not own.wal.is_primary:
        return False
    later_count = sum(
        wal.timeline > own.wal.timeline
        for peer in peers
        if (wal := peer.wal or peer.unchecked_wal)
        if peer.system_identifier == own.system_identifier
    )
    return count - later_count <= count_synchronous_standbys(count)


def can_replace_leader(peers: Collection[InstanceStatus], count: int) -> bool:
    """Return whether `peers` could approve a promotion and commit, with no slow disk."""
    standby_count = sum(
        peer.has_responsive_disk and peer.wal.is_verified and not peer.wal.is_primary
        for peer in peers
        if peer.wal
    )
    return standby_count > count_synchronous_standbys(count)


def has_spare_standby(instance_count: int) -> bool:
    """Return whether a server commits without one instance. One of two does not."""
    return instance_count - 1 > count_synchronous_standbys(instance_count)


def choose_successor(statuses: Mapping[str, InstanceStatus], instance_count: int) -> str | None:
    """Return the standby that should take the lock of a lost primary. `statuses` are by name.

    Enough standbys must have lost it that they can commit, and that it cannot. Each of them has
    caught up since its start, so a further failover needs a repaired server.
    """
    for lost_name in {status.lost_primary_name for status in statuses.values()} - {None, *statuses}:
        positions = {
            name: status.wal.position
            for name, status in sorted(statuses.items())
            if status.lost_primary_name == lost_name and status.wal and status.wal.is_verified
        }
        if len(positions) > count_synchronous_standbys(instance_count):
            return max(positions, key=positions.__getitem__)
    return None


def _has_read_local_wal(wal: WalState) -> bool:
    return wal.is_primary or wal.is_streaming or wal.is_waiting_for_wal
