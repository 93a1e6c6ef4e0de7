"""Finds the primaries among the hosts of a connection string."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator, Mapping
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_attempts_async, conninfo_to_dict

from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.session import SessionLostError, SqlSession
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS

MIN_MAJOR_VERSION = 15
SEARCH_TIMEOUT_SECONDS = 15.0
OTHER_HOSTS_TIMEOUT_SECONDS = 0.5
"""How long the other hosts have to answer, once one primary has."""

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

    def __str__(self) -> str:
        return _format_address(self.parameters)


def _format_address(parameters: Mapping[str, Any]) -> str:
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


def build_connection_parameters(connection_string: str, password: str | None) -> dict[str, Any]:
    return {
        **_DEFAULT_PARAMETERS,
        **conninfo_to_dict(connection_string, password=password),
        "target_session_attrs": "primary",
        "client_encoding": "UTF8",
    }


@contextlib.asynccontextmanager
async def connect_to_primaries(parameters: Mapping[str, Any]) -> AsyncIterator[list[PrimaryHost]]:
    """Yield one primary for each timeline, the latest first.

    libpq alone would wait for each unreachable host in turn, and accept a superseded primary.
    """
    try:
        attempts = await conninfo_attempts_async(parameters)
    except psycopg.Error as error:
        raise SessionLostError(f"cannot connect to PostgreSQL: {error}") from None
    with contextlib.ExitStack() as cleanup:
        tasks = [
            asyncio.create_task(_connect_to_host(item, attempts, cleanup)) for item in attempts
        ]
        for task in tasks:
            cleanup.callback(discard_future, task)
        first, *others = await _collect_primaries(tasks)
        for other in others:
            if other.system_identifier != first.system_identifier:
                raise RefusedError(f"{first} and {other} are different servers: list only one")
        by_timeline = {host.timeline: host for host in (*others, first)}
        yield [by_timeline[timeline] for timeline in sorted(by_timeline, reverse=True)]


async def _collect_primaries(tasks: list[asyncio.Task[PrimaryHost]]) -> list[PrimaryHost]:
    hosts: list[PrimaryHost] = []
    failures, pending = [], set(tasks)
    while pending:
        done, pending = await asyncio.wait(
            pending,
            timeout=OTHER_HOSTS_TIMEOUT_SECONDS if hosts else SEARCH_TIMEOUT_SECONDS,
            return_when=asyncio.FIRST_COMPLETED,
        )
        if not done:
            break
        for task in done:
            try:
                hosts.append(task.result())
            except SessionLostError as error:
                failures.append(str(error))
    if not hosts:
        raise SessionLostError("; ".join(sorted(failures)) or "PostgreSQL does not answer")
    return hosts


async def _connect_to_host(
    attempt: dict[str, Any], attempts: list[dict[str, Any]], cleanup: contextlib.ExitStack
) -> PrimaryHost:
    session = await SqlSession.connect(attempt)
    cleanup.callback(session.close)
    _check_server_support(session)
    parameters = attempt | {"host": session.info.host, "port": session.info.port}
    ((system_identifier, timeline),) = await session.fetch_rows(_HISTORY_QUERY)
    other_hosts = {_format_address(item): item for item in attempts}
    del other_hosts[_format_address(attempt)]
    return PrimaryHost(session, parameters, system_identifier, int(timeline, 16), other_hosts)


def _check_server_support(session: SqlSession) -> None:
    if session.major_version < MIN_MAJOR_VERSION:
        raise RefusedError(
            f"PostgreSQL {session.major_version} is not supported: use {MIN_MAJOR_VERSION} or newer"
        )
    if session.info.parameter_status("is_superuser") != "on":
        role = session.info.user
        raise RefusedError(f'the agent needs a superuser: ALTER ROLE "{role}" SUPERUSER')


def describe_superseded_primary(primaries: list[PrimaryHost]) -> str | None:
    if len(primaries) == 1:
        return None
    return f"{primaries[1]} still runs as a primary, although {primaries[0]} has superseded it"
