"""Requests a server's sync states as a campaign does, but without copying tenants."""

import asyncio

from tenantshift.catalog import sync_states
from tenantshift.catalog.servers import get_server_keys
from tenantshift.catalog.store import open_session
from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.launcher.instance_client import open_network
from tenantshift.launcher.state import StateDirectory
from tenantshift.orchestrator.core.context import open_catalog
from tenantshift.protocol.environment import Environment
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import connect_to_instance, fetch_value, list_instances


def change_server_record(cluster, server, change):
    """Runs `change(transaction)` in the cluster's SQLite catalog."""
    state = StateDirectory(cluster.state_directory)
    (address,) = (
        item.rpc_address for item in state.read_cluster_file().processes if item.role == "catalog"
    )

    async def run_transaction():
        with open_network(state) as network:
            session = await open_session(RemoteStore(network, address))
            catalog = await open_catalog(session, Environment(network), "test")
            task = asyncio.create_task(catalog.run())
            try:
                return await catalog.transact(get_server_keys(server), change)
            finally:
                task.cancel()

    return asyncio.run(run_transaction())


def request_unsynced(cluster, server, operation_id):
    assert change_server_record(
        cluster, server, lambda change: sync_states.request_unsynced(change, server, operation_id)
    )


def request_durable(cluster, server):
    change_server_record(cluster, server, lambda t: sync_states.request_durable(t, server))


def wait_for_sync_state(cluster, server, expected):
    def find_server():
        view = cluster.get_servers()[server]
        return view if view["sync_state"] == expected else None

    return wait_until(find_server, f"{server} is {expected}", 180)


def read_fsync_settings(cluster, server):
    """Returns the distinct values on the server's instances."""
    values = set()
    for instance in list_instances(cluster, server):
        with connect_to_instance(cluster, instance) as connection:
            values.add(fetch_value(connection, "SHOW fsync"))
    return values
