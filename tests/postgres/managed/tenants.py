"""Databases that exist on a managed server before tenantshift does."""

import secrets
import subprocess

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tests.postgres.support.connections import connect_to_server
from tests.postgres.support.managed_servers import grant_role_administration

PASSWORD = "tenant's secret"


def create_database(cluster, server="db-0", is_administered=True):
    """Returns the name of a new database with one table, and of its owner."""
    name = f"shop{secrets.token_hex(3)}"
    with connect_to_server(cluster, server) as connection:
        connection.execute(f"CREATE ROLE {name} LOGIN PASSWORD $${PASSWORD}$$")
        connection.execute(f"CREATE DATABASE {name} OWNER {name}")
        connection.execute(f"REVOKE ALL ON DATABASE {name} FROM PUBLIC")
        if is_administered:
            grant_role_administration(connection, name)
    with connect_to_server(cluster, server, name, user=name, password=PASSWORD) as connection:
        connection.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO note VALUES (1, 'first')")
    return name


def supply_password(cluster, role, server="db-0", password=PASSWORD):
    argv = [DEFAULT_EXECUTABLE, "role", "password", role, f"--server={server}"]
    options = {"env": cluster.environment, "cwd": cluster.directory, "capture_output": True}
    return subprocess.run(argv, input=f"{password}\n", text=True, **options)


def adopt_tenant(cluster, server="db-0"):
    """Returns a new tenant whose owner's verifier is stored."""
    name = create_database(cluster, server)
    cluster.run_json("tenant", "adopt", f"--server={server}", name)
    assert supply_password(cluster, name, server).returncode == 0
    return name
