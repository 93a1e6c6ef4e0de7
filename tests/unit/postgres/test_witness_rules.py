"""Which instances without a running PostgreSQL count as witnesses of a promotion."""

import itertools

import pytest
from msgspec.structs import replace

from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    is_torn_wal_required,
    judge_promotion,
)
from tenantshift.postgres.instance.settings import CopySource, InstanceStatus
from tests.unit.postgres.test_promotion_rules import (
    COMMIT_LSN,
    EMPTY,
    INSTALLATION,
    create_status,
    judge,
    list_possible_statuses,
)


def test_torn_wal_and_one_bad_disk_give_a_candidate_with_every_commit():
    for torn_lsn, lagging_index, damaged_index in itertools.product(
        (COMMIT_LSN, COMMIT_LSN + 8), range(3), range(3)
    ):
        torn = InstanceStatus(INSTALLATION, 1, None, is_damaged=True, torn_wal_end=(1, torn_lsn))
        choices = [list_possible_statuses(i != lagging_index, i == damaged_index) for i in range(2)]
        for peers in itertools.product(*choices):
            lsns = [
                candidate.wal.flush_lsn
                for candidate, other in itertools.permutations(peers)
                if judge(candidate, other, torn) is PromotionVerdict.APPROVED
            ]
            assert is_torn_wal_required(torn.torn_wal_end, 1, peers, 2) == (not lsns), peers
            assert set(lsns) <= {COMMIT_LSN}, peers


def test_torn_wal_is_not_replayed_while_a_peer_may_have_as_much():
    restarted, starting = create_status(100, False), InstanceStatus(INSTALLATION, 1, None)
    primary = create_status(50, timeline=2, is_primary=True)
    assert is_torn_wal_required((1, 200), 1, [restarted, EMPTY], 2)
    assert not is_torn_wal_required((1, 200), 1, [restarted], 2)
    assert not is_torn_wal_required((1, 200), 1, [restarted, starting], 2)
    assert not is_torn_wal_required((1, 200), 1, [restarted, primary], 2)


@pytest.mark.parametrize("count", [3, 4, 5])
def test_old_disk_of_a_copy_source_is_approved_only_if_no_instance_can_have_more(count):
    old, read_quorum_size = create_status(100, False), count - count // 2
    erased = replace(EMPTY, copy_source=CopySource("source:1", (2, 300)))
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
