"""Finds the OIDs of types in a stored array, row, range, multirange or `regtype` value."""

import itertools
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

OID_SIZE = 4

_REGTYPE_OID = 2206
_LONG_HEADER_SIZE = 4
_ALIGNMENTS = {"c": 1, "s": 2, "i": 4, "d": 8}
# In ArrayType, HeapTupleHeaderData, RangeType and MultirangeType. pg_upgrade keeps these stable.
_OID_OFFSETS = {"b": 12, "c": 8, "r": 4, "m": 4}


class TypePart(NamedTuple):
    """A field, an element, a bound or a domain's base type."""

    oid: int
    size: int  # `typlen`
    alignment: str  # `typalign`


class ContainerType(NamedTuple):
    kind: str  # `typtype`, which is "b" for an array
    parts: list[TypePart]


def read_integer(value: bytes, offset: int, size: int = OID_SIZE) -> int:
    return int.from_bytes(value[offset : offset + size], sys.byteorder)


def _read_header(value: bytes, offset: int) -> tuple[int, int]:
    """Return where a variable-length value would start with a long header, and where it ends."""
    first, word = value[offset], read_integer(value, offset)
    if sys.byteorder == "little":
        is_short, short_size, long_size = first & 1, first >> 1, word >> 2
    else:
        is_short, short_size, long_size = first & 0x80, first & 0x7F, word
    if is_short:
        return offset + 1 - _LONG_HEADER_SIZE, offset + max(short_size, 1)
    return offset, offset + max(long_size, _LONG_HEADER_SIZE)


def _locate_parts(
    value: bytes, start: int, container: ContainerType
) -> tuple[int, Iterable[TypePart]]:
    """Return the distance from `start` to the first part, and the parts that are not NULL."""
    elements = itertools.cycle(container.parts)
    match container.kind:
        case "b":
            dimension_count = read_integer(value, start + 4)
            return read_integer(value, start + 8) or 16 + 8 * dimension_count, elements
        case "r":
            return 8, elements
        case "m":
            range_count = read_integer(value, start + 8)
            return 12 + 4 * max(range_count - 1, 0) + range_count, elements
    has_nulls, header_size = read_integer(value, start + 20, size=2) & 1, value[start + 22]
    bitmap = int.from_bytes(value[start + 23 : start + header_size], "little") if has_nulls else -1
    return header_size, (part for index, part in enumerate(container.parts) if bitmap >> index & 1)


def find_type_oids(
    value: bytes, start: int, end: int, type_oid: int, containers: Mapping[int, ContainerType]
) -> Iterator[int]:
    """Yield their offsets in `value`, for its part from `start` to `end`."""
    while (container := containers.get(type_oid)) and container.kind == "d":
        type_oid = container.parts[0].oid
    if type_oid == _REGTYPE_OID:
        yield from range(start, end, OID_SIZE)  # A constant is padded with zeros.
    if not container:
        return
    yield start + _OID_OFFSETS[container.kind]
    header_size, parts = _locate_parts(value, start, container)
    offset = start + header_size
    if container.kind == "r":
        end -= 1  # Its last byte has flags.
    for part in parts:
        # A value with a short header is not aligned, and its first byte is not zero.
        if part.size > 0 or not read_integer(value, offset, size=1):
            offset += (start - offset) % _ALIGNMENTS[part.alignment]
        if offset >= end:
            return
        bounds = (offset, offset + part.size) if part.size > 0 else _read_header(value, offset)
        yield from find_type_oids(value, *bounds, part.oid, containers)
        offset = bounds[1]
