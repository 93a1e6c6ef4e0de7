"""Surrounds entries of pg_dump's script with statements that make them restore exactly and safely.

A superuser runs the script, and PostgreSQL evaluates constant expressions and domain constraints
while it parses DDL, even on empty tables. So each interpreted function is a stub, and each domain
constraint is inactive, from its creation to the end of the script.
"""

import re
from collections import defaultdict
from typing import NamedTuple

from tenantshift.postgres.schema.foreign_keys import CHILD_RENAMES_QUERY
from tenantshift.postgres.schema.privileges import build_catalog_lock
from tenantshift.postgres.schema.script import Address, DumpEntry
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

_EXTENSION_CATALOG = 3079
_EXTENSION_CREATION = re.compile(rb'\nCREATE EXTENSION IF NOT EXISTS (?:"[^"]*"|[^";])*;')
# These forms find operators in search_path, and have no syntax for a schema. Other entries keep the
# empty path, in which no newer operator can replace a built-in one.
_IMPLICIT_OPERATOR = re.compile(rb"(?:USING|IN|NULLIF|ROW) ?\(|DISTINCT FROM|CASE |\( SELECT")

# A stub is a built-in function that ignores its arguments. It returns NULL, except in a partition
# key, which must not become a constant. `probin` is otherwise unused in an interpreted function.
# The planner can inline a stable SQL function into an index, so its stub must be immutable.
_STUB_STATEMENT = """UPDATE pg_proc SET probin = json_build_array(prolang, provolatile, prosrc),
    prolang = 12, provolatile = 'i', prosrc = %L WHERE oid = %L::regprocedure;"""
_DEACTIVATION_STATEMENT = """UPDATE pg_constraint SET contype = 't'
    WHERE contype = 'c' AND contypid = %L::regtype;"""
REACTIVATION_SCRIPT = """
UPDATE pg_proc SET prolang = (probin::json ->> 0)::oid, provolatile = probin::json ->> 1,
    prosrc = probin::json ->> 2, probin = NULL WHERE prolang = 12 AND starts_with(probin, '[');
UPDATE pg_constraint SET contype = 'c' WHERE contype = 't' AND contypid <> 0;
"""

# A restore without a superuser recognizes these statements. `%s` matches a literal.
STUB_PATTERN = rb"UPDATE pg_proc SET probin = json_build_array.* WHERE oid = +(%s)"
ACTIVATION_PATTERN = rb"UPDATE pg_proc SET prolang|UPDATE pg_constraint SET contype"

_AMENDMENTS_QUERY = f"""
WITH extension_functions AS (
    -- The planner inlines such a function into an expression, under the script's empty path.
    SELECT objid AS oid FROM pg_depend JOIN pg_proc p ON p.oid = objid
    WHERE classid = 'pg_proc'::regclass AND deptype = 'e' AND prolang = 14 AND objid IN (
        SELECT coalesce(oprcode::oid, refobjid) FROM pg_depend d
        LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        WHERE classid = ANY('{{pg_class, pg_attrdef, pg_constraint, pg_statistic_ext}}'::regclass[])
            AND refclassid = ANY('{{pg_proc, pg_operator}}'::regclass[]) AND objid >= 16384))
SELECT CASE WHEN is_member THEN {_EXTENSION_CATALOG} ELSE p.tableoid END,
    CASE WHEN is_member THEN 0 ELSE p.oid END, '', format({quote_literal(_STUB_STATEMENT)}, CASE
        WHEN p.oid NOT IN (
            SELECT refobjid FROM pg_depend JOIN pg_partitioned_table ON partrelid = objid
            WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_proc'::regclass)
            THEN 'pg_stat_get_snapshot_timestamp'
        WHEN prorettype = ANY('{{int4, int8, date, timestamp, timestamptz}}'::regtype[])
            THEN 'pg_backend_pid'
        WHEN prorettype = ANY('{{text, varchar}}'::regtype[]) THEN 'pgsql_version'
        ELSE 'pg_stat_get_snapshot_timestamp' END, p.oid::regprocedure)
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang,
        LATERAL (SELECT p.oid IN (TABLE extension_functions)) membership(is_member)
    WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
        -- Partition bounds need the comparisons of an operator class, which a superuser created.
        AND NOT (p.oid IN (SELECT amproc FROM pg_amproc)
                 AND proowner IN (SELECT oid FROM pg_roles WHERE rolsuper))
UNION SELECT catalog, id, '', format({quote_literal(_DEACTIVATION_STATEMENT)}, contypid::regtype)
    FROM pg_constraint c,
        LATERAL (VALUES (c.tableoid, c.oid), ('pg_type'::regclass, contypid)) entries(catalog, id)
    WHERE contypid >= 16384 AND contype = 'c'
UNION {CHILD_RENAMES_QUERY}
-- The path for implicit operators. The entry of a table, view or domain can include its parts.
UNION SELECT catalog, id, format('SET search_path = %s;',
        string_agg(DISTINCT oprnamespace::regnamespace::text, ', ')), 'SET search_path = '''';'
    FROM pg_operator o
    JOIN pg_depend d ON (d.refclassid, d.refobjid) = (o.tableoid, o.oid), LATERAL (
        SELECT d.classid, d.objid UNION SELECT refclassid, refobjid FROM pg_depend parent
        WHERE (parent.classid, parent.objid) = (d.classid, d.objid) AND parent.deptype IN ('a', 'i')
    ) entries(catalog, id)
    WHERE o.oid >= 16384 AND oprname IN ('=', '<>', '<', '<=', '>', '>=')
        AND d.classid NOT IN ('pg_amop'::regclass, 'pg_operator'::regclass)
    GROUP BY 1, 2
-- The path is innermost, so that no catalog update can find an operator of the tenant.
ORDER BY 3 DESC, 4
"""

