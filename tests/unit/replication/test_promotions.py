"""The catalog's decisions about promotions, in-sync sets and quarantine."""

import pytest
from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REGION, REMOVED_SERVERS, ROSTER, SERVERS
from tenantshift.catalog.records import CapacityRecord, RegionRecord, ServerRecord
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.detection import adopt_assignment
from tenantshift.orchestrator.membership.failover import change_in_sync, promote_member
from tenantshift.protocol.membership import (
    ProposeInSync,
    ReplicaConfiguration,
    RequestPromotion,
    ServerAssignment,
)
from tenantshift.protocol.types import (
    EMPTY_LOG_POSITION,
    CatalogVersion,
    DriverName,
    LogPosition,
    ServerLimits,
)
from tenantshift.replication import rules

MEMBERS = ("db-0", "db-1", "db-2")
REPORTED = LogPosition(4, 100)


def create_transaction(members=MEMBERS, placement_count=1, **capacity_fields):
    server = ServerRecord(
        name="db",
        driver=DriverName.STANDIN,
        members=members,
        configuration=ReplicaConfiguration(
            members[:2], generation=4, version=9, primary="db-0", boot_id="boot"
        ),
        limits=ServerLimits(),
        confirmed_boot_id="boot",
    )
    records = {
        REGION: RegionRecord(identity="catalog"),
        SERVERS["db"]: server,
        REMOVED_SERVERS["db"]: None,
        ROSTER["db"]: None,
        CAPACITIES["db"]: CapacityRecord(placement_count=placement_count, **capacity_fields),
    }
    return RecordTransaction(records, "boot", 0.0)


def request_promotion(transaction, reported=REPORTED, tenantless=EMPTY_LOG_POSITION, **overrides):
    expected = transaction.get(SERVERS["db"]).configuration
    request = RequestPromotion(
        server="db", incarnation=1, expected=expected, member="db-0", log_end=REPORTED
    )
    return promote_member(transaction, replace(request, **overrides), reported, tenantless)


def test_only_the_first_of_two_candidates_is_promoted():
    transaction = create_transaction()
    expected = transaction.get(SERVERS["db"]).configuration
    promoted, _ = request_promotion(transaction, member="db-1")
    assert (promoted.configuration.primary, promoted.configuration.generation) == ("db-1", 5)
    assert request_promotion(transaction, expected=expected) == (promoted, None)


@pytest.mark.parametrize("overrides", [{"member": "db-2"}, {"incarnation": 2}])
def test_member_out_of_sync_or_of_another_incarnation_is_not_promoted(overrides):
    transaction = create_transaction()
    request_promotion(transaction, **overrides)
    assert transaction.writes == {}


def test_two_members_never_receive_the_same_generation():
    owners = {}
    for generation in range(10):
        for member in MEMBERS:
            current = ReplicaConfiguration(MEMBERS, generation)
            promoted = rules.apply_promotion(current, MEMBERS, member, REPORTED, "boot")
            assert promoted.generation > generation
            assert owners.setdefault(promoted.generation, member) == member


def test_old_catalog_takes_over_the_configuration_of_the_primary():
    known = ReplicaConfiguration(MEMBERS[1:], generation=5, version=12, primary="db-1")
    request = ProposeInSync(server="db", incarnation=1, expected=known, in_sync=MEMBERS)
    server = change_in_sync(create_transaction(), request)
    assert server.configuration == replace(known, version=13, in_sync=MEMBERS)


@pytest.mark.parametrize(
    ("log_end", "reported"),
    [(LogPosition(4, 99), REPORTED), (EMPTY_LOG_POSITION, EMPTY_LOG_POSITION)],
)
def test_single_member_is_quarantined_until_its_latest_disk_returns(log_end, reported):
    transaction = create_transaction(MEMBERS[:1])
    server, refusal = request_promotion(transaction, reported, log_end=log_end)
    assert "declare-lost db" in refusal
    assert (server.quarantine_reason, server.configuration.generation) == (refusal, 4)
    server, refusal = request_promotion(transaction)
    assert (refusal, server.quarantine_reason, server.configuration.generation) == (None, None, 5)


def test_recovery_ends_a_quarantine_that_a_delayed_request_caused_in_an_old_catalog():
    transaction = create_transaction(MEMBERS[:1])
    server, _ = request_promotion(transaction, LogPosition(5, 150))
    assert server.quarantine_reason
    assignment = ServerAssignment(
        server="db",
        driver=server.driver,
        members=server.members,
        configuration=replace(server.configuration, generation=5, version=10),
        limits=server.limits,
        labels={},
        incarnation=1,
        catalog=CatalogVersion("catalog", server.version + 1),
    )
    adopt_assignment(transaction, assignment, "recovered")
    assert transaction.get(SERVERS["db"]).quarantine_reason is None


