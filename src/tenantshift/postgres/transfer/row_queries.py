"""The SQL that selects and converts the rows of a table, whose alias is always `t`.

A tenant can define casts for its types, so values are converted only by input and output functions.
Polymorphic functions are qualified, because a tenant's function could be a better match.
"""

from collections.abc import Iterable, Sequence

from tenantshift.postgres.schema.empty_acls import build_valid_acl
from tenantshift.postgres.schema.tables import ALL_ROWS, Column, KeyColumn, SqlTable
from tenantshift.postgres.sql.session import embed_bytes
from tenantshift.postgres.transfer.large_objects import ACL_COLUMN

_OBJECT_CATALOGS = ("pg_class", "pg_proc", "pg_type", "pg_namespace", "pg_constraint", "pg_roles")
_PLAIN_KEY_TYPES = ("smallint", "integer", "bigint", "uuid")  # Their text needs no quotes.
# PostgreSQL cannot read the binary form of an empty tsquery.
_EMPTY_QUERY = "''::tsquery"
_EMPTY_QUERY_PLACEHOLDER = "'tenantshift7c1e9b04d25f46a8b3e0f6a1d98c5e27'::tsquery"


def join_names(columns: Iterable[Column | KeyColumn]) -> str:
    return ", ".join(column.name for column in columns)


def format_column_list(table: SqlTable) -> str:
    return f"({join_names(table.columns)})" if table.columns else ""


def _replace_query(column: Column, value: str, old: str, new: str) -> str:
    if column.type_name.endswith("[]"):
        return f"pg_catalog.array_replace({value}, {old}, {new})"
    return f"CASE WHEN {value} = {old} THEN {new} ELSE {value} END"


def _build_diagonal(column: Column, value: str) -> str:
    """Return a PostGIS box as a line, whose text has all digits and the reference system."""
    schema = column.type_name.rpartition(".")[0]
    box = f"{value}::{schema}.box3d"
    corners = (
        ", ".join(f"{schema}.st_{axis}{bound}({box})" for axis in "xyz") for bound in ("min", "max")
    )
    points = ", ".join(f"{schema}.st_makepoint({corner})" for corner in corners)
    srid = f"{schema}.st_srid({schema}.geometry({box}))"
    return f"{schema}.st_setsrid({schema}.st_makeline({points}), {srid})"


def build_output_expression(column: Column) -> str:
    """Return the column's value as its `transfer_type`. For xml, that is its stored text."""
    value = f"t.{column.name}::{column.type_name}" if column.needs_cast else f"t.{column.name}"
    if column.form == "binary":
        return value
    if column.form == "box":
        value = _build_diagonal(column, value)
    if column.form == "tsquery":
        return _replace_query(column, value, _EMPTY_QUERY, _EMPTY_QUERY_PLACEHOLDER)
    if column.form == "xml":
        value += "::text[]" if column.type_name.endswith("[]") else "::text"
    return f"CASE pg_catalog.num_nulls({value}) WHEN 0 THEN pg_catalog.format('%s', {value}) END"


def build_input_expression(column: Column, value: str) -> str:
    """Reverse `build_output_expression`. A JSON string is passed to the type's input function."""
    if column.form == "binary":
        return value
    if column.form == "tsquery":
        return _replace_query(column, value, _EMPTY_QUERY_PLACEHOLDER, _EMPTY_QUERY)
    if column.form == "box":
        return f"{column.type_name}({value}::{column.type_name.rpartition('.')[0]}.geometry)"
    if column == ACL_COLUMN:
        return build_valid_acl(value)
    document = f"pg_catalog.jsonb_build_object('v', {value})"
    return f"(SELECT v FROM pg_catalog.jsonb_to_record({document}) r(v {column.type_name}))"


def build_select(table: SqlTable, source: str, condition: str) -> str:
    values = ", ".join(map(build_output_expression, table.columns))
    return f"SELECT {values} FROM {source} t WHERE {table.row_filter} AND ({condition})"


def build_table_copy(table: SqlTable) -> str | None:
    """Return a COPY of all rows that needs no query plan, unless they must be converted."""
    if table.is_binary and table.row_filter == ALL_ROWS:
        return f"COPY {table.name} {format_column_list(table)} TO STDOUT (FORMAT binary)"
    return None


