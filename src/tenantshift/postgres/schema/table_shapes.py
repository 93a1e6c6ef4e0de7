"""Finds the tables whose rows a schema change can have altered, from the source's catalogs alone.

DDL can change rows without a trace in the change stream or in their versions. It can also make the
stream misleading, as when a table has another name for a moment.
"""

from collections.abc import Mapping
from typing import NamedTuple

from tenantshift.postgres.schema.detached_storage import HAS_PORTABLE_MISSING_VALUE
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.schema.type_oids import TYPE_PARTS
from tenantshift.postgres.sql.session import SqlSession

_OID_TYPES = "SELECT oid FROM pg_type WHERE oid < 10000 AND typname ~ '^_?reg'"
# The row type has a new version after the table was renamed. `xmin` also shows a reversed change.
# Dropping an attribute of a composite type changes each value that contains that type.
_SHAPES_QUERY = f"""
WITH RECURSIVE {TYPE_PARTS},
type_parts(type_id, part_id) AS (
    SELECT atttypid, atttypid FROM pg_attribute WHERE attrelid >= 16384 AND atttypid >= 16384
    UNION SELECT type_id, part FROM type_parts JOIN parts ON whole = part_id WHERE part >= 16384),
type_versions(type_id, type_version) AS (
    SELECT type_id, md5(string_agg(concat_ws(' ', t.oid, t.xmin, attnum, a.xmin), ','
                                   ORDER BY t.oid, attnum))
    FROM type_parts JOIN pg_type t ON t.oid = part_id
    LEFT JOIN pg_attribute a ON attrelid = typrelid AND attnum > 0 GROUP BY 1)
SELECT format('%I.%I', nspname, relname),
    concat_ws(' ', c.oid, relfilenode, relreplident, t.xmin, identity_indexes),
    coalesce(layouts, '{{}}'), coalesce(versions, '{{}}'), coalesce(last_opaque_number, 0),
    EXISTS (SELECT FROM pg_attribute WHERE attrelid >= 16384 AND atttypid IN ({_OID_TYPES})
        UNION ALL SELECT FROM pg_type WHERE typbasetype IN ({_OID_TYPES})
        UNION ALL SELECT FROM pg_range WHERE rngsubtype IN ({_OID_TYPES}))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = reltype
LEFT JOIN (
    SELECT indrelid, array_agg(indexrelid ORDER BY indexrelid) FROM pg_index
    WHERE indisprimary OR indisreplident GROUP BY 1) i(oid, identity_indexes) ON i.oid = c.oid
LEFT JOIN (
    SELECT attrelid,
        array_agg(concat_ws(' ', attname, atttypid, atttypmod, attcollation, attgenerated,
                            type_version) ORDER BY attnum),
        json_object_agg(concat('"', replace(attname::text, '"', '""'), '"'), own.xmin),
        max(attnum) FILTER (WHERE atthasmissing AND NOT {HAS_PORTABLE_MISSING_VALUE})
    FROM pg_attribute own LEFT JOIN type_versions ON type_id = atttypid
    WHERE attrelid >= 16384 AND attnum > 0
        AND attrelid IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'm'))
    GROUP BY 1) a(oid, layouts, versions, last_opaque_number) ON a.oid = c.oid
WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND c.oid >= 16384
"""


class TableShape(NamedTuple):
    identity: str
    layouts: list[str]  # of each column, in the order of their numbers
    versions: dict[str, str]  # by the quoted name of a column
    last_opaque_number: int  # of a column whose value in older rows the target cannot reproduce
    has_oid_types: bool  # whether any column or type of the database is based on one like regclass


class TableChanges(NamedTuple):
    altered_names: set[str]
    """The tables that are new, or all of whose rows must be compared."""
    extended_names: set[str]
    """The tables with added columns, which have one value in all rows that have not changed."""


async def read_table_shapes(session: SqlSession) -> dict[str, TableShape]:
    return {name: TableShape(*shape) for name, *shape in await session.fetch_rows(_SHAPES_QUERY)}


def _may_store_oids(table: SqlTable, shape: TableShape) -> bool:
    """What the target creates again has another OID. Such a value travels as text."""
    return shape.has_oid_types and not table.is_binary


def _has_same_rows(
    old_table: SqlTable, old: TableShape, new_table: SqlTable, new: TableShape
) -> bool:
    """Apart from added columns, and from the changes that a round finds."""
    is_extended = len(new.layouts) > len(old.layouts)
    identifying_names = [column.name for column in new_table.key] or old.versions
    return (
        new.identity == old.identity
        and new.layouts[: len(old.layouts)] == old.layouts
        and all(new.versions.get(name) == old.versions.get(name) for name in identifying_names)
        and (new_table.key, new_table.is_streamed) == (old_table.key, old_table.is_streamed)
        and not (
            _may_store_oids(new_table, new) or new_table.routing_parent or old_table.routing_parent
        )
        and not (is_extended and not (new_table.key and new_table.is_binary))
        and new.last_opaque_number <= len(old.layouts)
    )


def compare_shapes(
    old_tables: Mapping[str, SqlTable],
    old_shapes: Mapping[str, TableShape],
    new_tables: Mapping[str, SqlTable],
    new_shapes: Mapping[str, TableShape],
) -> TableChanges:
    changes = TableChanges(set(), set())
    for name, new in new_shapes.items():
        old = old_shapes.get(name)
        if not old or not _has_same_rows(old_tables[name], old, new_tables[name], new):
            changes.altered_names.add(name)
        elif new.layouts != old.layouts:
            changes.extended_names.add(name)
    return changes
