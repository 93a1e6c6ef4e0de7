"""Replaces the OIDs of types in a stored expression, whose type is `pg_node_tree`."""

import re
import struct
from collections.abc import Collection, Mapping
from typing import NamedTuple

_OID = struct.Struct("=I")
_ELEMENT_TYPE_OFFSET = slice(12, 13)  # in an array's header
_ALIGNED_OFFSETS = slice(None, None, _OID.size)
_REGTYPE_OIDS = {2206, 2211}  # regtype and regtype[]

# A name's spaces and braces are escaped, so no name can look like either pattern.
_CONSTANT = re.compile(rb"(\{CONST :consttype (\d+) [^[}]*\[ )([-\d ]*)")
_TYPE_FIELD = re.compile(rb"( :[a-z_]*typ(?:e|es|eid|id) )(\d+|\(o[ \d]*)", re.IGNORECASE)
_NUMBER = re.compile(rb"\d+")


class ContainerType(NamedTuple):
    """A type whose values contain the OIDs of types."""

    is_array_of_scalars: bool
    part_oids: Collection[int]  # its own, and those of its fields and elements at any depth


def _replace_in_value(value: bytes, offsets: slice, changes: Mapping[int, int]) -> bytes:
    """If data happens to equal an old OID, the inventory differs, and the move rolls back."""
    result = bytearray(value)
    for offset in range(len(value) - _OID.size + 1)[offsets]:
        if new_oid := changes.get(_OID.unpack_from(value, offset)[0]):
            _OID.pack_into(result, offset, new_oid)
    return bytes(result)


def replace_type_oids(
    tree: bytes, changes: Mapping[int, int], containers: Mapping[int, ContainerType]
) -> bytes:
    def replace_constant(match: re.Match[bytes]) -> bytes:
        type_oid, part_changes = int(match[2]), changes
        if type_oid in _REGTYPE_OIDS:
            offsets = _ALIGNED_OFFSETS
        elif container := containers.get(type_oid):
            offsets = _ELEMENT_TYPE_OFFSET if container.is_array_of_scalars else slice(None)
            if _REGTYPE_OIDS.isdisjoint(container.part_oids):
                part_changes = {oid: changes[oid] for oid in container.part_oids if oid in changes}
        else:
            return match[0]
        value = bytes(int(number) % 256 for number in match[3].split())
        value = _replace_in_value(value, offsets, part_changes)
        return match[1] + b"".join(b"%d " % number for number in value)

    def replace_number(match: re.Match[bytes]) -> bytes:
        return b"%d" % changes.get(int(match[0]), int(match[0]))

    tree = _CONSTANT.sub(replace_constant, tree)
    return _TYPE_FIELD.sub(lambda match: match[1] + _NUMBER.sub(replace_number, match[2]), tree)
