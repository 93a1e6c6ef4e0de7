"""Runs the gateway's data plane in a thread, with a control plane that the test drives."""

import asyncio
import contextlib
import dataclasses
import inspect
import itertools
import math
import os
import socket
import threading

import psycopg
import uvloop
from msgspec.structs import replace

from tenantshift.gateway.data.messages import build_message, unpack_header
from tenantshift.gateway.data.proxy import Proxy
from tenantshift.gateway.interface import (
    Admission,
    ConnectionQuota,
    DataPlaneSettings,
    TenantTarget,
    TlsContexts,
    get_boot_time,
)
from tenantshift.protocol.errors import TenantNotFoundError
from tenantshift.protocol.gateways import PoolMode
from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import run_external_server

PASSWORD = "secret"
TIMEOUT_SECONDS = 120
HBA_RULES = """
host all postgres all trust
host all +cleartext_users all password
host all all all md5
"""
_NAMES = (f"tenant_{index}" for index in itertools.count())


@contextlib.contextmanager
def run_password_server():
    """Yields an instance that requires the password of every role but `postgres`."""
    with run_external_server(standby_count=0) as (instance,):
        with instance.connect() as connection:
            connection.execute("CREATE ROLE cleartext_users")
            connection.execute("ALTER SYSTEM SET fsync = off")
            connection.execute("ALTER SYSTEM SET max_prepared_transactions = 8")
        (instance.pgdata / "pg_hba.conf").write_text(HBA_RULES)
        instance.crash()
        instance.start()
        yield instance


class MockLease:
    expiry = math.inf

    @property
    def start_deadline(self):
        return self.expiry

    async def wait_until_valid(self):
        while self.expiry < get_boot_time():
            await asyncio.sleep(0.005)


class MockControlPlane:
    def __init__(self, instance):
        self.instance = instance
        self.targets = {}
        self.admission_changes = {}  # fields of `Admission`
        self.confirmations = []  # the value of `is_signalled` of each request
        self.confirmation_outcomes = {False: True, True: True}  # None waits; an exception is raised
        self.has_quorum = True

    async def resolve_target(self, tenant):
        if tenant not in self.targets:
            raise TenantNotFoundError(tenant)
        return self.targets[tenant]

    def report_stale(self, target):
        pass

    async def fetch_admission(self, target, role, client_address, uses_tls):
        def read_role():
            with self.instance.connect() as connection:
                query = "SELECT oid, rolpassword FROM pg_authid WHERE rolname = %s"
                return connection.execute(query, [role]).fetchone() or ()

        admission = Admission(*await asyncio.to_thread(read_role))
        return dataclasses.replace(admission, **self.admission_changes)

    async def confirm_cancellation(self, target, backend_pid, is_signalled):
        self.confirmations.append(is_signalled)
        while (outcome := self.confirmation_outcomes[is_signalled]) is None:
            await asyncio.sleep(0.005)
        if isinstance(outcome, Exception):
            raise outcome

    async def wait_for_quorum(self, target):
        while not self.has_quorum:
            await asyncio.sleep(0.005)


class WireClient:
    """Exchanges single protocol messages."""

    def __init__(self, connection):
        self.socket = connection
        connection.settimeout(TIMEOUT_SECONDS)
        self._input = connection.makefile("rb")

    def send_messages(self, *messages):
        self.socket.sendall(b"".join(messages))

    def read_message(self):
        """Returns the type and the body, or None at the end of the connection."""
        with contextlib.suppress(ConnectionResetError):
            if header := self._input.read(5):
                kind, length = unpack_header(header)
                return chr(kind), self._input.read(length - 4)
        return None

    def read_until(self, last_kind="Z"):
        """Returns the types of the messages up to `last_kind`, with the SQLSTATE of each error."""
        kinds = ""
        while message := self.read_message():
            kind, body = message
            kinds += f"E({body.partition(b'%cC' % 0)[2][:5].decode()})" if kind == "E" else kind
            if kind == last_kind:
                break
        return kinds

    def close(self):
        self._input.close()
        self.socket.close()


def build_request(kind, *fields):
    """Each text among `fields` gets a null byte."""
    body = b"".join(item.encode() + b"\0" if isinstance(item, str) else item for item in fields)
    return build_message(ord(kind), body)


def build_parse(query, name=""):
    return build_request("P", name, query, bytes(2))


def build_execution(name=""):
    return build_request("B", "", name, bytes(6)) + build_request("E", "", bytes(4))


def build_statement(query):
    return build_parse(query) + build_execution()


SYNC, FLUSH = build_request("S"), build_request("H")


