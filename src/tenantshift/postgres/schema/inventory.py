"""Lists a schema's objects independently of pg_dump, to verify a restore."""

from tenantshift.postgres.session import Session


def _format_acl(acl: str, kind: str, owner: str) -> str:
    """PostgreSQL 17 adds MAINTAIN to the meaning of ALL."""
    return f"""CASE WHEN {acl} IS NOT NULL THEN nullif(ARRAY(
        SELECT concat(grantee::regrole, '=', privilege_type, '/', is_grantable) COLLATE "C"
        FROM (SELECT * FROM aclexplode(nullif({acl}, '{{}}'))
              UNION ALL SELECT * FROM aclexplode(acldefault({kind}, {owner}))) items
        WHERE privilege_type <> 'MAINTAIN'
        GROUP BY 1 HAVING count(*) = 1 ORDER BY 1), '{{}}') END"""


_RELATION_ACL = _format_acl(
    "relacl", """CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char" """, "relowner"
)

# One line per object. It has no expression text: PostgreSQL prints an equivalent expression
# differently after a restore, and in another major version.
_INVENTORY_QUERY = f"""
WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)'),
relations AS MATERIALIZED (
    SELECT c.*, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN schemas n ON n.oid = relnamespace)
SELECT string_agg(line, E'\\n' ORDER BY line COLLATE "C") FROM (
    SELECT concat_ws(' ', 'schema', nspname, nspowner::regrole,
        {_format_acl("nspacl", "'n'", "nspowner")}) FROM schemas
    UNION ALL SELECT concat_ws(' ', 'relation', name, relkind, relpersistence, relowner::regrole,
        relrowsecurity, relforcerowsecurity, relreplident, relispartition, reloptions,
        {_RELATION_ACL}) FROM relations
    UNION ALL SELECT concat_ws(' ', 'column', name || '.' || attname,
        'position', rank() OVER (PARTITION BY attrelid ORDER BY attnum),
        format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation, attnotnull,
        atthasdef, attidentity, attgenerated, attstorage,
        {_format_acl("attacl", "'c'", "relowner")})
        FROM pg_attribute JOIN relations r ON r.oid = attrelid
        WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
    UNION ALL SELECT concat_ws(' ', 'index', name, indisunique, indisprimary, indisvalid, indnatts)
        FROM pg_index JOIN relations r ON r.oid = indexrelid
    UNION ALL SELECT concat_ws(' ', 'sequence', name, seqstart, seqincrement, seqmin, seqmax,
        seqcache, seqcycle) FROM pg_sequence JOIN relations r ON r.oid = seqrelid
    UNION ALL SELECT concat_ws(' ', 'constraint', conname, 'on', name, contype, condeferrable,
        condeferred, convalidated, confupdtype, confdeltype)
        FROM pg_constraint JOIN relations r ON r.oid = conrelid
        WHERE contype <> 'n' AND conparentid = 0
    UNION ALL SELECT concat_ws(' ', 'trigger', tgname, 'on', name, tgtype, tgenabled)
        FROM pg_trigger JOIN relations r ON r.oid = tgrelid WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', 'rule', rulename, 'on', name, ev_type, ev_enabled)
        FROM pg_rewrite JOIN relations r ON r.oid = ev_class
    UNION ALL SELECT concat_ws(' ', 'policy', polname, 'on', name, polcmd, polpermissive,
        ARRAY(SELECT unnest(polroles)::regrole::text COLLATE "C" ORDER BY 1))
        FROM pg_policy JOIN relations r ON r.oid = polrelid
    UNION ALL SELECT concat_ws(' ', 'function', p.oid::regprocedure, proowner::regrole, prosecdef,
        md5(prosrc), {_format_acl("proacl", "'f'", "proowner")})
        FROM pg_proc p JOIN schemas n ON n.oid = pronamespace WHERE NOT EXISTS (
            SELECT FROM pg_depend
            WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
    UNION ALL SELECT concat_ws(' ', 'function', p.oid::regprocedure, prosecdef, provolatile,
        proleakproof, proconfig, md5(prosrc), {_format_acl("proacl", "'f'", "proowner")})
        FROM pg_proc p JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e')
    UNION ALL SELECT concat_ws(' ', 'type', t.oid::regtype, typtype, typowner::regrole,
        {_format_acl("typacl", "'T'", "typowner")})
        FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype IN ('d', 'e', 'm', 'r')
    UNION ALL SELECT concat_ws(' ', 'enum', enumtypid::regtype,
        array_agg(enumlabel ORDER BY enumsortorder)) FROM pg_enum GROUP BY enumtypid
    UNION ALL SELECT concat_ws(' ', 'extension', extname, extversion,
        CASE WHEN extname <> 'plpgsql' THEN extowner::regrole END) FROM pg_extension
) inventory(line)
"""


async def read_inventory(session: Session) -> str:
    return await session.fetch_value(_INVENTORY_QUERY) or ""


def find_different_object(expected: str, actual: str) -> str | None:
    """Return a line that only one inventory has, preferably one that `actual` lacks."""
    expected_lines, actual_lines = set(expected.split("\n")), set(actual.split("\n"))
    return min(expected_lines - actual_lines or actual_lines - expected_lines, default=None)
