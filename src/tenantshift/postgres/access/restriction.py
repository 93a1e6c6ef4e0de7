"""Limits CONNECT on a tenant's database to the logins that a move would carry."""

from collections.abc import Collection

from tenantshift.postgres.access.boundary import read_role_graph
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.roles import SET_LOCK_TIMEOUT, DatabaseRoles
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.access import LARGE_OBJECT_ROLE, OBSERVER_ROLES, PUBLIC
from tenantshift.protocol.postgres import RoleKind


async def restrict_connections(
    server: PostgresServer, database: str, required: DatabaseRoles, added_names: Collection[str]
) -> None:
    """Replace CONNECT of PUBLIC and of groups with grants to logins. `added_names` get one too.

    A database is left alone if only logins have access to its data, because no move adds to that.
    """
    boundary, properties = required.boundary, await read_properties(server, database)
    assert boundary is not None
    logins = {role.name: role for role in required.roles if role.can_log_in or role.verifier}
    if not (
        added_names or boundary.grantees - logins.keys() - {properties.owner, LARGE_OBJECT_ROLE}
    ):
        return
    graph, subject = await read_role_graph(server), f"ON DATABASE {quote_identifier(database)}"
    revoked = boundary.connectors - logins.keys() - OBSERVER_ROLES - {properties.owner}
    observers = OBSERVER_ROLES if PUBLIC in revoked else frozenset()
    grantees = {*added_names, *observers}
    for name in logins.keys() & graph.nodes.keys():
        rights = graph.compute_rights(name)
        is_client = logins[name].kind in (RoleKind.TENANT, RoleKind.PUBLIC, RoleKind.SERVER)
        if is_client and rights.inherited & revoked and not rights.inherited & observers:
            grantees.add(name)
    statements = [SET_LOCK_TIMEOUT]
    for grant in reversed(properties.grants):  # A grant follows the one that it depends on.
        if grant.privilege == "CONNECT" and (grant.grantee or PUBLIC) in revoked:
            grantee = quote_identifier(grant.grantee) if grant.grantee else "PUBLIC"
            statements += [
                f"SET LOCAL ROLE {quote_identifier(grant.grantor)}",
                f"REVOKE CONNECT {subject} FROM {grantee} CASCADE",
            ]
    statements += ["SET LOCAL ROLE NONE"]
    statements += [f"GRANT CONNECT {subject} TO {quote_identifier(n)}" for n in sorted(grantees)]
    async with server.borrow_session() as session:
        await session.commit_durably(*statements)
