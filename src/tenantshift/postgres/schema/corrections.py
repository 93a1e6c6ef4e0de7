"""Builds the statements that follow pg_dump's script, for state that it omits or changes."""

from tenantshift.postgres.schema.foreign_keys import build_rename_script, build_trigger_order_script
from tenantshift.postgres.session import SqlSession

NULLABLE_INHERITED_COLUMNS = """
WITH RECURSIVE ancestors(child, ancestor) AS (
    SELECT inhrelid, inhparent FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
    WHERE NOT relispartition AND relpersistence <> 't'
    UNION SELECT child, inhparent FROM ancestors JOIN pg_inherits ON inhrelid = ancestor)
SELECT DISTINCT child::regclass, own.attname FROM ancestors
JOIN pg_attribute own ON own.attrelid = child
JOIN pg_attribute inherited ON (inherited.attrelid, inherited.attname) = (ancestor, own.attname)
WHERE inherited.attnotnull AND NOT own.attnotnull
"""
_CORRECTIONS_QUERY = f"""
SELECT 'DROP SCHEMA IF EXISTS public' WHERE to_regnamespace('public') IS NULL
UNION ALL SELECT 'COMMENT ON SCHEMA public IS NULL' FROM pg_namespace
    WHERE nspname = 'public' AND obj_description(oid, 'pg_namespace') IS NULL
-- pg_dump assumes that a renamed schema public gets the initial privileges again.
UNION ALL SELECT format('GRANT USAGE ON SCHEMA %I TO PUBLIC', nspname) FROM pg_namespace
    WHERE oid = 2200 AND nspname <> 'public' AND has_schema_privilege('public', oid, 'USAGE')
-- Version 15 gives a bigint sequence to each identity column that CREATE TABLE LIKE copies.
UNION ALL SELECT format('ALTER SEQUENCE %s AS %s MINVALUE %s MAXVALUE %s',
        seqrelid::regclass, seqtypid::regtype, seqmin, seqmax)
    FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
    JOIN pg_depend ON (classid, objid) = (c.tableoid, c.oid)
    JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
    WHERE deptype = 'i' AND seqtypid <> atttypid AND relpersistence <> 't'
UNION ALL SELECT format('ALTER TABLE ONLY %s ALTER %I DROP NOT NULL', child, attname)
    FROM ({NULLABLE_INHERITED_COLUMNS}) columns
-- The index of the replica identity was dropped. No DDL statement sets that state.
UNION ALL SELECT format('UPDATE pg_class SET relreplident = ''i'' WHERE oid = %L::regclass',
        oid::regclass)
    FROM pg_class WHERE relreplident = 'i' AND relpersistence <> 't'
        AND oid NOT IN (SELECT indrelid FROM pg_index WHERE indisreplident)
-- A restore normalizes the spaces and quotes of a setting that was stored with FROM CURRENT.
UNION ALL SELECT format('UPDATE pg_proc SET proconfig = %L WHERE oid = %L::regprocedure',
        proconfig, oid::regprocedure)
    FROM pg_proc p WHERE oid >= 16384 AND proconfig IS NOT NULL
        AND NOT pg_is_other_temp_schema(pronamespace)
        AND pronamespace <> 'pg_catalog'::regnamespace AND NOT EXISTS (
            SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
"""
# Before version 17, a multirange type keeps its creator as owner when its range type gets another.
_MULTIRANGE_OWNERS = """
DO $$ DECLARE statement text; BEGIN
    FOR statement IN
        SELECT format('ALTER TYPE %s OWNER TO %s', m.oid::regtype, r.typowner::regrole)
        FROM pg_range JOIN pg_type r ON r.oid = rngtypid JOIN pg_type m ON m.oid = rngmultitypid
        WHERE m.typowner <> r.typowner
    LOOP EXECUTE statement; END LOOP;
END $$;
"""


async def build_correction_script(session: SqlSession) -> str:
    statements = [
        f"{statement};\n" for (statement,) in await session.fetch_rows(_CORRECTIONS_QUERY)
    ]
    renames = await build_rename_script(session)
    trigger_order = await build_trigger_order_script(session)
    return "".join([*statements, renames, trigger_order, _MULTIRANGE_OWNERS])