class RunningProxy:
    def __init__(self, instance, cleanup, tls=None, **settings):
        self.instance, self._cleanup = instance, cleanup
        settings.setdefault("session_pool_size", settings.get("pool_size", 25))
        self.control = MockControlPlane(instance)
        self.lease = MockLease()
        self.quota = ConnectionQuota(count=1000, expiry=math.inf)
        self.loop_errors = []
        self._loop = uvloop.new_event_loop()
        self._loop.set_exception_handler(lambda _, context: self.loop_errors.append(context))
        thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        thread.start()
        cleanup.callback(self._stop_thread, thread)
        self.proxy = Proxy(self.control, DataPlaneSettings(**settings), tls or TlsContexts())
        self.port = self.call("start_listening", "127.0.0.1", 0)

    def _stop_thread(self, thread):
        self.call("stop_serving", 0)
        self._loop.call_soon_threadsafe(self._loop.stop)
        thread.join()
        self._loop.close()
        assert not self.loop_errors

    def start_call(self, method_name, *arguments):
        async def call_method():
            result = getattr(self.proxy, method_name)(*arguments)
            return await result if inspect.isawaitable(result) else result

        return asyncio.run_coroutine_threadsafe(call_method(), self._loop)

    def call(self, method_name, *arguments):
        return self.start_call(method_name, *arguments).result(TIMEOUT_SECONDS)

    def wait_for_statistic(self, name, expected):
        wait_until(
            lambda: getattr(self.call("get_statistics"), name) == expected, f"{name} is {expected}"
        )

    def execute_on_server(self, *statements, database="postgres"):
        with self.instance.connect(database) as connection:
            for statement in statements:
                connection.execute(statement)

    def fetch_from_server(self, query, database="postgres"):
        with self.instance.connect(database) as connection:
            return fetch_value(connection, query)

    def wait_for_event(self, tenant, event, expected_count=1):
        condition = f"usename = '{tenant}' AND wait_event = '{event}'"
        query = f"SELECT count(*) FROM pg_stat_activity WHERE {condition}"
        wait_until(lambda: self.fetch_from_server(query) == expected_count, query)

    def create_tenant(self, pool_mode="transaction"):
        """Returns the name of the tenant, its database and its owner. It has the table `note`."""
        name = next(_NAMES)
        self.execute_on_server(
            f"CREATE ROLE {name} LOGIN PASSWORD '{PASSWORD}'",
            f"CREATE DATABASE {name} OWNER {name}",
        )
        self.execute_on_server(f"SET ROLE {name}", "CREATE TABLE note (id int)", database=name)
        location = DatabaseLocation("127.0.0.1", self.instance.port, name, epoch=1, generation=1)
        self.control.targets[name] = TenantTarget(
            name, "db-0", location, PoolMode(pool_mode), self.lease, self.quota
        )
        return name

    def change_location(self, tenant, **changes):
        target = self.control.targets[tenant]
        target = dataclasses.replace(target, location=replace(target.location, **changes))
        self.control.targets[tenant] = target
        self.call("set_target", target)

    def transfer_sessions(self, tenant):
        """Runs a cutover that ends every backend, and keeps the database and its OIDs."""
        assert self.call("pause_tenant", tenant, TIMEOUT_SECONDS)
        self.finish_cutover(tenant)

    def finish_cutover(self, tenant):
        self.execute_on_server(
            f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{tenant}'"
        )
        query = f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{tenant}'"
        wait_until(lambda: self.fetch_from_server(query) == 0, query)
        is_numeric = self.control.targets[tenant].location.host == "127.0.0.1"
        self.change_location(tenant, host="localhost" if is_numeric else "127.0.0.1")
        self.call("resume_tenant", tenant)

    def change_quota(self, **changes):
        def apply_changes():
            vars(self.quota).update(changes)
            self.quota.user.serve_waiters()

        self._loop.call_soon_threadsafe(apply_changes)

    def connect(self, tenant, **parameters):
        defaults = {"user": tenant, "password": PASSWORD, "autocommit": True, "dbname": tenant}
        connection = psycopg.connect(
            host="127.0.0.1", **{"port": self.port} | defaults | parameters
        )
        self._cleanup.callback(connection.close)
        return connection

    def connect_wire_client(self, tenant=None, **parameters):
        """Without `tenant`, the client has sent nothing yet."""
        if tenant is None:
            client = WireClient(socket.create_connection(("127.0.0.1", self.port)))
        else:
            connection = self.connect(tenant, **parameters)
            client = WireClient(socket.socket(fileno=os.dup(connection.fileno())))
            with open(os.devnull) as placeholder:  # libpq's Terminate must not reach the socket.
                os.dup2(placeholder.fileno(), connection.fileno())
            connection.close()
        self._cleanup.callback(client.close)
        return client
