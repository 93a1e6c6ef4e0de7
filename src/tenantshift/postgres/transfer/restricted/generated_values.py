"""Finds, for a dry run, the stored generated values that a restricted target would compute anew."""

from tenantshift.postgres.schema.settings import read_owner_settings
from tenantshift.postgres.schema.unsupported import Blocker
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.lock_watchdog import open_watched_session
from tenantshift.postgres.transfer.reader import MAX_INSPECTED_TABLE_COUNT, SourceReader

# Only a function of the tenant can have been replaced.
_COLUMNS_QUERY = f"""
SELECT DISTINCT format('%I.%I', nspname, relname), quote_ident(relname), quote_ident(attname),
    format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
JOIN pg_class c ON c.oid = adrelid JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_depend ON (classid, objid) = (d.tableoid, d.oid)
WHERE attgenerated = 's' AND relkind = 'r' AND relpersistence <> 't'
    AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
LIMIT {MAX_INSPECTED_TABLE_COUNT}
"""


async def find_outdated_values(server: PostgresServer, session: SqlSession) -> list[Blocker]:
    """`session` is on the source's database. This scans each table with such a column."""
    if not (columns := await session.fetch_rows(_COLUMNS_QUERY)):
        return []
    database, blockers = session.info.dbname, []
    settings = (await read_owner_settings(server, database, session)).statement_values
    async with open_watched_session(server, database, "UTF8") as watched:
        reader = SourceReader(watched, settings["search_path"])
        await reader.prepare_session({table for table, *_ in columns})
        await watched.execute("BEGIN")
        for table, alias, column, value in columns:
            query = (
                f"SELECT FROM {reader.get_source(table)} {alias} "
                f"WHERE NOT pg_catalog.record_image_eq(ROW({column}), ROW({value})) LIMIT 1"
            )
            chunks = reader.read_query(table, query, [], settings, is_parallel=True)
            if [chunk async for chunk in chunks]:
                problem = (
                    f"column {column} of {table} has a value that its expression no longer "
                    "returns, and the agent is no superuser"
                )
                blockers.append(Blocker(problem, f"run UPDATE {table} SET {column} = DEFAULT"))
    return blockers
