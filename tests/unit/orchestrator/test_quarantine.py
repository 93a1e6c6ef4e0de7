import pytest

from tenantshift.protocol.membership import Heartbeat
from tests.unit.orchestrator.region import simulate


@pytest.mark.parametrize("server", ["db-0", "db-1"], ids=["source", "target"])
@simulate
async def test_only_disk_that_lacks_a_move_between_two_heartbeats_is_quarantined(region, server):
    network, send_request = region.fleet.network, region.fleet.network.call

    def drop_heartbeats(address, request, timeout_seconds):
        is_dropped = isinstance(request, Heartbeat)
        return send_request("absent" if is_dropped else address, request, timeout_seconds)

    (member,) = region.get_nodes(server)
    snapshot = member.snapshot_disk()
    network.call = drop_heartbeats
    await region.move_tenant()
    member.kill()
    network.call = send_request
    member.replace_disk(snapshot)
    member.start()
    await region.wait_for_server(server, state="quarantined")
