"""The relations that store rows, and the form in which each column's values travel."""

from collections.abc import Collection
from typing import Literal

import msgspec
from msgspec import Struct

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

ALL_ROWS = "true"
COMPILED_LANGUAGES = "(SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))"

_STORED_RELATIONS = "c.relkind IN ('r', 'm') AND c.relpersistence <> 't' AND c.oid >= 16384"
_COPIED_RELATIONS = f"""{_STORED_RELATIONS}
    OR c.oid = ANY('{{pg_largeobject, pg_largeobject_metadata, pg_description}}'::regclass[])"""

_VERSIONS_QUERY = f"""
SELECT format('%I.%I', nspname, relname), concat_ws(' ', c.xmin, relfilenode)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE {_COPIED_RELATIONS}
"""

VERSIONS_HASH_QUERY = f"""
SELECT concat(count(*), ' ', sum(hashoidextended(oid, int8in(xidout(xmin)))))
FROM pg_class c WHERE {_COPIED_RELATIONS}
"""
"""Its value changes with that of `read_table_versions`, and is much cheaper to compare."""

_REWRITTEN_TABLES_QUERY = """
SELECT name FROM unnest(%s::text[], %s::oid[]) tables(name, oid) JOIN pg_class USING (oid)
WHERE relfilenode IS DISTINCT FROM pg_relation_filenode(oid)
"""

_SIZES_QUERY = """
SELECT name, heap_bytes / current_setting('block_size')::int,
    heap_bytes + CASE WHEN heap_bytes > 0
        THEN coalesce(pg_relation_size(reltoastrelid), 0) ELSE 0 END,
    relispopulated, coalesce(pg_relation_filenode(c.oid), 0)::int8
FROM unnest(%s::text[]) name JOIN pg_class c ON c.oid = to_regclass(name),
    coalesce(CASE WHEN relispopulated THEN pg_relation_size(c.oid) END, 0) heap_bytes
"""
"""An unpopulated view cannot be read, and has dead rows if it was emptied during an import."""

# TRUNCATE looks for foreign keys only if the table has triggers.
_TRUNCATION = """
LOCK ONLY {0};
UPDATE pg_class SET relhastriggers = false WHERE oid = {1}::regclass;
TRUNCATE ONLY {0};
UPDATE pg_class c SET relhastriggers = EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid)
WHERE oid = {1}::regclass
"""

BASE_TYPES = """
domains(type_id, base_id) AS (
    SELECT d.oid, b.oid FROM pg_type d JOIN pg_type b ON b.oid = d.typbasetype
    WHERE d.typtype = 'd' AND b.typtype <> 'd'
    UNION ALL SELECT oid, base_id FROM pg_type JOIN domains ON typbasetype = type_id)
"""
"""A recursive common table expression with the type that each domain is finally based on."""

# Only the listed base types are known to survive their forms. Any other one travels as text, and
# each of its values is checked by a round trip. The text form of xml omits its declaration, and
# that of tsquery and jsonpath some parentheses. PostGIS rounds the coordinates of a box.
_BINARY_TYPES = """
    bit bool box bpchar bytea char cid cidr circle date float4 float8 inet int2 int4 int8 json jsonb
    line lseg macaddr macaddr8 money name numeric oid path pg_lsn pg_snapshot point polygon
    text tid time timestamp timestamptz timetz tsvector txid_snapshot uuid varbit varchar xid xid8
    interval refcursor"""
_TEXT_TYPES = """
    aclitem int2vector oidvector regclass regcollation regconfig regdictionary regnamespace regoper
    regoperator regproc regprocedure regrole regtype"""
_BINARY_EXTENSION_TYPES = """
    citext.citext cube.cube hstore.hstore ltree.ltree ltree.lquery ltree.ltxtquery postgis.geometry
    postgis.geography vector.vector vector.halfvec vector.sparsevec"""
_TEXT_EXTENSION_TYPES = """
    isn.ean13 isn.isbn isn.isbn13 isn.ismn isn.ismn13 isn.issn isn.issn13 isn.upc
    postgis_raster.raster"""


