"""A grant changes a database's activity, however late its session reports statistics."""

import asyncio
import contextlib

import pytest

from tenantshift.postgres.access.activity import read_activity
from tests.postgres.support.connections import connect_to_server, open_source_server

GRANT = "GRANT UPDATE ON note TO PUBLIC"


async def wait_for_stable_activity(server, database):
    """Two equal results show that a database without changes needs no new inspection."""
    previous = None
    async with asyncio.timeout(60):
        while True:
            activity = (await read_activity(server, [database])).get(database)
            if activity and activity == previous:
                return activity
            previous = activity
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("is_closed", [False, True])
async def test_grant_changes_the_activity(cluster, tenant, is_closed):
    with (
        contextlib.closing(open_source_server(cluster)) as server,
        connect_to_server(cluster, "db-0", tenant.name) as connection,
    ):
        if is_closed:
            connection.close()
        before = await wait_for_stable_activity(server, tenant.name)
        if is_closed:
            with connect_to_server(cluster, "db-0", tenant.name) as other:
                other.execute(GRANT)
        else:
            connection.execute(GRANT)
        assert not (await wait_for_stable_activity(server, tenant.name)).is_unchanged_since(before)


async def test_grant_of_a_session_that_has_ended_changes_the_activity(cluster, tenant):
    with contextlib.closing(open_source_server(cluster)) as server:
        with connect_to_server(cluster, "db-0", tenant.name) as connection:
            before = await wait_for_stable_activity(server, tenant.name)
            connection.execute(GRANT)
        assert not (await wait_for_stable_activity(server, tenant.name)).is_unchanged_since(before)


async def test_database_with_an_open_transaction_has_no_activity_value(cluster, tenant):
    with (
        contextlib.closing(open_source_server(cluster)) as server,
        connect_to_server(cluster, "db-0", tenant.name) as connection,
        connection.transaction(),
    ):
        connection.execute(GRANT)
        assert await read_activity(server, [tenant.name]) == {}
