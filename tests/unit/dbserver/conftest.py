import pytest

from tenantshift.dbserver.store.state import StorageLimits
from tenantshift.protocol.commands import SetLimits
from tenantshift.protocol.types import ServerLimits
from tests.unit.dbserver.storage_harness import LocalNetwork, Server


@pytest.fixture
def network():
    return LocalNetwork()


@pytest.fixture
async def create_server(tmp_path, network):
    servers = []

    async def create(member_count=1, file_budget=100_000, **storage_limits):
        name = f"db{len(servers)}"
        server = Server(name, tmp_path, network, member_count, StorageLimits(**storage_limits))
        servers.append(server)
        await server.send(SetLimits, ServerLimits(file_budget))
        return server

    yield create
    for server in servers:
        for member in server.members:
            await member.stop()