def _build_type_condition(*lists: str) -> str:
    """Return whether the type `t` is in one of `lists`."""
    return f"""coalesce(CASE WHEN t.oid < 10000 THEN t.typname::text ELSE (
        SELECT extname || '.' || t.typname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE (classid, objid, deptype) = ('pg_type'::regclass, t.oid, 'e')) END
        = ANY('{{{",".join(" ".join(lists).split())}}}'), false)"""


_IS_BINARY_TYPE = _build_type_condition(_BINARY_TYPES, _BINARY_EXTENSION_TYPES)
_IS_EXACT_TYPE = _build_type_condition(
    _BINARY_TYPES, _BINARY_EXTENSION_TYPES, _TEXT_TYPES, _TEXT_EXTENSION_TYPES
)
_HAS_STRICT_INPUT = _build_type_condition("circle postgis.geometry postgis.geography")
IS_INEXACT_TYPE = (
    f"(t.typtype = 'b' AND t.typinput <> 'array_in'::regproc AND NOT {_IS_EXACT_TYPE})"
)
"""Whether the text form can change a value of the type `t`, apart from its elements."""

# The binary form of an array or a record contains the OIDs of its elements' types. Before version
# 17, that of an infinite interval means a finite one. `normalize_arrays` skips a range's arrays.
_TYPE_FORMS = f"""
type_parts(type_id, part_id) AS (
    SELECT DISTINCT type_id, type_id FROM attributes
    UNION SELECT type_id, part.id FROM type_parts JOIN pg_type t ON t.oid = part_id, LATERAL (
        SELECT unnest(ARRAY[typbasetype, typelem])
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
    ) part(id) WHERE part.id <> 0),
type_forms AS (
    SELECT type_id, format_type(type_id, -1) AS type_name,
        NOT bool_or({IS_INEXACT_TYPE}) AS has_exact_text,
        bool_or(t.oid = type_id AND {_HAS_STRICT_INPUT}) AS has_strict_input,
        CASE WHEN type_id IN ('xml'::regtype, 'xml[]'::regtype) THEN 'xml'
        WHEN type_id IN ('tsquery'::regtype, 'tsquery[]'::regtype) THEN 'tsquery'
        WHEN bool_or(is_box AND t.oid = type_id) THEN 'box'
        WHEN bool_and(typsend::oid <> 0 AND typreceive::oid <> 0 AND typelem < 10000 AND CASE
            WHEN typtype <> 'b' THEN typtype IN ('e', 'r', 'm')
            WHEN typinput = 'array_in'::regproc THEN t.oid = type_id
            WHEN t.oid = 'interval'::regtype
                THEN current_setting('server_version_num')::int < 170000
            ELSE {_IS_BINARY_TYPE} END)
        THEN 'binary' ELSE 'text' END AS form
    FROM type_parts JOIN pg_type t ON t.oid = part_id,
        LATERAL (SELECT typtype = 'b' AND typname IN ('box2d', 'box3d')) postgis(is_box)
    GROUP BY 1)
"""

# These operator classes hash an OID, so a row can belong to another partition on the target.
# Routing it there must evaluate no expression, and must not write to a foreign table.
_ROUTED_PARTITIONS = """
routed AS (
    SELECT DISTINCT ON (relid) relid::oid AS oid, partrelid::regclass::text AS parent
    FROM pg_partitioned_table p, pg_partition_tree(partrelid)
    WHERE partstrat = 'h' AND EXISTS (
        SELECT FROM pg_opclass oc JOIN pg_type t ON t.oid = opcintype
        WHERE oc.oid = ANY(partclass) AND (typtype = 'p' OR typname = 'oid'))
    AND NOT EXISTS (
        SELECT FROM pg_partition_tree(p.partrelid) tree JOIN pg_class c ON c.oid = tree.relid
        LEFT JOIN pg_partitioned_table below ON below.partrelid = c.oid
        WHERE relkind = 'f' OR below.partexprs IS NOT NULL)
    ORDER BY relid, level DESC)
"""

