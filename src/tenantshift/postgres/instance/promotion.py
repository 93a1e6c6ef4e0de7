"""Whether a standby may become the primary. Pure functions of the instances' statuses.

Patroni elects a leader, but trusts its disk: it restarts a primary whose disk is old or whose WAL
is damaged. These rules do not depend on etcd's contents, which can be old as well.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto

from tenantshift.postgres.instance.settings import InstanceSettings, InstanceStatus, WalState


class PromotionVerdict(Enum):
    APPROVED = auto()
    BEHIND = auto()  # Another instance has WAL or unlogged data that the candidate lacks.
    UNDECIDED = auto()  # Too few instances have answered.


def count_synchronous_standbys(instance_count: int) -> int:
    """With the primary, they are a majority."""
    return instance_count // 2


def count_read_quorum(settings: InstanceSettings) -> int:
    """Asynchronous replication accepts the loss of recent commits."""
    count = len(settings.instances)
    return 1 if settings.is_asynchronous else count - count_synchronous_standbys(count)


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
    One whose WAL may be torn can be intact, so it is a witness only if it is not ahead.
    If the candidate is behind the position that a peer began to copy from it, its disk may be old.
    That peer is a witness only once no instance can have more.
    """
    own = candidate.wal
    if own is None or own.upstream_addresses or not _has_read_local_wal(own):
        return PromotionVerdict.UNDECIDED
    incarnation, witnesses = candidate.installation.ended_incarnation, [own.is_verified]
    unusable_count = later_copy_count = 0
    for peer in peers:
        if peer.installation.ended_incarnation > incarnation and not peer.is_empty:
            return PromotionVerdict.BEHIND
        if peer.is_empty and (source := peer.copy_source):
            if source.position <= own.position:
                witnesses.append(False)
            elif source.sql_address == candidate_address:
                later_copy_count += 1
        elif peer.is_empty and candidate.is_only_copy:
            witnesses.append(False)
        elif peer.torn_wal_end and peer.system_identifier == candidate.system_identifier:
            if peer.torn_wal_end <= own.position:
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


def is_torn_wal_required(
    torn_end: tuple[int, int],
    system_identifier: int | None,
    peers: Collection[InstanceStatus],
    read_quorum_size: int,
) -> bool:
    """Return whether an instance whose valid WAL ends at `torn_end` must be the next primary.

    Damage looks the same as a torn write, so a peer that is sure to have all commits is preferred.
    """
    members = [peer for peer in peers if peer.system_identifier == system_identifier]
    positions = [peer.wal.position if peer.wal else peer.torn_wal_end for peer in members]
    verified_count = sum(bool(peer.wal and peer.wal.is_verified) for peer in members)
    answer_count = sum(
        has_final_position(peer) or peer.is_empty or peer.is_damaged for peer in peers
    )
    is_ahead = all(position < torn_end for position in positions if position)
    return is_ahead and verified_count < read_quorum_size <= answer_count


def has_final_position(status: InstanceStatus) -> bool:
    return status.wal is not None and _has_read_local_wal(status.wal)


def have_all_restarted(statuses: Collection[InstanceStatus]) -> bool:
    return not any(status.wal and status.wal.is_verified for status in statuses)


def is_full_restart(own: InstanceStatus, peers: Collection[InstanceStatus], count: int) -> bool:
    """Return whether each of `count` instances has restarted with data, and has read its WAL.

    Then only old disks explain a commit that the most advanced one lacks, also without a quorum.
    """
    statuses = [
        status
        for status in (own, *peers)
        if status.system_identifier == own.system_identifier and has_final_position(status)
    ]
    return len(statuses) == count and have_all_restarted(statuses)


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


def can_give_up_data(
    name: str, source: InstanceStatus, others: Mapping[str, InstanceStatus | None]
) -> bool:
    """Return whether the intact instance `name` may be replaced by a copy of `source`.

    A second instance must have its commits. If all `others` have diverged too, one has to begin.
    """
    return bool(source.wal and source.wal.has_had_follower) or all(
        status is not None and status.awaits_follower and name < other_name
        for other_name, status in others.items()
    )


def is_superseded(own: InstanceStatus, peers: Collection[InstanceStatus], count: int) -> bool:
    """Return whether `own` is a primary that too few of `count` instances can ever follow."""
    if own.wal is None or not own.wal.is_primary:
        return False
    later_count = sum(
        peer.wal is not None and peer.wal.timeline > own.wal.timeline
        for peer in peers
        if peer.system_identifier == own.system_identifier
    )
    return count - later_count <= count_synchronous_standbys(count)


def can_replace_leader(
    own: WalState | None, peers: Collection[InstanceStatus], count: int, is_asynchronous: bool
) -> bool:
    """Return whether `peers` could approve a promotion and commit, with no loss and no slow disk.

    An asynchronous standby must have all WAL of the leader, whose state is `own`.
    """
    positions = [
        peer.wal.position
        for peer in peers
        if peer.has_responsive_disk and peer.wal and peer.wal.is_verified
        if not peer.wal.is_primary
    ]
    if is_asynchronous:
        return own is not None and any(position >= own.position for position in positions)
    return len(positions) > count_synchronous_standbys(count)


def _has_read_local_wal(wal: WalState) -> bool:
    return wal.is_primary or wal.is_streaming or wal.is_waiting_for_wal
