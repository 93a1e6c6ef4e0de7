"""Keeps other roles' code out of a superuser's data API session."""

import weakref

from psycopg import sql

from tenantshift.runtime.libpq import Connection

# Every object that adds code to a table depends on it in `pg_depend`, so this lists the harmless
# ones: the row type, the TOAST table, keys, NOT NULL constraints, plain indexes and publications.
_TABLE_CHECK = """
DECLARE target regclass := {table};
BEGIN
    IF EXISTS (
        SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            JOIN pg_roles r ON r.oid IN (relowner, nspowner)
        WHERE c.oid = target AND (relkind <> 'r' OR NOT (rolsuper OR rolname = 'pg_database_owner'))
        UNION ALL SELECT FROM pg_attribute WHERE attrelid = target AND atttypid >= 16384
        UNION ALL SELECT FROM pg_inherits WHERE inhrelid = target
        UNION ALL SELECT FROM pg_depend
        WHERE (refclassid, refobjid) = ('pg_class'::regclass, target) AND NOT CASE classid
            WHEN 'pg_class'::regclass THEN deptype = 'i' OR EXISTS (
                SELECT FROM pg_index
                WHERE indexrelid = objid AND indexprs IS NULL AND indpred IS NULL)
            WHEN 'pg_constraint'::regclass THEN EXISTS (
                SELECT FROM pg_constraint WHERE oid = objid AND contype IN ('p', 'u', 'n'))
            ELSE classid IN ('pg_type'::regclass, 'pg_publication_rel'::regclass) END)
    THEN RAISE insufficient_privilege USING MESSAGE = 'it could run the code of another role, and '
        'the owner of the database is a superuser: give the database an ordinary owner';
    END IF;
END
"""

_superuser_sessions: weakref.WeakKeyDictionary[Connection, bool] = weakref.WeakKeyDictionary()


async def build_table_checks(connection: Connection, table: str) -> list[str]:
    """Return statements that fail if a superuser's use of the quoted `table` could run code.

    Their lock keeps the table's definition unchanged until the transaction ends.
    """
    if connection not in _superuser_sessions:
        cursor = await connection.execute(
            "SELECT FROM pg_catalog.pg_roles "
            "WHERE rolname OPERATOR(pg_catalog.=) session_user AND rolsuper"
        )
        _superuser_sessions[connection] = cursor.rowcount > 0
    if not _superuser_sessions[connection]:
        return []
    return [
        "SET LOCAL search_path = pg_catalog, pg_temp",
        f"LOCK TABLE {table} IN ROW EXCLUSIVE MODE",
        f"DO {sql.quote(_TABLE_CHECK.format(table=sql.quote(table)))}",
    ]
