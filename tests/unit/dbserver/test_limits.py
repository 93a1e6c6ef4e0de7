import asyncio

from tenantshift.protocol.commands import GetInventory, SetLimits
from tenantshift.protocol.types import CatalogVersion, ServerLimits
from tests.unit.dbserver.storage_harness import wait_until


async def test_heartbeat_reply_does_not_undo_limits_that_are_being_committed(create_server):
    """The catalog's record has the old limits and the new version until the server accepts."""
    server = await create_server(file_budget=1000)
    service, version = server.primary.service, CatalogVersion("catalog", 2)
    command = SetLimits(ServerLimits(50), catalog=version, server=server.name, incarnation=1)
    server.holds_commits = True
    updates = asyncio.gather(
        service.handle_request(command), service.apply_assignment(ServerLimits(1000), version)
    )
    await wait_until(lambda: server.uncommitted)
    server.release_commits()
    await updates
    assert (await server.send(GetInventory)).limits.file_budget == 50
