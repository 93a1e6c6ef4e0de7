"""Creates the database of an import or of a trial restore, without a superuser."""

from collections.abc import Collection

from msgspec.structs import replace

from tenantshift.postgres.restricted.owners import join_roles
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer


async def prepare_creation(
    server: PostgresServer, database: str, properties: DatabaseProperties, roles: Collection[str]
) -> str:
    """Return the statement for a closed database. `roles` has its owner."""
    await join_roles(server, roles)
    options = dict(properties.creation_options)
    if options["TABLESPACE"] == "pg_default":  # Naming it needs a privilege on it.
        del options["TABLESPACE"]
    statement = replace(properties, creation_options=options).build_create_statement(
        database, "template0"
    )
    return f"{statement} OWNER {quote_identifier(properties.owner)} ALLOW_CONNECTIONS false"


async def grant_creation(server: PostgresServer, database: str) -> None:
    """Let each role own a schema, an extension or a publication. Nobody can connect."""
    await server.execute(
        f"GRANT CREATE, TEMPORARY ON DATABASE {quote_identifier(database)} TO PUBLIC"
    )
