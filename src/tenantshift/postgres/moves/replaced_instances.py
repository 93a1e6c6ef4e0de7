"""A conversion hook can replace a server's instance, and name the new one's endpoint."""

import re
from typing import Any

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from tenantshift.postgres.failover.gate_monitor import refuse_open_start
from tenantshift.postgres.failover.takeover import build_ownership_error
from tenantshift.postgres.sql.hosts import (
    build_connection_parameters,
    connect_to_primaries,
    parse_hosts,
)
from tenantshift.postgres.state.ledger_store import read_identity
from tenantshift.postgres.state.names import list_user_databases
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.membership import EndpointChange

_ENDPOINT = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9._-]+)):([1-9][0-9]{0,4})")


def apply_endpoint_change(connection_string: str, change: EndpointChange | None) -> str:
    """A string whose hosts the operator has edited since `change` stays as it is."""
    if change is None or parse_hosts(connection_string) != change.configured:
        return connection_string
    parameters: dict[str, Any] = conninfo_to_dict(connection_string)
    parameters.pop("hostaddr", None)
    parameters.update(host=change.host, port=change.port)
    return make_conninfo(**parameters)


async def check_new_endpoint(
    text: str, server: str, connection_string: str, password: str | None
) -> EndpointChange:
    """Raise `RefusedError` unless `text` leads to an instance without a user's database."""
    if not (match := _ENDPOINT.fullmatch(text)) or int(match[3]) >> 16:
        raise RefusedError(f"the hook's endpoint {text[:100]!r} is not HOST:PORT")
    change = EndpointChange(parse_hosts(connection_string), match[1] or match[2], int(match[3]))
    new_string = apply_endpoint_change(connection_string, change)
    try:
        async with connect_to_primaries(build_connection_parameters(new_string, password)) as hosts:
            session = hosts[0].session
            stored = await read_identity(session)
            if stored and stored.assignment.server != server:
                raise build_ownership_error(session, stored)
            if names := await list_user_databases(session):
                raise RefusedError(f'it has the database "{names[0]}", so it is not empty')
            await refuse_open_start(hosts[0])
    except TenantshiftError as error:
        raise RefusedError(f"the hook's endpoint {text} is unusable: {error}") from None
    return change
