"""Asks a PostgreSQL server itself whether it runs. An orchestrator cannot log in."""

import asyncio
from typing import Any

from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.postgres import build_postgres_server
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.sql.hosts import (
    SEARCH_TIMEOUT_SECONDS,
    build_connection_parameters,
    close_after_timeout,
    connect_to_primaries,
    parse_hosts,
)
from tenantshift.postgres.state.ledger_store import read_identity
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.protocol.admin import ServerView
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.types import DriverName
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.postgres_probe import probe_postgres


def refuse_running_server(state: StateDirectory, server: ServerView) -> bool:
    """Return whether every instance answers, and no primary has this incarnation's ledger."""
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
    except TenantshiftError:
        return False
    if address is None:
        hosts = parse_hosts(settings.connection_string)
        return all(asyncio.run(probe_postgres(*host)) for host in hosts)
    raise RefusedError(
        f"PostgreSQL of server {server.name} still runs at {address}: start its agents with "
        "`tenantshift up` and drain it, or stop it for good first"
    )


async def _find_ledger(parameters: dict[str, Any], server: ServerView) -> str | None:
    async with connect_to_primaries(parameters) as primaries:
        for primary in primaries:
            with close_after_timeout(primary.session, SEARCH_TIMEOUT_SECONDS):
                stored = await read_identity(primary.session)
            identity = stored and (stored.assignment.server, stored.assignment.incarnation)
            if identity == (server.name, server.incarnation):
                return str(primary)
    return None
