"""Surrounds entries of pg_dump's script with statements that make them restore exactly and safely.

A superuser runs the script, and PostgreSQL evaluates constant expressions and domain constraints
while it parses DDL, even on empty tables. So each interpreted function is a stub, and each domain
constraint is inactive, from its creation to the end of the script.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.script import split_script
from tenantshift.postgres.session import Session

Address = tuple[int, int]
"""The OIDs of a system catalog and of a row in it, on the source."""

_ENTRY_HEADER = re.compile(rb"(?:\s|--[^\n]*\n)*-- TOC entry \d+ \(class (\d+) OID (\d+)\)\n")
_EXTENSION_CREATION = re.compile(rb'\nCREATE EXTENSION IF NOT EXISTS (?:"[^"]*"|[^";])*;')
# With `--quote-all-identifiers`, pg_dump does not recognize this comment as the default.
_DEFAULT_COMMENT = b"""\nCOMMENT ON SCHEMA "public" IS 'standard public schema';"""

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

_AMENDMENTS_QUERY = f"""
SELECT p.tableoid, p.oid, '', format({quote_literal(_STUB_STATEMENT)}, CASE
        WHEN p.oid NOT IN (
            SELECT refobjid FROM pg_depend JOIN pg_partitioned_table ON partrelid = objid
            WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_proc'::regclass)
            THEN 'pg_stat_get_snapshot_timestamp'
        WHEN prorettype = ANY('{{int4, int8, date, timestamp, timestamptz}}'::regtype[])
            THEN 'pg_backend_pid'
        WHEN prorettype = ANY('{{text, varchar}}'::regtype[]) THEN 'pgsql_version'
        ELSE 'pg_stat_get_snapshot_timestamp' END, p.oid::regprocedure)
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
        -- Partition bounds need the comparisons of an operator class, which a superuser created.
        AND NOT (p.oid IN (SELECT amproc FROM pg_amproc)
                 AND proowner IN (SELECT oid FROM pg_roles WHERE rolsuper))
UNION SELECT catalog, id, '', format({quote_literal(_DEACTIVATION_STATEMENT)}, contypid::regtype)
    FROM pg_constraint c,
        LATERAL (VALUES (c.tableoid, c.oid), ('pg_type'::regclass, contypid)) entries(catalog, id)
    WHERE contypid >= 16384 AND contype = 'c'
-- JOIN USING, IS DISTINCT FROM, NULLIF, CASE and row comparisons find operators in search_path, and
-- have no syntax for a schema. The entry of a table, view or domain can include its parts.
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
ORDER BY 3, 4
"""

# The last column says that the owner was a superuser when it created the extension.
_EXTENSIONS_QUERY = """
SELECT e.tableoid, e.oid, quote_ident(extname), extnamespace::regnamespace::text, extversion,
    extowner::regrole::text, NOT rolsuper AND EXISTS (
        SELECT FROM pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
        WHERE (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e')
        HAVING bool_and(proowner = extowner)
        UNION ALL SELECT FROM pg_available_extension_versions
        WHERE (name, version) = (extname, extversion) AND superuser AND NOT trusted)
FROM pg_extension e JOIN pg_roles r ON r.oid = extowner WHERE e.oid >= 16384
"""


class _Amendment(NamedTuple):
    prefix: bytes
    suffix: bytes


async def amend_entries(session: Session, script: bytes) -> bytes:
    """`session` has the snapshot of `script`, which pg_dump wrote with `--verbose`."""
    encoding = session.info.encoding
    amendments = defaultdict[Address, list[_Amendment]](list)
    for catalog, oid, *statements in await session.fetch_rows(_AMENDMENTS_QUERY):
        amendments[catalog, oid].append(
            _Amendment(*(f"\n{statement}".encode(encoding) for statement in statements))
        )
    extensions = {
        (catalog, oid): _build_extension_creation(*fields).encode(encoding)
        for catalog, oid, *fields in await session.fetch_rows(_EXTENSIONS_QUERY)
    }
    parts: list[bytes] = []
    for address, entry in _split_entries(script):
        if address in extensions and (match := _EXTENSION_CREATION.search(entry)):
            entry = entry.replace(match[0], b"\n" + extensions[address], 1)
        prefixes = (amendment.prefix for amendment in amendments[address])
        # The path is reset first, so that no operator of the tenant is found for a catalog update.
        suffixes = (amendment.suffix for amendment in reversed(amendments[address]))
        parts += [*prefixes, entry, *suffixes]
    return b"".join(parts)


def _split_entries(script: bytes) -> Iterator[tuple[Address, bytes]]:
    address, pieces = (0, 0), list[bytes]()
    for piece in split_script(script):
        if match := _ENTRY_HEADER.match(piece):
            yield address, b"".join(pieces)
            address, pieces = (int(match[1]), int(match[2])), []
        if not piece.endswith(_DEFAULT_COMMENT):
            pieces.append(piece)
    yield address, b"".join(pieces)


def _build_extension_creation(
    name: str, schema: str, version: str, owner: str, needs_superuser: bool
) -> str:
    """pg_dump would install the default version, with the agent as its owner.

    The owner's additional rights begin and end in one transaction, so no other session sees them.
    """
    grant = _build_privilege_statement("GRANT CREATE ON DATABASE %I TO %s", owner)
    revoke = _build_privilege_statement("REVOKE CREATE ON DATABASE %I FROM %s", owner)
    if needs_superuser:  # Concurrent changes to one role would fail.
        grant = f"LOCK pg_authid IN SHARE ROW EXCLUSIVE MODE; ALTER ROLE {owner} SUPERUSER"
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
