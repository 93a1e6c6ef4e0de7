"""Prepares the connection string of an existing PostgreSQL server for its agents."""

import asyncio
import os

from tenantshift.launcher.fleet import FleetConfig
from tenantshift.launcher.secret_files import store_password
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.failover.gate_monitor import refuse_open_start
from tenantshift.postgres.failover.instance_marker import refuse_other_ledgers
from tenantshift.postgres.failover.takeover import build_ownership_error
from tenantshift.postgres.sql.hosts import build_connection_parameters, connect_to_primaries
from tenantshift.postgres.state.durability import find_durability_problem
from tenantshift.postgres.state.ledger_store import read_identity
from tenantshift.postgres.state.standbys import count_streaming_standbys
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.protocol.postgres import format_password_key
from tenantshift.protocol.types import Durability
from tenantshift.runtime.libpq import split_password


def accept_connection_string(
    state: StateDirectory,
    fleet: FleetConfig,
    server: str,
    connection_string: str,
    durability: Durability,
) -> str:
    """Check that an agent can use the string. Move its password to the credentials file."""
    connection_string, password = split_password(connection_string)
    environment_password = os.environ.pop("PGPASSWORD", None)  # New processes must not inherit it.
    password = password or environment_password
    if not connection_string:
        raise InvalidRequestError("the connection string is empty: give at least host=HOST")
    if any(s.name == server and s.connection_string != connection_string for s in fleet.servers):
        raise RefusedError(f"server {server} already exists with another connection string")
    asyncio.run(_check_connection(server, connection_string, password, durability))
    if password and not fleet.hosts:  # With hosts, `server add` is refused next.
        store_password(state.path, format_password_key(server), password)
    return connection_string


async def _check_connection(
    server: str, connection_string: str, password: str | None, durability: Durability
) -> None:
    parameters = build_connection_parameters(connection_string, password)
    async with connect_to_primaries(parameters) as primaries:
        session = primaries[0].session
        stored = await read_identity(session)
        if stored and stored.assignment.server != server:
            raise build_ownership_error(session, stored)
        has_standbys = primaries[0].other_hosts or await count_streaming_standbys(session)
        if (
            durability is Durability.SYNCHRONOUS
            and has_standbys
            and (problem := await find_durability_problem(session, server))
        ):
            raise RefusedError(f"{problem.message}: {problem.next_step}")
        if stored is None:
            await refuse_other_ledgers(primaries[0])
            await refuse_open_start(primaries[0])
