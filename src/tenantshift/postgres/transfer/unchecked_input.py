"""Stores values that a constructor function can return, and that their type rejects as input.

Those are a PostGIS line of one point, a circle with a negative radius and XML with a control
character. The rows are still compared with the source's afterwards.
"""

from collections.abc import Iterable

from tenantshift.postgres.schema.tables import Column
from tenantshift.postgres.transfer.row_queries import build_input_expression

# Both built-in functions return a copy of their argument.
_CONVERSION_FUNCTIONS = """
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_to_xml(text) RETURNS xml
    LANGUAGE internal STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_to_float(int8) RETURNS float8
    LANGUAGE internal STRICT AS 'int8up';
REVOKE ALL ON FUNCTION pg_temp.tenantshift_to_xml, pg_temp.tenantshift_to_float FROM PUBLIC
"""


def build_conversion_functions(columns: Iterable[Column]) -> list[str]:
    """Return the statements that prepare a session for `build_stored_value`."""
    return [_CONVERSION_FUNCTIONS] if any(c.type_name in ("xml", "circle") for c in columns) else []


def get_staging_type(column: Column) -> str:
    return "bytea" if column.has_strict_input else column.transfer_type


def build_stored_value(column: Column, value: str) -> str:
    """Convert `value` from `get_staging_type`. PostGIS checks no hexadecimal input."""
    if column.type_name == "xml":
        return f"pg_temp.tenantshift_to_xml({value})"
    if not column.has_strict_input:
        return build_input_expression(column, value)
    if column.type_name == "circle":
        fields = (f"'x' || encode(substr({value}, {start}, 8), 'hex')" for start in (1, 9, 17))
        x, y, radius = (f"pg_temp.tenantshift_to_float(({bits})::bit(64)::int8)" for bits in fields)
        return f"circle(point({x}, {y}), {radius})"
    arguments = ", 0::oid, -1" if column.type_name.endswith("geography") else ""
    return f"{column.type_name}_in(textout(encode({value}, 'hex')){arguments})"
