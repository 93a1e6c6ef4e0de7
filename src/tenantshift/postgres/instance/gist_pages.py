"""Makes an unlogged GiST index valid after a recovery.

A scan detects a concurrent page split by comparing a page's NSN with its parent's LSN. In an
unlogged index both come from a counter, which recovery resets. Scans would then miss rows or return
them twice. So both values are lowered to those of a newly built index.
"""

import os
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

_PAGE_ID = (0xFF81).to_bytes(2, sys.byteorder)  # GIST_PAGE_ID
_LSN = struct.Struct("II")  # PageXLogRecPtr
_BUILD_LSN = (0, 1)  # GistBuildLSN
_NSN_OFFSET = -16  # from the end of the page
_CHECKSUM = struct.Struct("H")  # It follows the LSN.
# The algorithm and its constants are those of PostgreSQL's storage/checksum_impl.h.
_CHECKSUM_ROW = struct.Struct("32I")
_CHECKSUM_SEEDS = struct.unpack(
    ">32I",
    bytes.fromhex(
        "5B1F36E9 B8525960 02AB50AA 1DE66D2A 79FF467A 9BB9F8A3 217E7CD2 83E13D2C"
        "F8D4474F E39EB970 42C6AE16 993216FA 7B093B5D 98DAFF3C F718902A 0B1C9CDB"
        "E58F764B 187636BC 5D7B3BB1 E73DE7DE 92BEC979 CCA6C0B2 304A0979 85AA43D4"
        "783125BB 6CA8EAA2 E407EAC6 4B5CFC3E 9FBF8C76 15CA20BE F2CA9FD3 959BD756"
    ),
)
_FNV_PRIME = 16777619
_LANES = struct.Struct("32Q")
_LANE_MASK = int.from_bytes(_LANES.pack(*[0xFFFFFFFF] * 32), sys.byteorder)


def is_gist_segment(path: Path) -> bool:
    """Return whether `path` is in the main fork of an unlogged GiST index."""
    init_fork = path.with_name(f"{path.stem}_init")
    return init_fork.exists() and init_fork.read_bytes().endswith(_PAGE_ID)


def reset_page_lsns(path: Path, control: dict[str, str]) -> Iterator[None]:
    """Yield before each write, so that the caller can give up the index.

    `control` has the fields of `pg_control`. PostgreSQL must be stopped.
    It can be repeated after a power loss: each write is within one sector, and a page's final
    checksum is durable before its NSN changes. A page with an invalid checksum keeps it.
    """
    page_size = int(control["Database block size"])
    first_block = int(path.suffix[1:] or 0) * int(control["Blocks per segment of large relation"])
    has_checksums = control["Data page checksum version"] != "0"
    descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW)
    try:
        for offset, page in _read_pages(descriptor, page_size):
            if _LSN.unpack_from(page) <= _BUILD_LSN:
                continue
            block = first_block + offset // page_size
            (checksum,) = _CHECKSUM.unpack_from(page, _LSN.size)
            if has_checksums and checksum != _compute_checksum(page, block):
                continue
            _lower_lsn(page, 0)
            _lower_lsn(page, _NSN_OFFSET)
            if has_checksums:
                _CHECKSUM.pack_into(page, _LSN.size, _compute_checksum(page, block))
            yield
            os.pwrite(descriptor, page[: _LSN.size + _CHECKSUM.size], offset)
        os.fsync(descriptor)
        for offset, page in _read_pages(descriptor, page_size):
            if _LSN.unpack_from(page) == _BUILD_LSN and _lower_lsn(page, _NSN_OFFSET):
                yield
                os.pwrite(descriptor, page[_NSN_OFFSET:], offset + page_size + _NSN_OFFSET)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _read_pages(descriptor: int, page_size: int) -> Iterator[tuple[int, bytearray]]:
    for offset in range(0, os.fstat(descriptor).st_size - page_size + 1, page_size):
        yield offset, bytearray(os.pread(descriptor, page_size, offset))


def _lower_lsn(page: bytearray, offset: int) -> bool:
    """Return whether the value at `offset` has changed."""
    if is_higher := _LSN.unpack_from(page, offset) > _BUILD_LSN:
        _LSN.pack_into(page, offset, *_BUILD_LSN)
    return is_higher


def _unpack_lanes(row: bytes | bytearray) -> int:
    """Give each 32-bit word of `row` a 64-bit lane, so that one operation acts on all of them."""
    value = int.from_bytes(row, sys.byteorder)
    return (value | value >> 32 << 1024) & _LANE_MASK


def _compute_checksum(page: bytearray, block: int) -> int:
    data = page + bytes(2 * _CHECKSUM_ROW.size)
    _CHECKSUM.pack_into(data, _LSN.size, 0)
    state, size = _unpack_lanes(_CHECKSUM_ROW.pack(*_CHECKSUM_SEEDS)), _CHECKSUM_ROW.size
    for offset in range(0, len(data), size):
        state ^= _unpack_lanes(data[offset : offset + size])
        state = (state * _FNV_PRIME ^ state >> 17) & _LANE_MASK
    result = block
    for value in _LANES.unpack(state.to_bytes(_LANES.size, sys.byteorder)):
        result ^= value
    return result % 0xFFFF + 1
