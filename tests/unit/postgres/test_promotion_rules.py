"""Whether a standby may be promoted, for every state of a server with three instances."""

import itertools

import pytest
from msgspec.structs import replace

from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    can_erase_before_clone,
    can_replace_leader,
    can_rewind_in_place,
    has_all_commits,
    is_superseded,
    judge_promotion,
)
from tenantshift.postgres.instance.settings import (
    CloneSource,
    Installation,
    InstanceStatus,
    WalState,
)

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
        (InstanceStatus(Installation(1, 17), None, None), PromotionVerdict.UNDECIDED),
        (InstanceStatus(Installation(1, 17), 2, None), PromotionVerdict.BEHIND),
    ],
)
def test_verdict_with_one_peer(peer, expected):
    assert judge(create_status(100), peer) is expected


def test_damaged_peer_is_no_witness_if_it_may_have_the_only_copy():
    candidate, damaged = create_status(100), InstanceStatus(INSTALLATION, 1, None, is_damaged=True)
    assert judge(candidate, damaged, EMPTY) is PromotionVerdict.UNDECIDED
    assert judge(candidate, damaged, create_status(100, False)) is PromotionVerdict.APPROVED


def test_earlier_timeline_replaces_a_later_one_only_with_a_majority():
    primary, standby = create_status(100, is_primary=True), create_status(100, is_streaming=True)
    assert has_all_commits(primary, 1, [primary], 3)
    assert not has_all_commits(primary, 2, [primary, create_status(100)], 3)
    assert has_all_commits(primary, 2, [primary, standby], 3)


def test_primary_is_superseded_only_if_it_can_have_no_quorum():
    primary, later = create_status(100, is_primary=True), create_status(100, timeline=2)
    assert is_superseded(primary, [later, later], 3)
    assert not is_superseded(primary, [later, create_status(100)], 3)


def test_two_empty_peers_are_witnesses_only_if_the_candidate_has_what_they_gave_up():
    candidate, erased = create_status(100), replace(EMPTY, copy_source=CloneSource("b:1", (2, 300)))
    assert judge(candidate, EMPTY, EMPTY) is PromotionVerdict.UNDECIDED
    assert judge(candidate, erased, EMPTY) is PromotionVerdict.UNDECIDED
    assert judge_promotion(candidate, "d:1", [erased, erased], 2) is PromotionVerdict.UNDECIDED
    assert judge_promotion(candidate, "b:1", [erased, erased], 2) is PromotionVerdict.APPROVED
    assert judge(create_status(300, timeline=2), erased, EMPTY) is PromotionVerdict.APPROVED
    assert judge(replace(candidate, is_only_copy=True), EMPTY, EMPTY) is PromotionVerdict.APPROVED


def test_intact_data_is_given_up_only_once_two_instances_have_its_commits():
    primary = create_status(100, is_primary=True)
    assert not can_rewind_in_place(primary)
    assert can_rewind_in_place(create_status(100, has_had_follower=True))
    assert can_erase_before_clone((1, 50), 1, [primary, create_status(50, is_streaming=True)])
    assert not can_erase_before_clone((1, 60), 1, [primary, create_status(50, is_streaming=True)])
    assert not can_erase_before_clone((1, 50), 1, [primary, create_status(50)])


LEADER_WAL = create_status(COMMIT_LSN, is_primary=True).wal
SUCCESSOR = replace(create_status(COMMIT_LSN), has_responsive_disk=True)


@pytest.mark.parametrize(("count", "required_count"), [(2, 2), (3, 2), (4, 3), (5, 3)])
def test_hung_leader_is_replaced_only_by_a_majority(count, required_count):
    for peer_count in range(count):
        is_allowed = can_replace_leader([SUCCESSOR] * peer_count, count)
        assert is_allowed == (peer_count >= required_count)


@pytest.mark.parametrize(
    "peer",
    [
        replace(SUCCESSOR, has_responsive_disk=False),
        replace(SUCCESSOR, wal=None),
        replace(SUCCESSOR, wal=replace(SUCCESSOR.wal, is_verified=False)),
        replace(SUCCESSOR, wal=LEADER_WAL),
    ],
    ids=["slow_disk", "stopped", "restarted", "primary"],
)
def test_unusable_peer_does_not_replace_a_hung_leader(peer):
    assert not can_replace_leader([SUCCESSOR, peer], 3)
