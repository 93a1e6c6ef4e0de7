"""Each rule of the abstract protocol is necessary, and short schedules need no further rule."""

import pytest

from tests.model.search import list_schedules, parse_schedule, search_schedule
from tests.model.state import Rule
from tests.model.transitions import AUTONOMY_EVENT_KINDS, Model

SCHEDULES = {
    Rule.WAIT_FOR_ALL_MEMBERS: parse_schedule(
        "AB", "promote B, propose B BC, write B, roll_back g1, lose_disk B"
    ),
    Rule.VERIFIED_CANDIDATE: parse_schedule("AB", "write A, lose_disk B, roll_back, promote B"),
    Rule.VERIFIED_WITNESS: parse_schedule("AB", "write A, lose_disk B, roll_back, promote C"),
    Rule.FENCE_BEFORE_LEADING: parse_schedule(
        "ABC", "promote C, roll_back g1, propose A AB, write A"
    ),
    Rule.DURABLE_FENCE: parse_schedule(
        "AB",
        "promote A, lose_disk A g1, roll_back g1, crash B, "
        "promote B, write B, lose_disk A g4, promote A",
    ),
    Rule.READ_SAME_BOOT_ID: parse_schedule("ABC", "promote C, roll_back g1, propose A AB, write A"),
    Rule.ACKNOWLEDGE_AFTER_CHANGE: parse_schedule(
        "ABC", "write A, promote C, roll_back g1, propose A AB"
    ),
    Rule.ADOPT_ONLY_OWN_REPLY: parse_schedule(
        "ABC", "propose A AB, roll_back, confirm A ABC, write A, promote C"
    ),
    Rule.ADOPT_ONLY_REQUIRED_MEMBERS: parse_schedule(
        "AB",
        "write A, promote A, roll_back g1, promote C, promote A, "
        "propose A AB, confirm A AC, promote C",
    ),
    Rule.CONFIRM_ONLY_WHILE_SERVING: parse_schedule(
        "AB", "write A, roll_back, promote C, promote A, confirm A AC, promote C"
    ),
    Rule.CONFIRM_WITH_STANDBYS: parse_schedule(
        "AB", "promote B, propose B BC, write B, roll_back g1, confirm A AB, promote A"
    ),
    Rule.REVOKE_ON_ALL_MEMBERS: parse_schedule(
        "ABC", "announce A, change_in_sync A AB, write A, lose_disk B g1 i1, promote C"
    ),
    Rule.REVOKE_PENDING_CONFIRMATION: parse_schedule(
        "ABC", "confirm A ABC, announce A, change_in_sync A AB, write A, promote C"
    ),
    Rule.REVOCATION_ENDS_TRUSTED_PROMOTION: parse_schedule(
        "ABC", "announce A, change_in_sync A AB, write A, promote C"
    ),
    Rule.REVOCATION_ENDS_TRUSTED_RESTART: parse_schedule(
        "ABC",
        "announce A, change_in_sync A AB, self_promote C, change_in_sync C BC, write C, "
        "lose_disk B g1",
    ),
    Rule.WITHDRAW_BEFORE_CONFIRMING: parse_schedule(
        "ABC", "announce A, confirm A ABC, change_in_sync A AB, write A, promote C"
    ),
    Rule.AUTONOMY_OF_MAJORITY: parse_schedule(
        "AB", "self_promote C, change_in_sync C BC, write C, lose_disk B g1"
    ),
    Rule.RECHECK_BOOTS_WITHOUT_AUTONOMY: parse_schedule(
        "AB", "write A, self_promote C, lose_disk B g0"
    ),
    Rule.TAKE_OVER_ONLY_NEWER: parse_schedule(
        "ABC", "propose A AB, roll_back, confirm A ABC, write A, promote C"
    ),
}


@pytest.mark.parametrize("rule", Rule, ids=lambda rule: rule.name.lower())
def test_schedule_is_safe_only_with_its_rule(rule):
    assert search_schedule(Model(removed_rules=[rule]), SCHEDULES[rule]).counterexample
    assert search_schedule(Model(), SCHEDULES[rule]).counterexample == []


@pytest.mark.parametrize("has_autonomy", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_every_schedule_of_three_events_is_safe(has_autonomy):
    for schedule in list_schedules(Model(), event_count=3):
        if has_autonomy != set(schedule.events).isdisjoint(AUTONOMY_EVENT_KINDS):
            assert search_schedule(Model(), schedule).counterexample == [], schedule
