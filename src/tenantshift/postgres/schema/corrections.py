"""Builds the statements that follow pg_dump's script, for state that it omits or changes."""

from tenantshift.postgres.schema.foreign_keys import build_rename_script, build_trigger_order_script
from tenantshift.postgres.schema.maintain_privilege import (
    FIRST_MAINTAIN_VERSION,
    OWNER_MAINTAIN_SCRIPT,
)
from tenantshift.postgres.sql.session import SqlSession

PINNED_PATH_MARKER = "pg_tenantshift"
"""Ends a `search_path` that an upgrade has given to a function. No schema can have this name."""

_ANCESTORS = """
WITH RECURSIVE ancestors(child, ancestor) AS (
    SELECT inhrelid, inhparent FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
    WHERE NOT relispartition AND relpersistence <> 't'
    UNION SELECT child, inhparent FROM ancestors JOIN pg_inherits ON inhrelid = ancestor)
"""
NULLABLE_INHERITED_COLUMNS = f"""{_ANCESTORS}
SELECT DISTINCT child::regclass, own.attname FROM ancestors
JOIN pg_attribute own ON own.attrelid = child
JOIN pg_attribute inherited ON (inherited.attrelid, inherited.attname) = (ancestor, own.attname)
WHERE inherited.attnotnull AND NOT own.attnotnull
"""
# What default privileges gave an extension's members counts as initial, so pg_dump omits it.
_INITIAL_PRIVILEGES = """
SELECT format(CASE WHEN is_granted THEN 'GRANT %s ON %s %s TO %s%s'
        ELSE 'REVOKE %s ON %s %s FROM %s' END, privilege_type, keyword, identity,
        coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
        CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
    FROM pg_init_privs JOIN (
        SELECT tableoid, oid, CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, relacl,
            acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner), relowner
            FROM pg_class
        UNION ALL SELECT tableoid, oid, 'ROUTINE', proacl, acldefault('f', proowner), proowner
            FROM pg_proc
        UNION ALL SELECT tableoid, oid, 'TYPE', typacl, acldefault('T', typowner), typowner
            FROM pg_type
        UNION ALL SELECT tableoid, oid, 'SCHEMA', nspacl, acldefault('n', nspowner), nspowner
            FROM pg_namespace
    ) members(classoid, objoid, keyword, acl, default_acl, owner) USING (classoid, objoid),
    pg_identify_object(classoid, objoid, 0), LATERAL (
        (SELECT *, true FROM aclexplode(nullif(coalesce(acl, default_acl), '{}'))
         WHERE grantee <> owner)
        UNION ALL (SELECT *, false FROM aclexplode(default_acl)
                   EXCEPT SELECT *, false FROM aclexplode(nullif(coalesce(acl, default_acl), '{}')))
    ) items(grantor, grantee, privilege_type, is_grantable, is_granted)
    WHERE privtype = 'e' AND objsubid = 0 AND objoid >= 16384 AND grantor = owner
        AND (is_granted OR grantee <> owner)
        -- PUBLIC keeps a default privilege without a statement, and an ACL stays NULL.
        AND NOT (is_granted AND grantee = 0 AND keyword IN ('ROUTINE', 'TYPE'))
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
-- An identity gets its table's persistence, and version 18 has no unlogged partitioned tables.
UNION ALL SELECT format('ALTER SEQUENCE %s SET UNLOGGED', s.oid::regclass)
    FROM pg_class s JOIN pg_depend ON (classid, objid, deptype) = (s.tableoid, s.oid, 'i')
    JOIN pg_class t ON (t.tableoid, t.oid) = (refclassid, refobjid)
    WHERE (s.relkind, s.relpersistence, t.relkind) = ('S', 'u', 'p')
UNION ALL SELECT format('ALTER TABLE ONLY %s ALTER %I DROP NOT NULL', child, attname)
    FROM ({NULLABLE_INHERITED_COLUMNS}) columns
-- A restored child inherits these from its parent, and pg_dump omits a reset to the default.
UNION ALL SELECT DISTINCT format('ALTER TABLE ONLY %s ALTER %I SET %s',
        own.attrelid::regclass, own.attname, setting)
    FROM ({_ANCESTORS} TABLE ancestors) pairs JOIN pg_attribute own ON own.attrelid = child
    JOIN pg_attribute inherited ON (inherited.attrelid, inherited.attname) = (ancestor, own.attname)
    JOIN pg_type t ON t.oid = own.atttypid, unnest(ARRAY[
        CASE WHEN own.attcompression = '' AND inherited.attcompression <> ''
            THEN 'COMPRESSION default' END,
        CASE WHEN own.attstorage = typstorage AND inherited.attstorage <> typstorage THEN
            'STORAGE ' || ('{{PLAIN,EXTERNAL,MAIN,EXTENDED}}'::text[])[strpos('pemx', typstorage)]
        END]) setting
    WHERE setting IS NOT NULL
UNION ALL {_INITIAL_PRIVILEGES}
-- A restored domain copies the default of its base type.
UNION ALL SELECT format('ALTER DOMAIN %s DROP DEFAULT', d.oid::regtype)
    FROM pg_type d JOIN pg_type base ON base.oid = d.typbasetype
    WHERE d.oid >= 16384 AND d.typdefault IS NULL AND base.typdefault IS NOT NULL
        AND NOT pg_is_other_temp_schema(d.typnamespace)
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
        AND pronamespace <> 'pg_catalog'::regnamespace
        AND (proconfig::text ~ ', {PINNED_PATH_MARKER}"' OR NOT EXISTS (
            SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')))
"""
# A restore without a superuser recognizes these statements. `%s` matches a literal.
LOST_IDENTITY_PATTERN = rb"UPDATE pg_class SET relreplident = 'i' WHERE oid = +(%s)"
SETTINGS_PATTERN = rb"UPDATE pg_proc SET proconfig = +(%s) WHERE oid = +(%s)"
# Before version 17, a multirange type keeps its creator as owner when its range type gets another.
MULTIRANGE_OWNER_SCRIPT = """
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
    if session.major_version < FIRST_MAINTAIN_VERSION:
        statements.append(OWNER_MAINTAIN_SCRIPT)
    renames = await build_rename_script(session)
    trigger_order = await build_trigger_order_script(session)
    script = "".join([*statements, renames, trigger_order, MULTIRANGE_OWNER_SCRIPT])
    if await session.fetch_rows("SELECT FROM pg_language WHERE lanname = 'plpgsql'"):
        return script
    # Every new database has it, but a patched template may not.
    return f"CREATE EXTENSION IF NOT EXISTS plpgsql;\n{script}DROP EXTENSION plpgsql;\n"
