"""A tenant that moves, and a reference database that gets the same statements and never moves."""

import contextlib
import re
import subprocess
import tempfile
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.schema.unsupported import ACCEPTANCE_SETTING
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.verification.polling import wait_until
from tests.postgres.objects.comparison import describe_database, format_difference
from tests.postgres.support.connections import create_slow_request_client

SOURCE, TARGET, REFERENCE = "source", "target", "reference"
WRITE_INTERVAL_SECONDS = 0.01
SECTION_NAMES = (
    "last version",  # the newest major version on which the setup is valid
    "database options",  # of CREATE DATABASE
    "server setup",  # a script for the superuser, before the database exists
    "target setup",  # the same on the target, for roles with server-wide rights
    "setup",  # a script for the owner
    "superuser setup",  # a script that follows the owner's
    "accepted differences",  # one name per line
    "during move",  # one transaction per line, repeated before, during and after the move
    "check",  # one statement per line, whose rows or error code must equal the reference's
    "must be refused",  # a pattern for the object's name in the reason
    "may be refused",
)


def parse_case(text):
    _, *parts = re.split(rf"^-- ({'|'.join(SECTION_NAMES)})\n", text, flags=re.MULTILINE)
    sections = dict(zip(parts[::2], map(str.strip, parts[1::2]), strict=True))
    return dict.fromkeys(SECTION_NAMES, "") | sections


def skip_if_unsupported(case, versions):
    if case["last version"] and versions[SOURCE] > int(case["last version"]):
        pytest.skip(f"the setup is invalid after PostgreSQL {case['last version']}")


def open_connection(conninfo):
    return psycopg.connect(
        conninfo, autocommit=True, prepare_threshold=None, client_encoding="UTF8"
    )


def execute_statements(servers, names, *statements):
    for name in names:
        with open_connection(servers.get_conninfo(name)) as connection:
            for statement in statements:
                connection.execute(statement)


@contextlib.contextmanager
def override_setting(servers, server, name, value):
    def is_applied():
        with open_connection(servers.get_conninfo(server)) as connection:
            return connection.execute(f"SHOW {name}").fetchone() == (value,)

    reload = "SELECT pg_reload_conf()"
    execute_statements(servers, [server], f"ALTER SYSTEM SET {name} = '{value}'", reload)
    try:
        wait_until(is_applied, f"{server} has {name}={value}")
        yield
    finally:
        execute_statements(servers, [server], f"ALTER SYSTEM RESET {name}", reload)
        wait_until(lambda: not is_applied(), f"{server} has reset {name}")


@contextlib.contextmanager
def install_extension(servers, name, script):
    """Only Debian's build has the setting `extension_destdir`."""
    with open_connection(servers.get_conninfo(SOURCE)) as connection:
        ((share,),) = connection.execute("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'")
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        directory = Path(root + share, "extension")
        directory.mkdir(parents=True)
        (directory / f"{name}.control").write_text("default_version = '1'")
        (directory / f"{name}--1.sql").write_text(script)
        subprocess.run(["chmod", "--recursive", "a+rX", root], check=True)
        for server in (SOURCE, TARGET, REFERENCE):
            stack.enter_context(override_setting(servers, server, "extension_destdir", root))
        yield


