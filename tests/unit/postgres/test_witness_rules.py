"""Which instances without a running PostgreSQL count as witnesses of a promotion."""

import itertools

import pytest
from msgspec.structs import replace

from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    can_replay_wal,
    judge_promotion,
    needs_own_pages,
)
from tenantshift.postgres.instance.settings import CloneSource, InstanceStatus, UncheckedWal
from tests.unit.postgres.test_promotion_rules import (
    COMMIT_LSN,
    EMPTY,
    INSTALLATION,
    create_status,
    judge,
    list_possible_statuses,
)


def create_crashed_status(start_lsn, end_lsn):
    wal = UncheckedWal(1, start_lsn, end_lsn)
    return InstanceStatus(INSTALLATION, 1, None, is_damaged=True, unchecked_wal=wal)


@pytest.mark.parametrize("start_lsn", [0, 150])
def test_unchecked_wal_and_one_bad_disk_give_a_candidate_with_every_commit(start_lsn):
    for end_lsn, lagging_index, damaged_index in itertools.product(
        (COMMIT_LSN, COMMIT_LSN + 8), range(3), range(3)
    ):
        crashed = create_crashed_status(start_lsn, end_lsn)
        choices = [list_possible_statuses(i != lagging_index, i == damaged_index) for i in range(2)]
        for peers in itertools.product(*choices):
            lsns = [
                candidate.wal.flush_lsn
                for candidate, other in itertools.permutations(peers)
                if judge(candidate, other, crashed) is PromotionVerdict.APPROVED
            ]
            wal = crashed.unchecked_wal
            can_copy = any(peer.wal and can_replay_wal(peer.wal, wal) for peer in peers)
            assert needs_own_pages(wal, 1, peers, 3) == (not lsns and not can_copy), peers
            assert set(lsns) <= {COMMIT_LSN}, peers


def test_crashed_primary_does_not_start_while_a_peer_may_replay_its_wal():
    restarted, starting = create_status(100, False), InstanceStatus(INSTALLATION, 1, None)
    primary, wal = create_status(50, timeline=2, is_primary=True), UncheckedWal(1, 150, 200)
    assert needs_own_pages(wal, 1, [restarted, EMPTY], 3)
    assert not needs_own_pages(wal, 1, [create_status(150, False), EMPTY], 3)
    assert not needs_own_pages(wal, 1, [restarted], 3)
    assert not needs_own_pages(wal, 1, [restarted, starting], 3)
    assert not needs_own_pages(wal, 1, [restarted, replace(EMPTY, has_previous_data=True)], 3)
    assert not needs_own_pages(wal, 1, [restarted, primary], 3)
    later_wal = UncheckedWal(3, 150, 200)
    assert needs_own_pages(later_wal, 1, [primary], 2), "that primary is superseded"


@pytest.mark.parametrize("count", [3, 4, 5])
def test_old_disk_of_a_copy_source_is_approved_only_if_no_instance_can_have_more(count):
    old, read_quorum_size = create_status(100, False), count - count // 2
    erased = replace(EMPTY, copy_source=CloneSource("source:1", (2, 300)))
    starting = InstanceStatus(INSTALLATION, 1, None)

    def judge_source(candidate, peers):
        absent_count = count - 1 - len(peers)
        return judge_promotion(candidate, "source:1", peers, read_quorum_size, absent_count)

    peers = [erased] * (count - 2)
    assert judge_source(old, peers) is PromotionVerdict.UNDECIDED
    assert judge_source(old, [*peers, starting]) is PromotionVerdict.UNDECIDED
    assert judge_source(old, [*peers, create_status(300, timeline=2)]) is PromotionVerdict.BEHIND
    assert judge_source(old, [*peers, erased]) is PromotionVerdict.APPROVED
    current = create_status(300, False, timeline=2)
    assert judge_source(current, [erased] * read_quorum_size) is PromotionVerdict.APPROVED


def test_inconsistent_standby_is_a_witness_only_if_it_cannot_get_ahead():
    candidate, crashed = create_status(200, False), create_crashed_status(0, 200)

    def create_inconsistent_status(end_lsn, *upstreams):
        status = InstanceStatus(INSTALLATION, 1, None, unchecked_wal=UncheckedWal(1, 0, end_lsn))
        return replace(status, unchecked_wal_upstreams=frozenset(upstreams))

    for peer in (create_inconsistent_status(200), create_inconsistent_status(150, "candidate:1")):
        assert judge(candidate, crashed, peer) is PromotionVerdict.APPROVED
        assert judge(candidate, peer) is PromotionVerdict.UNDECIDED, "it is unverified"
    for peer in (create_inconsistent_status(208), create_inconsistent_status(150, "other:1")):
        assert judge(candidate, crashed, peer) is PromotionVerdict.UNDECIDED
