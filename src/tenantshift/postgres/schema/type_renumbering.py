"""Gives every type of a restored schema its source's OID, before the database has rows.

Django and SQLAlchemy cache a type's OID for the life of a process, so a reconnection is not enough.
"""

import asyncio
from collections.abc import Iterable, Mapping

import msgspec

from tenantshift.postgres.schema.confinement import SUPPRESS_EVENT_TRIGGERS
from tenantshift.postgres.schema.index_builds import IndexBuilder
from tenantshift.postgres.schema.node_trees import (
    CREATE_TREE_FUNCTION,
    TREE_FUNCTION,
    replace_type_oids,
)
from tenantshift.postgres.schema.stored_values import ContainerType
from tenantshift.postgres.schema.tables import build_truncation
from tenantshift.postgres.schema.type_oids import TYPE_PARTS
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import RefusedError

_CHANGES_QUERY = """
SELECT changes.*
FROM json_to_recordset(%s::text::json) source(type text, own_oid oid, array_oid oid)
JOIN pg_type t ON t.oid = to_regtype(type),
    LATERAL (VALUES (t.oid, own_oid), (typarray, array_oid)) changes(old_oid, new_oid)
WHERE old_oid <> new_oid AND old_oid >= 16384
"""
_EXISTING_OIDS_QUERY = "SELECT oid FROM pg_type WHERE oid = ANY({})"
_UNUSED_OIDS_QUERY = """
SELECT pg_nextoid('pg_type', 'oid', 'pg_type_oid_index') FROM generate_series(1, %s::int)
"""
_CONTAINERS_QUERY = """
WITH elements(whole, element) AS (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL SELECT typarray, oid FROM pg_type
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range),
containers(oid, parts) AS (
    SELECT whole, json_build_array(json_build_array(oid::int8, typlen, typalign))
    FROM elements JOIN pg_type ON oid = element
    UNION ALL SELECT reltype, to_json(ARRAY(
        SELECT json_build_array(atttypid::int8, attlen, attalign) FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum))
    FROM pg_class c WHERE reltype >= 16384)
SELECT json_object_agg(oid, json_build_array(typtype, parts))::text
FROM containers JOIN pg_type USING (oid) WHERE oid >= 16384 OR oid = 'regtype[]'::regtype
"""
# Other tables keep their rows, because an input function can read them, as that of geography does.
_FILLED_TABLES_QUERY = """
SELECT oid::regclass::text, relkind::text FROM pg_class
WHERE CASE WHEN oid >= 16384 AND relkind IN ('r', 'm') THEN pg_relation_size(oid) > 0 END
    AND oid IN (
        SELECT coalesce(indrelid, attrelid) FROM pg_attribute
        LEFT JOIN pg_index ON indexrelid = attrelid WHERE attrelid >= 16384 AND atttypid >= 16384)
"""
_STORING_TABLES_QUERY = f"""
WITH RECURSIVE {TYPE_PARTS},
types(oid) AS (SELECT unnest({{}}) UNION SELECT whole FROM parts JOIN types ON oid = part)
SELECT c.oid::regclass::text FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE atttypid IN (TABLE types)
    AND CASE WHEN relkind IN ('r', 'm') THEN pg_relation_size(c.oid) > 0 END LIMIT 1
"""
_SET_RELATION_KIND = "UPDATE pg_class SET relkind = '{}' WHERE oid = {}::regclass"
_DELETE_CATALOG_VALUES = """
DELETE FROM pg_statistic WHERE starelid >= 16384;
DELETE FROM pg_statistic_ext_data;
UPDATE pg_attribute SET atthasmissing = false, attmissingval = NULL
WHERE attrelid >= 16384 AND atthasmissing
"""
# The first column of each of these catalogs is an OID.
_TREE_COLUMNS_QUERY = """
SELECT attrelid::regclass::text, tree.attname, key.attname
FROM pg_attribute tree JOIN pg_attribute key USING (attrelid) JOIN pg_class c ON c.oid = attrelid
WHERE c.oid < 12000 AND relkind = 'r' AND tree.atttypid = 'pg_node_tree'::regtype AND key.attnum = 1
"""
_TREES_QUERY = """
SELECT {key}, convert_to({column}::text, getdatabaseencoding()) FROM {catalog}
WHERE {key} >= 16384 AND {column} IS NOT NULL
"""
# Arrays come first: resolving `&&` reads the types of an extension that is in pg_catalog.
_REFERENCES_QUERY = """
SELECT fktable::text, attname, atttypid::regtype::text, 'true' FROM pg_get_catalog_foreign_keys()
JOIN pg_attribute ON attrelid = fktable AND attname::text = fkcols[1]
WHERE pktable = 'pg_type'::regclass
UNION ALL SELECT catalog, id, 'oid', format(condition, 'pg_type'::regclass::oid, d.oid) FROM (VALUES
    ('pg_type', 'oid', 'true'),
    ('pg_depend', 'objid', 'classid = %L'), ('pg_depend', 'refobjid', 'refclassid = %L'),
    ('pg_description', 'objoid', 'classoid = %L'), ('pg_seclabel', 'objoid', 'classoid = %L'),
    ('pg_init_privs', 'objoid', 'classoid = %L'),
    ('pg_shdepend', 'objid', 'classid = %L AND dbid = %L')
) addresses(catalog, id, condition), pg_database d WHERE datname = current_database()
ORDER BY 3 DESC
"""


