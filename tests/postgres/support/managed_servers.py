"""Simulated managed services: the agents get a restricted role, behind one endpoint.

The tests keep the superuser `postgres`, so `connect_to_server` works as on any other server.
"""

import contextlib
from pathlib import Path

from psycopg import sql

from tenantshift.launcher.secret_files import store_password
from tests.postgres.support.asynchronous_servers import AdoptedInstance
from tests.postgres.support.connections import create_postgres_cluster
from tests.postgres.support.endpoint import Endpoint
from tests.postgres.support.external_server import run_external_server

AGENT_ROLE, AGENT_PASSWORD = "tenantshift", "agent"
DEFAULT_VERSION = 17

_HBA_RULES = """
host all,replication postgres 127.0.0.1/32 trust
host all all 127.0.0.1/32 scram-sha-256
"""


class ManagedInstance(AdoptedInstance):
    endpoint = None

    def find_process(self):
        return self.list_process_tree()[0]

    def promote_standby(self):
        standby = super().promote_standby()
        self.endpoint.target_port = standby.port
        return standby


def configure_restricted_role(primary):
    """Turns the new `ExternalInstance` `primary` into a managed service's."""
    (primary.pgdata / "pg_hba.conf").write_text(_HBA_RULES)
    primary.reload()
    script = Path(__file__).with_name("managed_role.sql").read_text()
    with primary.connect() as connection:
        for statement in script.split(";\n"):
            connection.execute(statement)


def grant_role_administration(connection, *roles):
    """Runs the documented grant for `roles`, which the agent has not created."""
    statement = sql.SQL("GRANT {} TO tenantshift WITH ADMIN TRUE, INHERIT FALSE, SET FALSE")
    connection.execute(statement.format(sql.SQL(", ").join(map(sql.Identifier, roles))))


def format_agent_url(address):
    return f"postgresql://{AGENT_ROLE}:{AGENT_PASSWORD}@{address}/postgres"


@contextlib.contextmanager
def run_managed_server(name, major_version=DEFAULT_VERSION, standby_count=0, is_synchronous=False):
    """Yields the instances, the primary first. Their `endpoint` leads to the primary."""
    with contextlib.ExitStack() as cleanup:
        primary, *standbys = cleanup.enter_context(
            run_external_server(standby_count, major_version)
        )
        configure_restricted_role(primary)
        for standby in standbys:
            (standby.pgdata / "pg_hba.conf").write_text(_HBA_RULES)
            standby.reload()
        for external in [*standbys, primary] * is_synchronous:
            external.change_setting("synchronous_standby_names", "*")
        endpoint = cleanup.enter_context(contextlib.closing(Endpoint(primary.port)))
        instances = []
        for index, external in enumerate([primary, *standbys]):
            instances.append(ManagedInstance(external, name, index, instances))
            instances[-1].endpoint = endpoint
            cleanup.callback(instances[-1].resume)
        yield instances


@contextlib.contextmanager
def run_managed_cluster(
    create_cluster, versions, standby_count=0, servers=(), is_synchronous=False, **fleet_overrides
):
    """Yields a cluster with the launched `servers`, and a managed one for each of `versions`.

    `versions` has the major version for each server's name.
    """
    fleet_overrides = {"app_server_count": 0, "servers": list(servers), **fleet_overrides}
    with contextlib.ExitStack() as cleanup:
        cluster = create_postgres_cluster(create_cluster, **fleet_overrides)
        if not servers:  # `connect_to_server` reads it.
            store_password(cluster.state_directory, "postgres", "unused")
        for name, major_version in versions.items():
            peers = cleanup.enter_context(
                run_managed_server(name, major_version, standby_count, is_synchronous)
            )
            cluster.adopted_instances |= {peer.name: peer for peer in peers}
            options = [f"--connection-string={format_agent_url(peers[0].endpoint.address)}"]
            options += [f"--byte-budget={100 << 30}"]
            options += ["--durability=asynchronous"] * (standby_count > 0 and not is_synchronous)
            cluster.run_json("server", "add", name, *options)
        yield cluster
