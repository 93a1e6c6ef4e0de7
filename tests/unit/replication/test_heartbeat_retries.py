import asyncio

import pytest

from tenantshift.protocol.errors import OutcomeUnknownError, UnreachableError
from tenantshift.protocol.membership import (
    AssignmentReply,
    Heartbeat,
    MemberReport,
    ReplicaConfiguration,
    ServerAssignment,
)
from tenantshift.protocol.types import DriverName, ServerLimits
from tenantshift.replication.control_plane import ControlPlaneClient
from tests.unit.router.harness import get_time, run_in_virtual_time

MEMBERS = ("primary", "standby", "other-standby")


class FailingNetwork:
    """Answers only the first heartbeat."""

    def __init__(self, error_type):
        self._error_type = error_type
        self.call_times = []

    async def call(self, address, heartbeat, timeout_seconds):
        self.call_times.append(get_time())
        if len(self.call_times) > 1:
            raise self._error_type("the orchestrator is down")
        return AssignmentReply(heartbeat.report.assignment, {}, "boot")


def build_heartbeat(member, server_count):
    assignment = ServerAssignment(
        server="db-0",
        driver=DriverName.STANDIN,
        incarnation=1,
        members=MEMBERS,
        labels={},
        limits=ServerLimits(),
        configuration=ReplicaConfiguration(MEMBERS, primary="primary"),
        server_count=server_count,
    )
    report = MemberReport(assignment=assignment, is_serving=member == "primary", is_ready=True)
    return Heartbeat(server="db-0", member=member, rpc_address="", http_address="", report=report)


@pytest.mark.parametrize(
    ("member", "server_count", "error_type", "min_seconds", "max_seconds"),
    [
        ("primary", 1000, UnreachableError, 0.9, 1),
        ("standby", 1000, UnreachableError, 15, 25),
        ("standby", 1000, OutcomeUnknownError, 8, 9),
        ("standby", 10, UnreachableError, 0.9, 1),
    ],
)
@run_in_virtual_time
async def test_only_standbys_of_a_large_region_delay_their_reconnection(
    member, server_count, error_type, min_seconds, max_seconds
):
    network, heartbeat = FailingNetwork(error_type), build_heartbeat(member, server_count)
    client = ControlPlaneClient(network, ["orchestrator"], lambda: heartbeat, lambda reply: None)
    await asyncio.wait([asyncio.create_task(client.run())], timeout=60)
    _, failure_time, retry_time, *_ = network.call_times
    assert min_seconds <= retry_time - failure_time <= max_seconds


@run_in_virtual_time
async def test_heartbeats_reach_an_added_orchestrator_only_while_it_is_listed():
    heartbeat, listed, recipients = build_heartbeat("primary", 1), ["configured", "added"], []

    class ListingNetwork:
        async def call(self, address, heartbeat, timeout_seconds):
            recipients.append(address)
            assignment = heartbeat.report.assignment
            return AssignmentReply(assignment, {}, "boot", orchestrator_addresses=tuple(listed))

    client = ControlPlaneClient(ListingNetwork(), ["configured"], lambda: heartbeat, lambda _: None)
    task = asyncio.create_task(client.run())
    for addresses in (["configured", "added"], ["configured"], ["added"]):
        listed[:] = addresses
        await asyncio.sleep(3)
        recipients.clear()
        await asyncio.sleep(3)
        assert set(recipients) == {"configured", *addresses}
    task.cancel()