async def renumber_types(session: SqlSession, builder: IndexBuilder, source_oids: str) -> None:
    """`source_oids` is from `read_used_type_oids`. No other session may have used the database."""
    await _delete_stored_values(session, builder)
    await _assign_oids(session, dict(await session.fetch_rows(_CHANGES_QUERY, source_oids)))


async def renumber_unstored_types(session: SqlSession, source_oids: str) -> None:
    """Like `renumber_types` for a database with rows, none of which may have a changing type."""
    changes = dict(await session.fetch_rows(_CHANGES_QUERY, source_oids))
    for (name,) in await session.fetch_rows(_STORING_TABLES_QUERY.format(_format_oids(changes))):
        raise RefusedError(f"table {name} has values of a type that was created again")
    await _assign_oids(session, changes)


async def _assign_oids(session: SqlSession, changes: Mapping[int, int]) -> None:
    required = set(changes.values())
    occupied = await session.fetch_rows(_EXISTING_OIDS_QUERY.format(_format_oids(required)))
    unused: list[int] = []
    while len(unused) < len(occupied):
        rows = await session.fetch_rows(_UNUSED_OIDS_QUERY, len(occupied))
        unused += [oid for (oid,) in rows if oid not in required]
    displacements = {oid: new_oid for (oid,), new_oid in zip(occupied, unused, strict=False)}
    await _replace_oids(session, displacements)
    await _replace_oids(session, {displacements.get(old, old): new for old, new in changes.items()})


async def _delete_stored_values(session: SqlSession, builder: IndexBuilder) -> None:
    """A value can contain the OID of its type. Only an extension's script has stored any.

    The first round replaces the rows of such tables, and builds their suspended indexes.
    """
    for name, kind in await session.fetch_rows(_FILLED_TABLES_QUERY):
        await builder.suspend_indexes(session, [name])  # TRUNCATE would evaluate their expressions.
        await session.execute(
            _SET_RELATION_KIND.format("r", quote_literal(name)),
            build_truncation(name),
            _SET_RELATION_KIND.format(kind, quote_literal(name)),
        )
    await session.execute(_DELETE_CATALOG_VALUES)


def _format_oids(oids: Iterable[int]) -> str:
    return f"'{{{','.join(map(str, oids))}}}'::oid[]"


async def _replace_oids(session: SqlSession, changes: Mapping[int, int]) -> None:
    """No type has one of the values of `changes` as its OID."""
    if not changes:
        return
    arrays = f"{_format_oids(changes)}, {_format_oids(changes.values())}"
    references = await session.fetch_rows(_REFERENCES_QUERY)
    await session.execute(
        SUPPRESS_EVENT_TRIGGERS,
        CREATE_TREE_FUNCTION,
        *await _build_tree_updates(session, changes),
        f"DROP FUNCTION {TREE_FUNCTION}",
        *(_build_reference_update(f"unnest({arrays})", *row) for row in references),
    )


async def _build_tree_updates(session: SqlSession, changes: Mapping[int, int]) -> list[str]:
    document = await session.fetch_value(_CONTAINERS_QUERY)
    containers = msgspec.json.decode(document, type=dict[int, ContainerType])
    statements = []
    for catalog, column, key in await session.fetch_rows(_TREE_COLUMNS_QUERY):
        query = _TREES_QUERY.format(catalog=catalog, column=column, key=key)
        for oid, tree in await session.fetch_rows(query):
            if (new_tree := replace_type_oids(tree, changes, containers)) != tree:
                value = f"{TREE_FUNCTION}(decode('{new_tree.hex()}', 'hex'))"
                statements.append(f"UPDATE {catalog} SET {column} = {value} WHERE {key} = '{oid}'")
            await asyncio.sleep(0)
    return statements


def _build_reference_update(
    changes: str, catalog: str, column: str, column_type: str, condition: str
) -> str:
    changes += " changes(old_oid, new_oid)"
    update = f"UPDATE {catalog} SET {column} ="
    if column_type == "oid":
        return f"{update} new_oid FROM {changes} WHERE {column} = old_oid AND {condition}"
    value = f"""ARRAY(
        SELECT coalesce(new_oid, id) FROM unnest({column}) WITH ORDINALITY items(id, position)
        LEFT JOIN {changes} ON old_oid = id ORDER BY position)"""
    if column_type == "oidvector":
        value = f"array_to_string({value}, ' ')::oidvector"
    return f"{update} {value} WHERE {column}::oid[] && ARRAY(SELECT old_oid FROM {changes})"
