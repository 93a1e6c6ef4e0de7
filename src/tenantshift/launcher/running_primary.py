"""Asks a PostgreSQL server itself whether it runs. An orchestrator cannot log in."""

import asyncio
from typing import Any

from psycopg import pq
from psycopg.conninfo import make_conninfo

from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.postgres import build_postgres_server
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.sql.hosts import (
    SEARCH_TIMEOUT_SECONDS,
    build_connection_parameters,
    close_after_timeout,
    connect_to_primaries,
)
from tenantshift.postgres.state.ledger_store import read_identity
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.protocol.admin import ServerView
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.types import DriverName
from tenantshift.runtime.credentials import read_credentials


def refuse_running_server(state: StateDirectory, server: ServerView) -> bool:
    """Return True if the primary lacks this incarnation's ledger, and False if none answers."""
    deployment = read_deployment(state)
    config = next((item for item in deployment.fleet.servers if item.name == server.name), None)
    if config is None or config.driver is not DriverName.POSTGRES:
        return False
    settings = build_postgres_server(Layout(deployment, state), config)[0].settings
    assert isinstance(settings, AgentSettings)
    password = read_credentials(state.credentials_file).passwords.get(settings.get_password_key())
    parameters = build_connection_parameters(settings.connection_string, password)
    try:
        address = asyncio.run(_find_ledger(parameters, server))
    except TenantshiftError as error:
        status = pq.PGconn.ping(make_conninfo(**parameters).encode())  # It needs no login.
        if status != pq.Ping.OK:
            return False
        finding = f"still runs, and cannot be checked ({error})"
    else:
        if address is None:
            return True
        finding = f"still runs at {address}"
    raise RefusedError(
        f"PostgreSQL of server {server.name} {finding}: start its agents with "
        "`tenantshift up` and drain it, or stop it for good first"
    )


async def _find_ledger(parameters: dict[str, Any], server: ServerView) -> str | None:
    async with connect_to_primaries(parameters) as (primary, *_):
        with close_after_timeout(primary.session, SEARCH_TIMEOUT_SECONDS):
            stored = await read_identity(primary.session)
    identity = stored and (stored.assignment.server, stored.assignment.incarnation)
    return str(primary) if identity == (server.name, server.incarnation) else None
