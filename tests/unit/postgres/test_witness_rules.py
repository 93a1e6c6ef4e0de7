"""Which instances without a running PostgreSQL count as witnesses of a promotion."""

import itertools

from tenantshift.postgres.instance.promotion import PromotionVerdict, is_torn_wal_required
from tenantshift.postgres.instance.settings import InstanceStatus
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
