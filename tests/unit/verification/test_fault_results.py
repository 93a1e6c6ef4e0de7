import pytest

from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.faults.injector import Fault, FaultRole
from tenantshift.verification.faults.results import (
    FaultResult,
    assign_outages,
    assign_slowest_requests,
    check_response_time,
    check_single_fault,
    list_failovers,
)
from tenantshift.verification.history import Origin
from tests.unit.verification.builders import create_write


@pytest.mark.parametrize(
    ("role", "failovers", "outage_seconds", "expected_promises"),
    [
        (FaultRole.PRIMARY, [], 5.0, []),
        (FaultRole.PRIMARY, [], 5.1, [Promise.AVAILABILITY]),
        (FaultRole.POSTGRES_STANDBY, [], 9.0, [Promise.AVAILABILITY]),
        (FaultRole.CATALOG, ["db-0"], 0.0, [Promise.AVAILABILITY]),
    ],
)
def test_cost_of_a_single_fault_is_bounded(role, failovers, outage_seconds, expected_promises):
    result = FaultResult(Fault.KILL, role, "process", 10, failovers, outage_seconds)
    assert [violation.promise for violation in check_single_fault(result)] == expected_promises


def test_outage_of_a_postgres_primary_is_not_bounded():
    result = FaultResult(Fault.KILL, FaultRole.POSTGRES_PRIMARY, "db", 10, [], 9.0)
    assert list(check_single_fault(result)) == []


@pytest.mark.parametrize(
    ("role", "expected_count"), [(FaultRole.PRIMARY, 1), (FaultRole.GATEWAY, 0)]
)
def test_outage_through_a_working_gateway_is_bounded(role, expected_count):
    result = FaultResult(Fault.KILL, role, "process", 10, [])
    writes = [create_write("a", 1, 7, origin=Origin.POOLED_SQL), create_write("b", 2, 3)]
    assign_outages([result], writes)
    assert len(list(check_single_fault(result))) == expected_count


def test_outage_belongs_to_the_fault_during_which_it_began():
    results = [FaultResult(Fault.KILL, FaultRole.PRIMARY, "process", end, []) for end in (10, 20)]
    assign_outages(results, [create_write("a", 8, 15), create_write("b", 16, 17)])
    assert [result.longest_write_outage_seconds for result in results] == [7, 1]


@pytest.mark.parametrize(
    ("sent_at", "completed_at", "expected_promises"),
    [
        (1, 5.5, []),
        (1, 6, [Promise.AVAILABILITY]),
        (8, 14, []),
        (12, 18, []),
        (18, 24, []),
        (28, 34, [Promise.AVAILABILITY]),
    ],
)
def test_response_time_is_bounded_unless_an_app_server_failed(
    sent_at, completed_at, expected_promises
):
    results = [
        FaultResult(
            Fault.PAUSE, FaultRole.PRIMARY, "process", end, [], affects_app_server=end == 20
        )
        for end in (10, 20, 30)
    ]
    request = create_write("a", sent_at, completed_at, origin=Origin.RESPONSE_PROBE)
    assign_slowest_requests(results, [request])
    violations = [violation for result in results for violation in check_response_time(result)]
    assert [violation.promise for violation in violations] == expected_promises


def test_conversion_is_not_a_failover():
    initial = {"generation": 1, "incarnation": 1, "state": "active"}
    after = {
        "unchanged": initial,
        "failed-over": initial | {"generation": 2},
        "converted": initial | {"generation": 2, "incarnation": 2},
        "converting": initial | {"generation": 2, "state": "rebuilding"},
    }
    assert list_failovers(dict.fromkeys(after, initial), after) == ["failed-over"]