def test_two_empty_members_cannot_outvote_the_member_with_the_data():
    transaction = create_transaction()
    _, refusal = request_promotion(transaction, log_end=EMPTY_LOG_POSITION)
    assert refusal is not None
    assert transaction.writes == {}


def test_old_disk_without_tenants_starts_the_next_incarnation():
    transaction = create_transaction(MEMBERS[:1], placement_count=0, has_had_copies=True)
    server, refusal = request_promotion(transaction, log_end=LogPosition(1, 1))
    assert (refusal, server.incarnation) == (None, 2)


def test_old_disk_is_not_set_aside_if_this_catalog_never_knew_its_copies():
    """recovery-8."""
    transaction = create_transaction(MEMBERS[:1], placement_count=0)
    server, refusal = request_promotion(transaction, log_end=LogPosition(1, 1))
    assert (refusal, server.incarnation) == (None, 1)


def test_empty_disk_of_a_server_without_tenants_starts_the_next_incarnation():
    transaction = create_transaction(MEMBERS[:1], placement_count=0)
    transaction.boot_id = "restored from an old backup"
    server, refusal = request_promotion(transaction, log_end=EMPTY_LOG_POSITION)
    assert (refusal, server.incarnation) == (None, 2)


def test_configuration_of_the_same_version_is_not_taken_over():
    transaction = create_transaction()
    other = replace(transaction.get(SERVERS["db"]).configuration, in_sync=MEMBERS)
    request_promotion(transaction, expected=other, member="db-2")
    assert transaction.writes == {}


@pytest.mark.parametrize(("confirmed_boot_id", "expected"), [("restarted", False), ("boot", True)])
def test_only_a_confirmation_of_its_own_boot_makes_the_catalog_trust_in_sync(
    confirmed_boot_id, expected
):
    transaction = create_transaction()
    transaction.boot_id = "restarted"
    request = ProposeInSync(
        server="db",
        incarnation=1,
        expected=transaction.get(SERVERS["db"]).configuration,
        in_sync=MEMBERS,
        confirmed_boot_id=confirmed_boot_id,
    )
    configuration = change_in_sync(transaction, request).configuration
    assert rules.may_be_stale(configuration, transaction.boot_id) == expected


def test_promotion_under_a_configuration_that_the_catalog_has_lost_needs_witnesses():
    transaction = create_transaction()
    lost = replace(
        transaction.get(SERVERS["db"]).configuration, in_sync=MEMBERS, version=10, boot_id="lost"
    )
    promoted, _ = request_promotion(transaction, expected=lost, member="db-2")
    assert promoted.configuration.may_be_stale


@pytest.mark.parametrize(
    ("generation", "confirmed_boot_id", "expected_incarnation"),
    [(10**6 + 4, "earlier", 2), (10**10 + 4, "earlier", 2), (5, "boot", 2), (5, "earlier", 1)],
)
def test_erased_postgres_server_is_refused_only_if_the_catalog_may_lack_its_tenants(
    generation, confirmed_boot_id, expected_incarnation
):
    transaction = create_transaction(placement_count=0)
    server = replace(transaction.get(SERVERS["db"]), driver=DriverName.POSTGRES)
    transaction.put(SERVERS["db"], replace(server, confirmed_boot_id=confirmed_boot_id))
    reported = LogPosition(generation, 100)
    server, _ = request_promotion(transaction, reported, log_end=EMPTY_LOG_POSITION)
    assert server.incarnation == expected_incarnation


@pytest.mark.parametrize(("tenant_count", "expected_incarnation"), [(0, 2), (1, 1)])
def test_erased_postgres_server_is_accepted_if_its_last_generation_reported_no_tenant(
    tenant_count, expected_incarnation
):
    transaction = create_transaction(
        placement_count=0, committed=LogPosition(5, 90), tenant_count=tenant_count
    )
    server = replace(transaction.get(SERVERS["db"]), driver=DriverName.POSTGRES)
    transaction.put(SERVERS["db"], replace(server, confirmed_boot_id="earlier"))
    server, _ = request_promotion(transaction, LogPosition(5, 100), log_end=EMPTY_LOG_POSITION)
    assert server.incarnation == expected_incarnation


@pytest.mark.parametrize(("tenantless_index", "expected_incarnation"), [(100, 2), (99, 1)])
def test_erased_postgres_server_is_accepted_after_an_unrecorded_takeover_and_a_catalog_restart(
    tenantless_index, expected_incarnation
):
    """upgrade-3. An old catalog has the same records, so only an agent has the evidence."""
    transaction = create_transaction(placement_count=0)
    server = replace(transaction.get(SERVERS["db"]), driver=DriverName.POSTGRES)
    transaction.put(SERVERS["db"], replace(server, confirmed_boot_id="earlier"))
    positions = LogPosition(5, 100), LogPosition(5, tenantless_index)
    server, _ = request_promotion(transaction, *positions, log_end=EMPTY_LOG_POSITION)
    assert server.incarnation == expected_incarnation
