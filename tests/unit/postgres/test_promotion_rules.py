"""Whether a standby may be promoted, for every state of a server with three instances."""

import itertools

import pytest

from tenantshift.postgres.instance.promotion import PromotionVerdict, judge_promotion
from tenantshift.postgres.instance.settings import Installation, InstanceStatus, WalState

INSTALLATION = Installation(0, 15)
EMPTY = InstanceStatus(INSTALLATION, None, None)
COMMIT_LSN = 200


def create_status(lsn, is_verified=True, **overrides):
    fields = {"is_primary": False, "timeline": 1, "is_waiting_for_wal": True} | overrides
    wal = WalState(flush_lsn=lsn, replay_lsn=lsn, is_verified=is_verified, **fields)
    return InstanceStatus(INSTALLATION, 1, wal)


def judge(candidate, *peers):
    return judge_promotion(candidate, "candidate:1", peers, read_quorum_size=2)


def list_possible_statuses(has_commit, is_damaged):
    """An intact instance may have restarted. A damaged one has, with an old or an empty disk."""
    if is_damaged:
        return [EMPTY, create_status(100, is_verified=False)]
    return [create_status(COMMIT_LSN if has_commit else 100, flag) for flag in (True, False)]


def test_no_candidate_without_a_commit_is_approved_with_one_damaged_disk():
    approved_count = 0
    for lagging_index, damaged_index in itertools.product(range(3), range(4)):
        choices = [list_possible_statuses(i != lagging_index, i == damaged_index) for i in range(3)]
        for statuses, size in itertools.product(itertools.product(*choices), (1, 2, 3)):
            for candidate, *peers in itertools.permutations(statuses, size):
                if judge(candidate, *peers) is PromotionVerdict.APPROVED:
                    assert candidate.wal.flush_lsn == COMMIT_LSN, (candidate, peers)
                    approved_count += 1
    assert approved_count > 0


@pytest.mark.parametrize(
    ("peer", "expected"),
    [
        (create_status(100), PromotionVerdict.APPROVED),
        (create_status(100, upstream_addresses={"candidate:1"}), PromotionVerdict.APPROVED),
        (create_status(100, upstream_addresses={"primary:1"}), PromotionVerdict.UNDECIDED),
        (create_status(100, is_waiting_for_wal=False), PromotionVerdict.UNDECIDED),
        (create_status(100, is_primary=True), PromotionVerdict.UNDECIDED),
        (create_status(50, timeline=2), PromotionVerdict.BEHIND),
        (InstanceStatus(Installation(1, 17), None, None), PromotionVerdict.BEHIND),
    ],
)
def test_verdict_with_one_peer(peer, expected):
    assert judge(create_status(100), peer) is expected
