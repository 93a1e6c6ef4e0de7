"""No short schedule of faults loses a commit or stops a server, and each rule is necessary."""

import pytest

from tests.model.postgres_promotion import PromotionModel, PromotionRule
from tests.model.search import list_schedules, parse_schedule, search_schedule

LOST_COMMIT = "the new primary lacks a commit"
OUTAGE = "commits never resume"
UNCOMMITTED_CHANGE = "an instance runs with changes that no WAL has"
DAMAGED_WAL = "write, bad_disk A damaged"
UNFOLLOWED_DAMAGE = "crash A, write B, bad_disk B damaged"
COUNTEREXAMPLES = {
    PromotionRule.CRASHED_PRIMARY_REPORTS_POSITION: ("write, crash A, bad_disk B old", LOST_COMMIT),
    PromotionRule.CRASHED_PRIMARY_IS_UNVERIFIED: (DAMAGED_WAL, LOST_COMMIT),
    PromotionRule.STANDBY_COPIES_WAL: ("write, power_loss", OUTAGE),
    PromotionRule.STANDBY_COPIES_ACROSS_TIMELINES: (UNFOLLOWED_DAMAGE, UNCOMMITTED_CHANGE),
    PromotionRule.STANDBY_IS_PREFERRED: (DAMAGED_WAL, UNCOMMITTED_CHANGE),
    PromotionRule.SOLE_HOLDER_STARTS: ("write, checkpoint, power_loss", OUTAGE),
    PromotionRule.CHECK_PAGES: (DAMAGED_WAL, UNCOMMITTED_CHANGE),
    PromotionRule.REWIND_AFTER_CRASH: (DAMAGED_WAL, UNCOMMITTED_CHANGE),
    PromotionRule.REWIND_ONLY_FROM_FORK: (DAMAGED_WAL, UNCOMMITTED_CHANGE),
    PromotionRule.REWIND_ONLY_WITH_FOLLOWER: ("write, crash A, bad_disk B empty", OUTAGE),
    PromotionRule.CLONE_KEEPS_PREVIOUS_DATA: ("write, crash A, bad_disk B empty", OUTAGE),
    PromotionRule.PREVIOUS_DATA_IS_NOT_EMPTY: ("write, crash A, bad_disk B old", LOST_COMMIT),
    PromotionRule.INCONSISTENT_STANDBY_REPORTS_POSITION: ("crash A, crash B", OUTAGE),
}


@pytest.mark.parametrize("rule", PromotionRule, ids=lambda rule: rule.name.lower())
def test_search_finds_a_violation_without_the_rule(rule):
    events, expected = COUNTEREXAMPLES[rule]
    model = PromotionModel(3, removed_rules=[rule], checks_recovery=expected == OUTAGE)
    assert search_schedule(model, parse_schedule("ABC", events)).counterexample[-1:] == [expected]


@pytest.mark.parametrize(
    ("instance_count", "event_count"),
    [
        (2, 3),
        (3, 3),
        pytest.param(2, 5, marks=pytest.mark.extended),
        pytest.param(3, 4, marks=pytest.mark.extended),
        pytest.param(4, 2, marks=pytest.mark.extended),
    ],
)
def test_every_short_schedule_keeps_each_commit_and_recovers(instance_count, event_count):
    model = PromotionModel(instance_count)
    for schedule in list_schedules(model, event_count):
        assert search_schedule(model, schedule).counterexample == [], schedule


def test_server_of_two_survives_the_loss_of_a_disk_during_a_rewind():
    schedule = parse_schedule("AB", "write, crash A, bad_disk B empty")
    assert search_schedule(PromotionModel(2), schedule).counterexample == []


def test_primary_that_no_standby_has_followed_keeps_no_change_of_its_damaged_wal():
    model = PromotionModel(3, checks_recovery=False, trusts_sole_holder=False)
    schedule = parse_schedule("ABC", UNFOLLOWED_DAMAGE)
    assert search_schedule(model, schedule).counterexample == []