_KEYS = f"""
equality_operators AS MATERIALIZED (
    SELECT oc.oid AS opclass, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS call
    FROM pg_opclass oc JOIN pg_am am ON am.oid = opcmethod
    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
    JOIN pg_operator o ON o.oid = amopopr JOIN pg_proc p ON p.oid = oprcode
    WHERE prolang IN {COMPILED_LANGUAGES}
        -- A temporal key has a GiST index, and its ranges are never empty.
        AND CASE amname WHEN 'btree' THEN amopstrategy = 3 WHEN 'gist' THEN oprname = '=' END),
key_columns AS MATERIALIZED (
    SELECT pg_index.*, relreplident, part.*
    FROM pg_index JOIN pg_class c ON c.oid = indrelid,
        unnest(indkey::int2[], indclass::oid[], indcollation::oid[])
        part(attnum, opclass, collation_id)
    WHERE {_STORED_RELATIONS} AND indisunique AND indisvalid AND indpred IS NULL),
unique_keys AS (
    SELECT indrelid AS oid, indexrelid, indisprimary, indimmediate AND CASE relreplident
            WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary ELSE relreplident = 'f' END
        AS is_logged,
        json_agg(json_build_array(
            quoted_name, type_name, call,
            coalesce('COLLATE ' || nullif(collation_id, 0)::regcollation::text, ''),
            type_id IN (
                SELECT castsource FROM pg_cast JOIN pg_type t ON t.oid = castsource
                WHERE castcontext = 'i' AND typtype <> 'b' AND casttarget < 16384))) AS items
    FROM key_columns JOIN equality_operators USING (opclass)
    JOIN attributes ON (attrelid, attributes.attnum) = (indrelid, key_columns.attnum)
    JOIN type_forms USING (type_id)
    WHERE attnotnull AND has_exact_text
        AND (indrelid NOT IN (SELECT oid FROM routed) OR pg_partition_root(indrelid) IN (
            SELECT indrelid FROM pg_index root
            WHERE root.indexrelid = pg_partition_root(key_columns.indexrelid)))
        AND (indisprimary OR indrelid NOT IN (
            SELECT conrelid FROM pg_constraint WHERE contype = 'n' AND NOT convalidated))
    GROUP BY 1, 2, 3, 4, indnkeyatts HAVING count(*) = indnkeyatts),
keys AS (
    SELECT DISTINCT ON (oid) * FROM unique_keys
    ORDER BY oid, is_logged DESC, indisprimary DESC, indexrelid)
"""

_TABLES_QUERY = f"""
WITH RECURSIVE {BASE_TYPES},
attributes AS (
    SELECT attrelid, attnum, attname, attnotnull, attgenerated,
        -- A name can be a keyword of the target's version.
        concat('"', replace(attname::text, '"', '""'), '"') AS quoted_name,
        coalesce(base_id, atttypid) AS type_id, base_id IS NOT NULL AS is_domain
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN domains ON type_id = atttypid
    WHERE {_STORED_RELATIONS} AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'),
{_TYPE_FORMS}, {_ROUTED_PARTITIONS}, {_KEYS},
columns AS (
    SELECT attrelid AS oid, bool_or(attgenerated <> '') AS has_generated_column,
        json_agg(json_build_array(quoted_name, type_name, form, has_exact_text, is_domain,
                                  has_strict_input) ORDER BY attname) AS items
    FROM attributes JOIN type_forms USING (type_id) GROUP BY 1)
SELECT coalesce(json_agg(json_strip_nulls(json_build_object(
    'name', format('%I.%I', nspname, relname),
    'oid', c.oid::int8,
    'columns', columns.items,
    'key', keys.items,
    'is_key_logged', keys.is_logged,
    'routing_parent', routed.parent,
    'has_generated_column', has_generated_column,
    'is_logged', relpersistence = 'p',
    'is_materialized_view', relkind = 'm',
    'is_extension_member', c.oid IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
    )) ORDER BY c.oid), '[]')::text
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN columns ON columns.oid = c.oid
LEFT JOIN keys ON keys.oid = c.oid
LEFT JOIN routed ON routed.oid = c.oid
WHERE {_STORED_RELATIONS}
"""


