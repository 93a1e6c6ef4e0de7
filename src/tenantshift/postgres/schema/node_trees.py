"""Replaces the OIDs of types in a stored expression, whose type is `pg_node_tree`."""

import re
import sys
from collections.abc import Mapping

from tenantshift.postgres.schema.stored_values import (
    OID_SIZE,
    ContainerType,
    find_type_oids,
    read_integer,
)

# The type has no input function. `byteasend` returns a copy of its argument.
TREE_FUNCTION = "pg_temp.tenantshift_copy_tree"
CREATE_TREE_FUNCTION = f"""
CREATE FUNCTION {TREE_FUNCTION}(bytea) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'byteasend'
"""

# A name's spaces and braces are escaped, so no name can look like either pattern.
_CONSTANT = re.compile(rb"(\{CONST :consttype (\d+) [^[}]*\[ )([-\d ]*)")
_TYPE_FIELD = re.compile(rb"( :[a-z_]*typ(?:e|es|eid|id) )(\d+|\(o[ \d]*)", re.IGNORECASE)
_NUMBER = re.compile(rb"\d+")


def replace_type_oids(
    tree: bytes, changes: Mapping[int, int], containers: Mapping[int, ContainerType]
) -> bytes:
    def replace_constant(match: re.Match[bytes]) -> bytes:
        value = bytes(int(number) % 256 for number in match[3].split())
        result = bytearray(value)
        for offset in find_type_oids(value, 0, len(value), int(match[2]), containers):
            if new_oid := changes.get(read_integer(value, offset)):
                result[offset : offset + OID_SIZE] = new_oid.to_bytes(OID_SIZE, sys.byteorder)
        return match[0] if result == value else match[1] + b"".join(b"%d " % n for n in result)

    def replace_number(match: re.Match[bytes]) -> bytes:
        return b"%d" % changes.get(int(match[0]), int(match[0]))

    tree = _CONSTANT.sub(replace_constant, tree)
    return _TYPE_FIELD.sub(lambda match: match[1] + _NUMBER.sub(replace_number, match[2]), tree)