def build_inexact_condition(column: Column) -> str:
    """Select the rows whose value would change on its way to the target."""
    received = build_input_expression(column, build_output_expression(column))
    stored = f"t.{column.name}::{column.type_name}"
    return f"NOT pg_catalog.record_image_eq(ROW({stored}), ROW({received}))"


def build_object_oid_condition(column: Column) -> str:
    """Select the rows whose `oid` or `oid[]` value identifies an object other than a large one."""
    objects = " UNION ALL ".join(f"SELECT oid FROM pg_catalog.{name}" for name in _OBJECT_CATALOGS)
    value = f"t.{column.name}::{column.type_name}"
    values = value if column.type_name.endswith("[]") else f"ARRAY[{value}]"
    return f"""EXISTS (SELECT FROM pg_catalog.unnest({values}) id
        WHERE id >= 16384 AND id IN ({objects})
            AND NOT EXISTS (SELECT FROM pg_catalog.pg_largeobject_metadata m WHERE m.oid = id))"""


def build_values(type_names: Iterable[str], rows: Sequence[bytes]) -> str:
    """Each of `rows` is a list of SQL literals. A skipped first row gives them their types."""
    nulls = ", ".join(f"NULL::{name}" for name in type_names)
    return f"VALUES ({nulls}), ({embed_bytes(b'), ('.join(rows))}) OFFSET 1"


def build_key_literals(table: SqlTable) -> str:
    """Return an expression for a row's key, as `build_key_condition` takes it."""
    template = ",".join("%L" for _ in table.key)
    return f"pg_catalog.format('{template}', {', '.join(f't.{c.name}' for c in table.key)})"


def _build_key_comparison(column: KeyColumn) -> str:
    stored, expected = f"t.{column.name}::{column.type_name}", f"k.{column.name}"
    if column.has_implicit_cast:  # An array compares its elements without resolving a name.
        stored, expected = f"ARRAY[{stored}]", f"ARRAY[{expected}]"
    return f"{stored} {column.equality_operator} {expected} {column.collate_clause}"


def build_key_condition(table: SqlTable, keys: Sequence[bytes]) -> str:
    first, *others = table.key
    if not others and first.type_name in _PLAIN_KEY_TYPES:  # An array is faster than a join.
        items = b",".join(keys).replace(b"'", b"").decode()
        stored, array = f"t.{first.name}::{first.type_name}", f"'{{{items}}}'::{first.type_name}[]"
        return f"{stored} {first.equality_operator} ANY({array})"
    values = build_values((column.type_name for column in table.key), keys)
    comparisons = " AND ".join(map(_build_key_comparison, table.key))
    return f"EXISTS (SELECT FROM ({values}) k({join_names(table.key)}) WHERE {comparisons})"


def build_file_condition(table: SqlTable) -> str:
    """Select no row after a rewrite, which gives the rows of an older snapshot other positions."""
    return f"pg_catalog.pg_relation_filenode({table.oid}::regclass) = {table.size.file_node}::oid"


def build_page_condition(pages: range) -> str:
    return f"t.ctid >= '({pages.start},0)'::tid AND t.ctid < '({pages.stop},0)'::tid"


def build_range_condition(table: SqlTable, pages: range) -> str:
    """Return the source's condition. It checks the file, because a rewrite moves rows."""
    return f"{build_page_condition(pages)} AND {build_file_condition(table)}"


def build_position_scan(source: str, pages: range) -> str:
    """Return a query for the binary `ctid` of every row in `pages`, concatenated in scan order."""
    return (
        f"SELECT pg_catalog.string_agg(pg_catalog.tidsend(t.ctid), ''::bytea) FROM {source} t "
        f"WHERE {build_page_condition(pages)}"
    )


def build_position_condition(positions: Iterable[bytes]) -> str:
    """Each of `positions` is the text of a `ctid`."""
    items = b'","'.join(positions).decode()
    return f"""t.ctid = ANY('{{"{items}"}}'::tid[])"""