class Column(Struct, frozen=True, array_like=True):
    name: str
    type_name: str  # never a domain
    form: Literal["binary", "text", "xml", "tsquery", "box"] = "binary"  # see `row_queries`
    has_exact_text: bool = True  # whether the type's input function reverses its output function
    needs_cast: bool = True  # Only a role that can use a type's schema can name it in a cast.
    has_strict_input: bool = False  # whether its binary input rejects some stored values

    @property
    def transfer_type(self) -> str:
        return "text" if self.form in ("text", "xml", "box") else self.type_name


class KeyColumn(Struct, frozen=True, array_like=True):
    name: str
    type_name: str  # never a domain, because a domain over an enum has no operators
    equality_operator: str = "="
    collate_clause: str = ""
    has_implicit_cast: bool = False  # to a built-in type, whose operator is then a candidate too


class TableSize(Struct, frozen=True, array_like=True):
    page_count: int = 0
    size_bytes: int = 0  # with TOAST
    is_populated: bool = True  # false for a materialized view WITH NO DATA
    file_node: int = 0  # of the measured file


class SqlTable(Struct, frozen=True, omit_defaults=True):
    """A table, partition or materialized view. All names are quoted."""

    name: str
    columns: list[Column] = []  # the stored ones, in an order that all partitions share
    key: list[KeyColumn] = []  # unique and never NULL
    oid: int = 0  # on the source
    is_key_logged: bool = False  # whether the change stream has the old key of each change
    routing_parent: str | None = None  # the target stores the rows through this partitioned table
    size: TableSize = TableSize()
    has_generated_column: bool = False
    is_logged: bool = True
    is_materialized_view: bool = False
    is_extension_member: bool = False  # the extension's script may have inserted rows
    row_filter: str = ALL_ROWS
    after_insert: str = ""  # a statement that reads the affected rows from `changed`
    after_delete: str = ""

    @property
    def target_name(self) -> str:
        return self.routing_parent or self.name

    @property
    def is_binary(self) -> bool:
        return all(column.form == "binary" for column in self.columns)

    @property
    def is_streamed(self) -> bool:
        """Whether the change stream identifies its changed rows, or its inserted values."""
        if self.key:
            return self.is_logged and self.is_key_logged
        return self.is_logged and all(column.has_exact_text for column in self.columns)


def omit_view_rows(table: SqlTable) -> SqlTable:
    """Have a materialized view appear empty, for a target that can only refresh it."""
    if not table.is_materialized_view:
        return table
    return msgspec.structs.replace(table, row_filter="false", is_logged=False)


def build_truncation(name: str) -> str:
    """Return statements that empty a table of an import, whatever references it."""
    return _TRUNCATION.format(name, quote_literal(name))


async def read_tables(session: SqlSession) -> dict[str, SqlTable]:
    """Return the tables without their sizes."""
    tables = msgspec.json.decode(await session.fetch_value(_TABLES_QUERY), type=list[SqlTable])
    return {table.name: table for table in tables}


async def read_table_sizes(session: SqlSession, names: Collection[str]) -> dict[str, TableSize]:
    """A size that is read after a snapshot was taken covers all rows of that snapshot.

    A table that has been dropped or renamed since then counts as empty.
    """
    rows = await session.fetch_rows(_SIZES_QUERY, list(names))
    return dict.fromkeys(names, TableSize()) | {name: TableSize(*size) for name, *size in rows}


async def find_tables_newer_than_snapshot(
    session: SqlSession, tables: Collection[SqlTable]
) -> set[str]:
    """Return the names of `tables` that were truncated or rewritten after the session's snapshot.

    A query reads the new file nevertheless. The next snapshot has another version of them.
    """
    names, oids = [table.name for table in tables], [table.oid for table in tables]
    rows = await session.fetch_rows(_REWRITTEN_TABLES_QUERY, names, oids) if tables else []
    return {name for (name,) in rows}


async def read_table_versions(session: SqlSession) -> dict[str, str]:
    """A version changes when the table is truncated, rewritten, refreshed or renamed."""
    return dict(await session.fetch_rows(_VERSIONS_QUERY))
