"""What `server add` detects about the agent's role."""

import pytest

from tenantshift.postgres.sql.capabilities import ServerCapabilities
from tenantshift.postgres.sql.hosts import build_connection_parameters, connect_to_primaries
from tenantshift.protocol.errors import RefusedError
from tests.postgres.support.managed_servers import format_agent_url, run_managed_server


async def read_capabilities(url):
    async with connect_to_primaries(build_connection_parameters(url, None)) as (host,):
        return host.capabilities


async def test_capabilities_follow_the_grants():
    with run_managed_server("db-0") as (primary,), primary.external.connect() as superuser:
        url = format_agent_url(primary.endpoint.address)
        assert await read_capabilities(url) == ServerCapabilities(False, can_checkpoint=False)
        superuser.execute("GRANT pg_checkpoint TO tenantshift")
        assert await read_capabilities(url) == ServerCapabilities(False, can_checkpoint=True)
        superuser.execute("REVOKE pg_monitor FROM tenantshift; ALTER ROLE tenantshift NOCREATEDB")
        with pytest.raises(RefusedError, match='"tenantshift" CREATEDB; GRANT pg_monitor TO'):
            await read_capabilities(url)
        superuser.execute("ALTER ROLE tenantshift SUPERUSER")
        assert (await read_capabilities(url)).is_superuser
