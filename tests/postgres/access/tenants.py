"""A tenant whose roles a test controls."""

import contextlib
import re
import subprocess
import uuid

import psycopg

from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
)
from tests.postgres.support.standby_agent import stop_standby_agent

SOURCE, TARGET = "db-0", "db-1"
LOGIN = "LOGIN PASSWORD 'first'"


def store_password(cluster, role, password):
    argv = [DEFAULT_EXECUTABLE, "role", "password", role]
    subprocess.run(argv, input=f"{password}\n", text=True, env=cluster.environment, check=True)


def store_password_on_agents(cluster, role, password):
    """Agents reload the credentials periodically. A later role's creation shows that they have."""
    marker = f"m{uuid.uuid4().hex[:12]}"
    store_password(cluster, role, password)
    for server in (SOURCE, TARGET):
        store_password(cluster, name := f"{marker}-{server}", password)
        argv = ["tenant", "create", name, f"--server={server}", f"--owner={name}"]
        wait_until(lambda argv=argv: not cluster.run_command(*argv).returncode, f"{name} exists")


def can_log_in(tenant, server, role, password="first", database=None):
    role, database = role.format(tenant.name), database or tenant.name
    try:
        connect_to_server(tenant.cluster, server, database, role, password=password).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error) or "not permitted" in str(error)
        return False
    return True


def can_read(cluster, server, database, role, password="first", table="note"):
    """The application name keeps a move from carrying `role` because of this session."""
    parameters = {"password": password, "application_name": f"{APPLICATION_NAME}-probe"}
    try:
        with connect_to_server(cluster, server, database, role, **parameters) as connection:
            connection.execute(f"TABLE {table}")
    except psycopg.errors.InsufficientPrivilege:
        return False
    except psycopg.OperationalError as error:
        assert re.search("authentication failed|not permitted|permission denied", str(error))
        return False
    return True


def wait_for_disabled_owner(tenant, server):
    wait_until(lambda: "" not in tenant.list_login_roles(server), f"{server} disables the owner")


class AdoptedTenant:
    """A database whose owner has the same name. `{0}` in a statement is that name.

    PUBLIC can read its table `note`. With `accepts_public`, that refuses no move, although the
    servers have other tests' logins.
    """

    def __init__(self, cluster, server=SOURCE, owner=None, creator="NONE", accepts_public=True):
        self.cluster = cluster
        self.name = f"t{uuid.uuid4().hex[:12]}"
        self.owner = owner or self.name
        if owner is None:
            self.execute(server, f"SET ROLE {creator}; CREATE ROLE {{0}} {LOGIN}")
        self.execute(server, f"CREATE DATABASE {{0}} OWNER {self.owner}")
        with connect_to_server(cluster, server, self.name) as connection:
            connection.execute(f"SET ROLE {self.owner}; CREATE TABLE note AS SELECT 1 AS id")
            connection.execute("GRANT SELECT ON note TO PUBLIC")
        cluster.run_json("tenant", "adopt", self.name, f"--server={server}")
        if accepts_public:
            cluster.run_json("tenant", "roles", self.name, "--exclude=public")

    def execute(self, server, *statements):
        with connect_to_server(self.cluster, server) as connection:
            for statement in statements:
                cursor = connection.execute(statement.format(self.name))
            return cursor.description and cursor.fetchall()

    def connect(self, role=None, password="first"):
        user = (role or self.owner).format(self.name)
        return connect_to_tenant(self.cluster, self.name, user=user, password=password)

    def assert_can_read(self, role=None, password="first"):
        with self.connect(role, password) as connection:
            assert fetch_value(connection, "TABLE note") == 1

    def move(self, server=TARGET):
        self.cluster.run_json("move", self.name, f"--to={server}")

    @contextlib.contextmanager
    def pause_move_at(self, failpoint):
        arguments = ("move", self.name, f"--to={TARGET}")
        with stop_standby_agent(self.cluster, SOURCE):
            with self.cluster.pause_operation_at(failpoint, *arguments) as move:
                yield
            self.cluster.wait_for_operation(move.id)

    def get_move_error(self):
        return self.cluster.list_moves(tenant=self.name)[-1]["error"]

    def assert_move_is_refused(self, expected_text, server=TARGET):
        assert self.cluster.run_command("move", self.name, f"--to={server}").returncode == 1
        assert expected_text.format(self.name) in self.get_move_error()

    def assert_refusal_is_announced(self, expected_text, server=TARGET):
        plan = self.cluster.run_json("move", self.name, f"--to={server}", "--dry-run")
        assert expected_text.format(self.name) in str(plan["blocked_reason"])
        self.assert_move_is_refused(expected_text, server)

    def is_member(self, server, role, group):
        return self.execute(server, f"SELECT pg_has_role('{role}', '{group}', 'MEMBER')")[0][0]

    def list_login_roles(self, server):
        query = "SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname ~ '^{0}' ORDER BY 1"
        return [name.removeprefix(self.name) for (name,) in self.execute(server, query)]
