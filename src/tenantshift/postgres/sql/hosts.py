"""Finds the primaries among the hosts of a connection string."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_attempts_async, conninfo_to_dict

from tenantshift.concurrency.tasks import discard_future
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.postgres.sql.capabilities import (
    SUPERUSER_CAPABILITIES,
    ServerCapabilities,
    detect_capabilities,
)
from tenantshift.postgres.sql.session import SessionLostError, SqlSession
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import PostgresHosts
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS

MIN_MAJOR_VERSION = 15
SEARCH_TIMEOUT_SECONDS = 15.0
OTHER_HOSTS_TIMEOUT_SECONDS = 0.5
"""How long the other hosts have to answer, once one primary has."""
OTHER_HOST_CONNECT_TIMEOUT_SECONDS = 2
STANDBY_TIMEOUT_SECONDS = 8.0
RETRY_INTERVAL_SECONDS = 0.25

_DEFAULT_PARAMETERS = {**NETWORK_TIMEOUTS, "tcp_user_timeout": "10000", "dbname": "postgres"}
# pg_control_checkpoint() shows a new timeline only after the next checkpoint.
_HISTORY_QUERY = """
SELECT system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8) FROM pg_control_system()
"""


class PrimaryHost(NamedTuple):
    session: SqlSession
    parameters: dict[str, Any]  # for this host only
    system_identifier: int
    timeline: int  # rises with each promotion
    other_hosts: dict[str, dict[str, Any]]  # the parameters of the other listed hosts, by address
    capabilities: ServerCapabilities = SUPERUSER_CAPABILITIES

    def __str__(self) -> str:
        return format_address(self.parameters)


def format_address(parameters: Mapping[str, Any]) -> str:
    host = parameters.get("host") or parameters.get("hostaddr")
    return f"{host}:{parameters.get('port') or 5432}"


@contextlib.contextmanager
def close_after_timeout(session: SqlSession, timeout_seconds: float) -> Iterator[None]:
    """Cancelling a query would wait for the server that does not answer."""
    timer = asyncio.get_running_loop().call_later(timeout_seconds, session.close)
    try:
        yield
    finally:
        timer.cancel()


@contextlib.asynccontextmanager
async def connect_with_timeout(
    parameters: Mapping[str, Any], timeout_seconds: float
) -> AsyncIterator[SqlSession]:
    """Yield a session on a host that may be down. It ends after `timeout_seconds`."""
    timeout = {"connect_timeout": OTHER_HOST_CONNECT_TIMEOUT_SECONDS}
    session = await SqlSession.connect({**parameters, **timeout})
    with contextlib.closing(session), close_after_timeout(session, timeout_seconds):
        yield session


def connect_to_standby(
    parameters: Mapping[str, Any],
) -> contextlib.AbstractAsyncContextManager[SqlSession]:
    """Like `connect_with_timeout`, but raise `SessionLostError` if the host is a primary."""
    parameters = {**parameters, "target_session_attrs": "standby"}
    return connect_with_timeout(parameters, STANDBY_TIMEOUT_SECONDS)


@functools.cache
def parse_hosts(connection_string: str) -> PostgresHosts:
    """Return the explicit hosts, without resolving their names. One port applies to all."""
    parameters = conninfo_to_dict(connection_string)
    hosts = str(parameters.get("hostaddr") or parameters.get("host") or "").split(",")
    ports = [port.strip() or "5432" for port in str(parameters.get("port") or "").split(",")]
    pairs = zip(hosts, itertools.cycle(ports))
    return tuple((host, int(port)) for host, port in pairs if host and port.isdecimal())


def build_connection_parameters(connection_string: str, password: str | None) -> dict[str, Any]:
    return {
        **_DEFAULT_PARAMETERS,
        **conninfo_to_dict(connection_string, password=password),
        "target_session_attrs": "primary",
        "client_encoding": "UTF8",
    }


@contextlib.asynccontextmanager
async def connect_to_primaries(
    parameters: Mapping[str, Any], is_silent: Callable[[str], bool] = lambda _: False
) -> AsyncIterator[list[PrimaryHost]]:
    """Yield one primary for each timeline, the latest first.

    libpq alone would wait for each unreachable host in turn, and accept a superseded primary.
    Once a primary has answered, no address is awaited for which `is_silent` is true.
    """
    try:
        attempts = await conninfo_attempts_async(parameters)
    except psycopg.Error as error:
        raise SessionLostError(f"cannot connect to PostgreSQL: {error}") from None
    with contextlib.ExitStack() as cleanup:
        first, *others = await _collect_primaries(attempts, is_silent, cleanup)
        for other in others:
            if other.system_identifier != first.system_identifier:
                raise RefusedError(f"{first} and {other} are different servers: list only one")
        by_timeline = {host.timeline: host for host in (*others, first)}
        yield [by_timeline[timeline] for timeline in sorted(by_timeline, reverse=True)]


async def _collect_primaries(
    attempts: list[dict[str, Any]], is_silent: Callable[[str], bool], cleanup: contextlib.ExitStack
) -> list[PrimaryHost]:
    """While a host does not answer, try the others again: one of them may be promoted."""
    hosts: list[PrimaryHost] = []
    failures: dict[int, str] = {}  # by the index of the attempt
    progress = Wakeup()

    async def search_host(index: int) -> None:
        while True:
            try:
                return hosts.append(await _connect_to_host(attempts[index], attempts, cleanup))
            except SessionLostError as error:
                failures[index] = str(error)
            finally:
                progress.notify()
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    tasks = [asyncio.create_task(search_host(index)) for index in range(len(attempts))]
    for task in tasks:
        cleanup.callback(discard_future, task)
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + SEARCH_TIMEOUT_SECONDS
    try:
        while get_time() < deadline and not all(
            task.done()
            or index in failures
            or (hosts and is_silent(format_address(attempts[index])))
            for index, task in enumerate(tasks)
        ):
            await progress.wait(deadline - get_time())
            for task in filter(asyncio.Task.done, tasks):
                task.result()
            if hosts:
                deadline = min(deadline, get_time() + OTHER_HOSTS_TIMEOUT_SECONDS)
    finally:
        for index in failures:
            tasks[index].cancel()
    if not hosts:
        raise SessionLostError("; ".join(sorted(failures.values())) or "PostgreSQL does not answer")
    return list(hosts)


async def _connect_to_host(
    attempt: dict[str, Any], attempts: list[dict[str, Any]], cleanup: contextlib.ExitStack
) -> PrimaryHost:
    session = await SqlSession.connect(attempt)
    cleanup.callback(session.close)
    _check_server_support(session)
    parameters = attempt | {"host": session.info.host, "port": session.info.port}
    system_identifier, timeline = await read_history(session)
    other_hosts = {format_address(item): item for item in attempts}
    del other_hosts[format_address(attempt)]
    capabilities = await detect_capabilities(session, 1 + len(other_hosts))
    return PrimaryHost(session, parameters, system_identifier, timeline, other_hosts, capabilities)


async def read_history(primary: SqlSession) -> tuple[int, int]:
    """Return the system identifier and the timeline."""
    ((system_identifier, timeline),) = await primary.fetch_rows(_HISTORY_QUERY)
    return system_identifier, int(timeline, 16)


def _check_server_support(session: SqlSession) -> None:
    if session.major_version < MIN_MAJOR_VERSION:
        raise RefusedError(
            f"PostgreSQL {session.major_version} is not supported: use {MIN_MAJOR_VERSION} or newer"
        )


def describe_superseded_primary(primaries: list[PrimaryHost]) -> str | None:
    if len(primaries) == 1:
        return None
    return f"{primaries[1]} still runs as a primary, although {primaries[0]} has superseded it"
