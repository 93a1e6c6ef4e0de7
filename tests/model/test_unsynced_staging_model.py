"""No short schedule of faults lets an unsynced period harm a tenant, and each rule is necessary."""

import pytest

from tests.model.search import parse_schedule, search_schedule
from tests.model.unsynced_staging import SyncModel, SyncRule

ERASABLE_TENANT = "a restart or a peer can erase a tenant"
OUTAGE = "the server stays down"
COUNTEREXAMPLES = {
    SyncRule.RECORD_NEEDS_UNSYNCED_LEDGER: (2, "empty_disk, power_loss", OUTAGE),
    SyncRule.FSYNC_OFF_NEEDS_ALL_RECORDS: (3, "power_loss", OUTAGE),
    SyncRule.RESTART_SEALS_DAMAGED_DATA: (2, "power_loss", "PostgreSQL runs on corrupt files"),
    SyncRule.RESTART_SEALS_INTACT_DATA: (2, "old_disk", ERASABLE_TENANT),
    SyncRule.SEAL_NEEDS_OPEN_PHASE: (3, "power_loss", ERASABLE_TENANT),
    SyncRule.ERASURE_NEEDS_ALL_SEALS: (2, "power_loss", OUTAGE),
    SyncRule.UNSEALABLE_PEER_KEEPS_SERVER: (2, "power_loss", OUTAGE),
    SyncRule.CLOSE_AFTER_ALL_SYNCS: (2, "empty_disk, power_loss", OUTAGE),
    SyncRule.FINISH_AFTER_ALL_CLOSES: (2, "power_loss", ERASABLE_TENANT),
    SyncRule.CLOSE_LEAVES_A_MARKER: (3, "power_loss", ERASABLE_TENANT),
}


def find_violations(instance_count, events, removed_rules=(), checks_recovery=True):
    model = SyncModel(instance_count, removed_rules, "old_disk" in events, checks_recovery)
    return search_schedule(model, parse_schedule("", events)).counterexample


@pytest.mark.parametrize("rule", SyncRule, ids=lambda rule: rule.name.lower())
def test_search_finds_a_violation_without_the_rule(rule):
    instance_count, events, expected = COUNTEREXAMPLES[rule]
    assert find_violations(instance_count, events, [rule], expected == OUTAGE)[-1:] == [expected]


@pytest.mark.parametrize(
    ("instance_count", "events"),
    [
        (2, "power_loss, power_loss"),
        (2, "old_disk"),
        (2, "empty_disk, power_loss"),
        (2, "power_loss, empty_disk"),
        (3, "empty_disk"),
        (3, "power_loss, power_loss, power_loss"),
    ],
)
def test_server_keeps_its_tenants_and_recovers(instance_count, events):
    assert find_violations(instance_count, events) == []


@pytest.mark.extended
@pytest.mark.parametrize(
    ("instance_count", "events"),
    [
        (2, "old_disk, power_loss"),
        (2, "empty_disk, old_disk"),
        (3, "empty_disk, power_loss, power_loss"),
    ],
)
def test_bad_disk_and_another_fault_harm_no_tenant(instance_count, events):
    """Too few disks may then remain for a promotion, which waits for an operator."""
    assert find_violations(instance_count, events, checks_recovery=False) == []


@pytest.mark.parametrize(
    "events", ["power_loss", pytest.param("empty_disk, power_loss", marks=pytest.mark.extended)]
)
def test_erasure_by_a_majority_harms_no_tenant(events):
    """The model does not clone an instance of another installation, so it checks no recovery."""
    model = SyncModel(3, keeps_old_disks=False, checks_recovery=False, loses_peers=True)
    assert search_schedule(model, parse_schedule("", events)).counterexample == []


def test_search_finds_a_violation_if_a_durable_server_can_have_an_open_phase():
    rules = [SyncRule.FINISH_AFTER_ALL_CLOSES]
    model = SyncModel(3, rules, keeps_old_disks=False, checks_recovery=False, loses_peers=True)
    assert search_schedule(model, parse_schedule("", "")).counterexample[-1] == ERASABLE_TENANT


@pytest.mark.xfail(reason="O38", raises=AssertionError, strict=True)
def test_three_instances_recover_from_a_replacement_and_a_power_loss():
    assert find_violations(3, "empty_disk, power_loss") == []
