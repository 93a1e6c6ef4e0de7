"""Finds the rows that only one of two tables has, from a hash of each row.

A row is identified by its index in a sequential scan. The comparison therefore needs no key, no
index and no record of earlier changes. See journal/design/postgres-resumable-copies.md.
"""

import base64
import tempfile
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from tenantshift.postgres.sql.binary_copy import RowDigest

MAX_MEMORY_BYTES = 1 << 20
"""The hashes of a larger table are in a temporary file."""
ROWS_PER_PASS = 4 << 20
"""A comparison needs about 80 bytes of memory for each."""
PAGES_PER_QUERY = 4096
POSITION_BATCH_SIZE = 5000

_HASH = np.dtype(">u8")
_POSITION = np.dtype([("page", ">u4"), ("item", ">u2")])  # the binary form of `tid`

Hashes = NDArray[np.uint64]
RowMask = NDArray[np.bool_]
PageReader = Callable[[range], Awaitable[bytes]]


def _divide_pages(page_count: int) -> Iterator[range]:
    return (range(page, page + PAGES_PER_QUERY) for page in range(0, page_count, PAGES_PER_QUERY))


class RowHashes:
    """The hashes of a table's rows, in the order of their scan.

    They have a random seed, so a collision is independent of one in `digest`, which verifies the
    repair.
    """

    def __init__(self) -> None:
        self.digest = RowDigest()
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115

    def close(self) -> None:
        self._file.close()

    async def scan_table(self, page_count: int, read_hashes: PageReader) -> None:
        """`read_hashes` returns the result of `build_hash_scan` for some pages."""
        for pages in _divide_pages(page_count):
            pairs = np.frombuffer(await read_hashes(pages), _HASH).reshape(-1, 2)
            self.digest = self.digest.combine(RowDigest(len(pairs), int(pairs[:, 1].sum())))
            self.add_bytes(pairs[:, 0].tobytes())

    def add_bytes(self, data: bytes) -> None:
        """`data` is a part of another instance's `get_array`."""
        self._file.write(data)

    def get_array(self) -> Hashes:
        """Call once, after the last addition."""
        is_file = self._file.tell() > MAX_MEMORY_BYTES
        self._file.seek(0)
        if is_file:
            return np.memmap(self._file, _HASH, "r")
        return np.frombuffer(self._file.read(), _HASH)


def _select_partition(hashes: Hashes, partition: int, count: int) -> NDArray[np.intp]:
    """Return the indexes of the hashes in `partition`, ordered by their values."""
    indexes = np.concatenate(
        [
            start + np.flatnonzero(hashes[start : start + ROWS_PER_PASS] % count == partition)
            for start in range(0, len(hashes) + 1, ROWS_PER_PASS)
        ]
    )
    return indexes[np.argsort(hashes[indexes])]


def _find_surplus(own: Hashes, other: Hashes) -> RowMask:
    """Both are sorted. Of a value's occurrences in `own`, select those that `other` lacks."""
    occurrences = np.arange(len(own)) - np.searchsorted(own, own)
    return occurrences >= np.searchsorted(other, own, "right") - np.searchsorted(other, own)


def find_unmatched_rows(first: Hashes, second: Hashes) -> tuple[RowMask, RowMask]:
    """Return the rows of each table that the other lacks. Equal rows count separately."""
    first_mask, second_mask = np.zeros(len(first), bool), np.zeros(len(second), bool)
    count = 1 + max(len(first), len(second)) // ROWS_PER_PASS
    for partition in range(count):
        first_indexes = _select_partition(first, partition, count)
        second_indexes = _select_partition(second, partition, count)
        first_sorted = first[first_indexes].astype(np.uint64)
        second_sorted = second[second_indexes].astype(np.uint64)
        first_mask[first_indexes] = _find_surplus(first_sorted, second_sorted)
        second_mask[second_indexes] = _find_surplus(second_sorted, first_sorted)
    return first_mask, second_mask


def encode_mask(mask: RowMask) -> str:
    return base64.b64encode(zlib.compress(np.packbits(mask).tobytes(), 1)).decode()


def decode_mask(text: str, row_count: int) -> RowMask:
    bits = np.frombuffer(zlib.decompress(base64.b64decode(text)), np.uint8)
    return np.unpackbits(bits, count=row_count).view(bool)


def _format_positions(data: bytes, mask: RowMask) -> Iterator[list[bytes]]:
    positions = np.frombuffer(data, _POSITION)[: len(mask)][mask]
    for start in range(0, len(positions), POSITION_BATCH_SIZE):
        yield [b"(%d,%d)" % item for item in positions[start:][:POSITION_BATCH_SIZE].tolist()]


async def locate_rows(
    mask: RowMask, page_count: int, read_positions: PageReader
) -> AsyncIterator[list[bytes]]:
    """Yield the text of the `ctid` of each selected row, in batches.

    `read_positions` returns the result of `build_position_scan` for some pages.
    """
    for pages in _divide_pages(page_count if mask.any() else 0):
        data = await read_positions(pages)
        row_count = len(data) // _POSITION.itemsize
        for positions in _format_positions(data, mask[:row_count]):
            yield positions
        mask = mask[row_count:]