# The last column says that the owner was a superuser when it created the extension.
_EXTENSIONS_QUERY = """
SELECT e.tableoid, e.oid, quote_ident(extname), extnamespace::regnamespace::text, extversion,
    extowner::regrole::text, NOT rolsuper AND EXISTS (
        SELECT FROM pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
        WHERE (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e')
        HAVING bool_and(proowner = extowner) AND NOT EXISTS (
            SELECT FROM pg_available_extension_versions
            WHERE (name, version) = (extname, extversion) AND NOT superuser)
        UNION ALL SELECT FROM pg_available_extension_versions
        WHERE (name, version) = (extname, extversion) AND superuser AND NOT trusted)
FROM pg_extension e JOIN pg_roles r ON r.oid = extowner WHERE e.oid >= 16384
"""


class Amendments(NamedTuple):
    surroundings: dict[Address, list[tuple[bytes, bytes]]]  # the statements before and after
    extension_creations: dict[Address, bytes]

    def attach_extension_stubs(self, entries: list[DumpEntry]) -> None:
        """They follow the last extension, because its script can call the functions of another."""
        stubs = self.surroundings.pop((_EXTENSION_CATALOG, 0), [])
        if addresses := [e.address for e in entries if e.address[0] == _EXTENSION_CATALOG]:
            self.surroundings.setdefault(addresses[-1], []).extend(stubs)

    def amend_entry(self, entry: DumpEntry) -> bytes:
        text, creation = entry.text, self.extension_creations.get(entry.address)
        if creation and (match := _EXTENSION_CREATION.search(text)):
            text = text.replace(match[0], b"\n" + creation, 1)
        for prefix, suffix in self.surroundings.get(entry.address, ()):
            if not prefix or _IMPLICIT_OPERATOR.search(text):
                text = b"\n".join((b"", prefix, text, suffix))
        return text

    def build_guard(self, entry: DumpEntry) -> bytes:
        """Return the statements that make the existing object of `entry` inactive."""
        surroundings = self.surroundings.get(entry.address, ())
        return b"".join(b"\n" + suffix for prefix, suffix in surroundings if not prefix)


async def read_amendments(session: SqlSession) -> Amendments:
    """`session` has the snapshot of the script."""
    encoding = session.info.encoding
    surroundings = defaultdict[Address, list[tuple[bytes, bytes]]](list)
    for catalog, oid, prefix, suffix in await session.fetch_rows(_AMENDMENTS_QUERY):
        surroundings[catalog, oid].append((prefix.encode(encoding), suffix.encode(encoding)))
    extension_creations = {
        (catalog, oid): _build_extension_creation(*fields).encode(encoding)
        for catalog, oid, *fields in await session.fetch_rows(_EXTENSIONS_QUERY)
    }
    return Amendments(surroundings, extension_creations)


def _build_extension_creation(
    name: str, schema: str, version: str, owner: str, needs_superuser: bool
) -> str:
    """pg_dump would install the default version, with the agent as its owner.

    The owner's additional rights begin and end in one transaction, so no other session sees them.
    """
    grant = _build_privilege_statement("GRANT CREATE ON DATABASE %I TO %s", owner)
    revoke = _build_privilege_statement("REVOKE CREATE ON DATABASE %I FROM %s", owner)
    if needs_superuser:  # Concurrent changes to one role would fail.
        grant = f"{build_catalog_lock('pg_authid')}; ALTER ROLE {owner} SUPERUSER"
        revoke = f"ALTER ROLE {owner} NOSUPERUSER"
    return (
        f"BEGIN; {grant}; DROP EXTENSION IF EXISTS {name}; "  # Every new database has plpgsql.
        f"SET ROLE {owner}; "
        f"CREATE EXTENSION {name} WITH SCHEMA {schema} VERSION {quote_literal(version)}; "
        f"RESET ROLE; {revoke}; COMMENT ON EXTENSION {name} IS NULL; COMMIT; "
        "SET search_path = '';"  # The script of an extension can change it.
    )


def _build_privilege_statement(template: str, role: str) -> str:
    """The script must not contain the database's name. `apply_properties` sets its final grants."""
    body = f"BEGIN EXECUTE format('{template}', current_database(), {quote_literal(role)}); END"
    return f"DO {quote_literal(body)}"
