"""Whether a standby may become the primary. Pure functions of the instances' statuses.

Patroni elects a leader, but trusts its disk: it restarts a primary whose disk is old or whose WAL
is damaged. These rules do not depend on etcd's contents, which can be old as well.
"""

from collections.abc import Iterable
from enum import Enum, auto

from tenantshift.postgres.instance.settings import InstanceStatus, WalState


class PromotionVerdict(Enum):
    APPROVED = auto()
    BEHIND = auto()  # Another instance has WAL that the candidate lacks.
    UNDECIDED = auto()  # Too few instances have answered.


def count_synchronous_standbys(instance_count: int) -> int:
    """With the primary, they are a majority."""
    return instance_count // 2


def judge_promotion(
    candidate: InstanceStatus,
    candidate_address: str,
    peers: Iterable[InstanceStatus],
    read_quorum_size: int,
) -> PromotionVerdict:
    """Every commit is on at least one of any `read_quorum_size` instances.

    That many witnesses suffice if all are verified. Otherwise one more is required, because one
    may have an old or empty disk. A witness must not follow another instance than the candidate,
    or it could acknowledge a commit after it has answered.
    """
    own = candidate.wal
    if own is None or own.upstream_addresses or not _has_read_local_wal(own):
        return PromotionVerdict.UNDECIDED
    incarnation, witnesses = candidate.installation.ended_incarnation, [own.is_verified]
    for peer in peers:
        if peer.installation.ended_incarnation > incarnation:
            return PromotionVerdict.BEHIND
        if peer.system_identifier is None or peer.installation.ended_incarnation < incarnation:
            witnesses.append(False)
        elif peer.wal is None or peer.system_identifier != candidate.system_identifier:
            continue
        elif peer.wal.is_primary:  # It has lost the leader lock, and its tail is not committed.
            if peer.wal.timeline > own.timeline:
                return PromotionVerdict.BEHIND
            if peer.wal.position <= own.position:
                witnesses.append(False)  # It can still write, so it replaces no other witness.
        elif peer.wal.position > own.position:
            return PromotionVerdict.BEHIND
        elif _has_read_local_wal(peer.wal) and peer.wal.upstream_addresses <= {candidate_address}:
            witnesses.append(peer.wal.is_verified)
    if sum(witnesses) >= read_quorum_size or len(witnesses) > read_quorum_size:
        return PromotionVerdict.APPROVED
    return PromotionVerdict.UNDECIDED


def _has_read_local_wal(wal: WalState) -> bool:
    return wal.is_primary or wal.is_streaming or wal.is_waiting_for_wal
