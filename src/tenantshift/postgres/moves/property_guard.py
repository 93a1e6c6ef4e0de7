"""Keeps a handoff from committing over a change of the database's own properties.

A transaction in any database can make one, so the fence does not exclude it.
"""

import hashlib

from tenantshift.postgres.sql.catalog_text import refuse_invalid_text, restore_bytes
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION

_PROPERTIES_QUERY = f"""
SELECT ROW(
    {OWNER_EXPRESSION}, datacl, datconnlimit, datistemplate, shobj_description(oid, 'pg_database'),
    ARRAY(SELECT (provider, label) FROM pg_shseclabel
          WHERE objoid = d.oid AND classoid = d.tableoid ORDER BY provider),
    ARRAY(SELECT (setrole, setconfig) FROM pg_db_role_setting
          WHERE setdatabase = d.oid ORDER BY setrole))::text
FROM pg_database d WHERE datname = {{}}
"""
_GRANTS_QUERY = "SELECT concat(datacl) FROM pg_database WHERE datname = %s"
# The rename fails, but first waits for the statements that have locked the database.
# An uncommitted ALTER DATABASE ... SET keeps no lock on the database, but its row conflicts.
_CHECK = """
DECLARE is_changed bool := false;
BEGIN
    BEGIN
        ALTER DATABASE {identifier} RENAME TO {identifier};
    EXCEPTION WHEN duplicate_database THEN NULL;
    END;
    BEGIN
        ALTER DATABASE {identifier} SET tenantshift.handoff = on;
        ALTER DATABASE {identifier} RESET tenantshift.handoff;
    EXCEPTION WHEN unique_violation OR internal_error THEN is_changed := true;
    END;
    IF is_changed OR sha256(textsend(({query}))) <> '\\x{digest}' THEN
        RAISE 'a property of the database changed during the cutover: move the tenant again';
    END IF;
END
"""


async def read_property_digest(server: PostgresServer, database: str) -> str:
    """Call this before the copy's last comparison of the properties."""
    text = "".join(await server.fetch_column(_PROPERTIES_QUERY.format("%s"), database))
    for grants in await server.fetch_column(_GRANTS_QUERY, database):
        refuse_invalid_text(grants, f'the name of a grantee of database "{database}"')
    return hashlib.sha256(restore_bytes(text)).hexdigest()


def build_property_check(database: str, digest: str) -> str:
    """Return a statement that waits for the changes in progress, and fails after any change."""
    query = _PROPERTIES_QUERY.format(quote_literal(database))
    check = _CHECK.format(identifier=quote_identifier(database), query=query, digest=digest)
    return f"DO {quote_literal(check)}"