class DatabasePair:
    """In a script, `:tenant` is a unique prefix for role names and `:database` the database."""

    def __init__(self, servers, case):
        self._servers = servers
        self._cluster = servers.cluster
        self._case = case
        (self.tenant,) = self._cluster.create_tenants(SOURCE, file_count=0)
        self.role_prefix = self.tenant.replace("-", "_")
        self._reference = self._create_database(REFERENCE, f"{self.tenant}_reference")
        self._create_database(SOURCE, self.tenant)
        self._accept_public_access()
        self._run_scripts(servers.get_conninfo(TARGET), case["target setup"])
        self._pooled = servers.wait_for_pooled_conninfo(self.tenant)
        self.write_to_both(case["during move"])
        for name in case["accepted differences"].splitlines():
            self.accept_difference(name)

    def _accept_public_access(self):
        """Other tests' logins could use a case's grants to PUBLIC, which would refuse its move."""
        statement = (
            "INSERT INTO tenantshift.logins SELECT oid, 'public', false FROM pg_database "
            f"WHERE datname = {quote_literal(self.tenant)}"
        )
        execute_statements(self._servers, [SOURCE], statement)

    def accept_difference(self, name):
        """The reference gets the same setting, so that the databases stay comparable."""
        view = self._cluster.run_json("tenant", "accept-difference", self.tenant, name)
        value = quote_literal(msgspec.json.encode(view["accepted"]).decode())
        statement = f"ALTER DATABASE :database SET {ACCEPTANCE_SETTING} = {value}"
        conninfo = self._servers.get_conninfo(REFERENCE, f"{self.tenant}_reference")
        self._run_scripts(conninfo, statement)

    def fetch_rows(self, query):
        with open_connection(self._pooled) as connection:
            return connection.execute(query).fetchall()

    def _create_database(self, server, name):
        case, get_conninfo = self._case, self._servers.get_conninfo
        self._run_scripts(
            get_conninfo(server),
            case["server setup"],
            f'DROP DATABASE IF EXISTS "{name}" WITH (FORCE)',
            f'CREATE DATABASE "{name}" TEMPLATE template0 OWNER tenant_owner '
            + case["database options"],
        )
        owner_conninfo = make_conninfo(get_conninfo(server, name), **self._servers.owner_login)
        self._run_scripts(owner_conninfo, case["setup"])
        self._run_scripts(get_conninfo(server, name), case["superuser setup"])
        return owner_conninfo

    def _execute_script(self, connection, script):
        if ":database" in script:
            ((database,),) = connection.execute("SELECT quote_ident(current_database())")
            script = script.replace(":database", database)
        return connection.execute(script.replace(":tenant", self.role_prefix))

    def _run_scripts(self, conninfo, *scripts):
        with open_connection(conninfo) as connection:
            for script in filter(None, scripts):
                self._execute_script(connection, script)

    def write_to_tenant(self, lines):
        self._run_scripts(self._pooled, *lines.splitlines())

    def write_to_reference(self, lines, repeat_count=1):
        self._run_scripts(self._reference, *lines.splitlines() * repeat_count)

    def write_to_both(self, lines):
        self.write_to_tenant(lines)
        self.write_to_reference(lines)

    def _write_line(self, connection, line):
        """Returns the connection for the next line."""
        self._execute_script(connection, line)
        return connection

    @contextlib.contextmanager
    def write_continuously(self):
        """The client has one connection to the gateway, and any error is raised."""
        lines, is_stopped = self._case["during move"], threading.Event()

        def repeat_writes():
            repeat_count, connection = 0, open_connection(self._pooled)
            try:
                while not repeat_count or not is_stopped.wait(WRITE_INTERVAL_SECONDS):
                    for line in lines.splitlines():
                        connection = self._write_line(connection, line)
                    repeat_count += 1
            finally:
                connection.close()
            return repeat_count

        with ThreadPoolExecutor(1) as executor:
            writer = executor.submit(repeat_writes)
            try:
                yield
            finally:
                is_stopped.set()
        self.write_to_reference(lines, writer.result())

    def start_move(self, strategy, target=TARGET):
        operation_id = uuid.uuid4().hex
        spec = {"kind": "move", "tenant": self.tenant, "target": target, "strategy": strategy}
        admin = create_slow_request_client(self._cluster)
        admin.send_request("PUT", f"/v1/operations/{operation_id}", spec)
        return operation_id

    def get_blocked_reason(self, target=TARGET):
        spec = {"kind": "move", "tenant": self.tenant, "target": target}
        plan = create_slow_request_client(self._cluster).send_request("POST", "/v1/preview", spec)
        return plan.get("blocked_reason")

    def finish_move(self, operation_id):
        self._cluster.wait_for_operation(operation_id)
        return self._cluster.list_moves(tenant=self.tenant)[-1]

    @contextlib.contextmanager
    def pause_before_freeze(self, strategy):
        """Starts a move, and yields its operation's ID. Only the last round follows the block."""
        failpoint = self._cluster.arm_failpoint("server.before_freeze", "stop")
        operation_id = self.start_move(strategy)
        with failpoint.keep_paused():
            yield operation_id

    def _describe_database(self, server, name, owner_conninfo):
        lines = describe_database(self._servers.get_conninfo(server, name), f"{self.role_prefix}_")
        with open_connection(owner_conninfo) as connection:
            for query in self._case["check"].splitlines():
                try:
                    cursor = self._execute_script(connection, query)
                    while cursor.nextset():  # The last statement of the line has the result.
                        pass
                    lines.append(f"{query} {cursor.description and cursor.fetchall()}")
                except psycopg.IntegrityError as error:
                    lines.append(f"{query} {error.sqlstate}")
        return lines

    def find_difference(self):
        tenant = self._cluster.get_tenants()[self.tenant]
        return format_difference(
            self._describe_database(REFERENCE, f"{self.tenant}_reference", self._reference),
            self._describe_database(tenant["server"], self.tenant, self._pooled),
        )

    def assert_equal(self):
        difference = self.find_difference()
        assert not difference, difference

    def assert_equal_on_source_version(self, versions):
        """Only equal versions are comparable, so this reverses an upgrade."""
        if versions[SOURCE] != versions[TARGET]:
            self.assert_move_succeeds("dump", SOURCE)
        self.assert_equal()

    def assert_move_succeeds(self, strategy, target=TARGET):
        move = self.finish_move(self.start_move(strategy, target))
        assert move["phase"] == "succeeded", move["error"]

    def assert_move_is_refused(self, strategy, object_name, target=TARGET):
        move = self.finish_move(self.start_move(strategy, target))
        assert move["phase"] == "rolled_back"
        assert object_name in move["error"], move["error"]
