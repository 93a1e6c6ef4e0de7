import asyncio
import contextlib

import pytest

from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.verification.polling import wait_until
from tests.postgres.support import connect_to_server, create_postgres_cluster, fetch_value

STATE_QUERY = """
SELECT sync_state, flush_lsn IS NOT NULL FROM pg_stat_replication WHERE write_lsn IS NOT NULL
"""


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    """An agent's commit would wait for the absent standby, and block the creation of a slot."""
    cluster = create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)
    for agent in ("db-0-0", "db-0-1"):
        cluster.get_process(agent).kill()
    return cluster


async def read_receiver_state(connection):
    info = connection.info
    parameters = {key: getattr(info, key) for key in ("host", "port", "dbname", "user", "password")}
    generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
    with contextlib.closing(PostgresServer(parameters, 15, generation)) as server:
        session = await server.open_session("postgres")
        stream = ChangeStream(server, await server.open_session("postgres", replication="database"))
        await stream.try_start(timeout_seconds=45)
        await stream.begin_snapshot(session)
        (await stream.read_changes({})).close()
        await stream.send_status()
        return wait_until(lambda: connection.execute(STATE_QUERY).fetchone(), "a status arrives")


@pytest.mark.parametrize(("standby_names", "releases_wal"), [("", True), ("ANY 1 (*)", False)])
def test_stream_never_counts_as_a_synchronous_standby(cluster, standby_names, releases_wal):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{standby_names}'")
        connection.execute("SELECT pg_reload_conf()")
        try:
            wait_until(
                lambda: fetch_value(connection, "SHOW synchronous_standby_names") == standby_names,
                "the server has reloaded its settings",
            )
            assert asyncio.run(read_receiver_state(connection)) == ("async", releases_wal)
        finally:
            connection.execute("ALTER SYSTEM RESET synchronous_standby_names")
            connection.execute("SELECT pg_reload_conf()")
