"""An agent's part in giving a shared role one password hash."""

import asyncio
import contextlib
import time

import pytest

from tenantshift.postgres.access import commit_times
from tenantshift.postgres.routing.shard_directories import ShardDirectories
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.password_hashes import derive_verifier
from tenantshift.protocol.poolers import GetVerifierHistory, ReplaceVerifier
from tenantshift.protocol.postgres import DatabaseLocation
from tests.postgres.access.tenants import SOURCE, can_log_in
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)

RECIPIENT = {"server": SOURCE, "incarnation": 1}


@pytest.fixture(scope="module", params=["on", "off"])
def cluster(create_shared_cluster, request):
    postgres = {"parameters": {"track_commit_timestamp": request.param}}
    return create_postgres_cluster(
        create_shared_cluster, 1, app_server_count=0, orchestrator_count=1, postgres=postgres
    )


@contextlib.contextmanager
def open_directories(tenant):
    async def list_locations():
        return {tenant.name: DatabaseLocation("", 0, tenant.name, epoch=1, generation=1)}

    with connect_to_server(tenant.cluster, SOURCE) as connection:
        parameters = connection.info.get_parameters() | {"password": connection.info.password}
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
    with contextlib.closing(PostgresServer(parameters, MAJOR_VERSION, generation)) as server:
        yield ShardDirectories(server, list_locations, int, lambda: {tenant.owner: "first"})


@pytest.mark.parametrize("later_statement", ["SELECT", "SELECT pg_switch_wal()"])
async def test_age_of_a_password_counts_from_its_commit(tenant, monkeypatch, later_statement):
    monkeypatch.setattr(commit_times, "SEARCH_TIMEOUT_SECONDS", 600)
    request = GetVerifierHistory(tenant.owner, **RECIPIENT)
    with open_directories(tenant) as directories:
        await directories.get_verifier_history(request)
        started_at = time.monotonic()
        tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'", later_statement)
        await asyncio.sleep(1.1)

        history = await directories.get_verifier_history(request)
        assert 1 < history.age_seconds < time.monotonic() - started_at + 1


async def test_unification_keeps_a_password_that_only_this_host_stores(tenant):
    with open_directories(tenant) as directories:
        request = GetVerifierHistory(tenant.owner, **RECIPIENT)
        history = await directories.get_verifier_history(request)
        verifier = derive_verifier(tenant.owner, "of another host", "key")
        request = ReplaceVerifier(
            tenant.owner, history.current, verifier, is_stored_password=True, **RECIPIENT
        )

        with pytest.raises(RefusedError):
            await directories.replace_verifier(request)

    assert can_log_in(tenant, SOURCE, "{0}")
