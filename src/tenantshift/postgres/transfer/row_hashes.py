"""Finds the rows that only one of two tables has, from a hash of each row.

A row is identified by its index in a sequential scan. The comparison therefore needs no key, no
index and no record of earlier changes. See journal/design/postgres-resumable-copies.md.
"""

import base64
import contextlib
import itertools
import tempfile
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tenantshift.postgres.sql.binary_copy import RowDigest
from tenantshift.protocol.errors import RefusedError

MAX_MEMORY_BYTES = 1 << 20
"""A larger array is in a temporary file."""
ROWS_PER_PARTITION = 2 << 20
"""A comparison needs about 80 bytes of memory for each."""
PAGES_PER_QUERY = 4096
POSITION_BATCH_SIZE = 5000

_HASH = np.dtype(">u8")
_ENTRY = np.dtype([("hash", np.uint64), ("index", np.intp)])
_POSITION = np.dtype([("page", ">u4"), ("item", ">u2")])  # the binary form of `tid`

Hashes = NDArray[np.uint64]
RowMask = NDArray[np.uint8]
"""One bit for each row, as from `np.packbits`."""
PageReader = Callable[[range], Awaitable[bytes]]


def _divide_pages(page_count: int) -> Iterator[range]:
    return (range(page, page + PAGES_PER_QUERY) for page in range(0, page_count, PAGES_PER_QUERY))


class SpooledArray:
    """Grows by `add_bytes`, and is then read once."""

    def __init__(self, dtype: np.dtype[Any]) -> None:
        self._dtype = dtype
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._file.close()

    def add_bytes(self, data: bytes) -> None:
        try:
            self._file.write(data)
            self._file.flush()
        except OSError as error:
            raise RefusedError(f"the agent cannot store hashes in its TMPDIR: {error}") from None

    def get_array(self) -> NDArray[Any]:
        is_file = self._file.tell() > MAX_MEMORY_BYTES
        self._file.seek(0)
        if is_file:
            return np.memmap(self._file, self._dtype, "r")
        return np.frombuffer(self._file.read(), self._dtype)


class RowHashes(SpooledArray):
    """The hashes of a table's rows, in the order of their scan.

    They have a random seed, so a collision is independent of one in `digest`, which verifies the
    repair.
    """

    def __init__(self) -> None:
        super().__init__(_HASH)
        self.digest = RowDigest()

    async def scan_table(self, page_count: int, read_hashes: PageReader) -> None:
        """`read_hashes` returns the result of `build_hash_scan` for some pages."""
        for pages in _divide_pages(page_count):
            pairs = np.frombuffer(await read_hashes(pages), _HASH).reshape(-1, 2)
            self.digest = self.digest.combine(RowDigest(len(pairs), int(pairs[:, 1].sum())))
            self.add_bytes(pairs[:, 0].tobytes())


def _iterate_partitions(hashes: Hashes, count: int) -> Iterator[tuple[Hashes, NDArray[np.intp]]]:
    """Yield the sorted hashes, and their indexes, in each of `count` equal ranges of values."""
    limits, runs = np.array([(i << 64) // count for i in range(count)], np.uint64), []
    with contextlib.closing(SpooledArray(_ENTRY)) as spool:
        for start in range(0, len(hashes) + 1, ROWS_PER_PARTITION):
            values = np.asarray(hashes[start : start + ROWS_PER_PARTITION], np.uint64)
            order, run = np.argsort(values), np.empty(len(values), _ENTRY)
            run["hash"], run["index"] = values[order], start + order
            spool.add_bytes(run.tobytes())
            runs.append(start + np.append(np.searchsorted(run["hash"], limits), len(run)))
        entries = spool.get_array()
    for starts, ends in itertools.pairwise(np.transpose(runs)):
        part = np.concatenate([entries[a:b] for a, b in zip(starts, ends, strict=True)])
        order = np.argsort(part["hash"])
        yield part["hash"][order], part["index"][order]


def _find_surplus(own: Hashes, other: Hashes) -> NDArray[np.bool_]:
    """Both are sorted. Of a value's occurrences in `own`, select those that `other` lacks."""
    occurrences = np.arange(len(own)) - np.searchsorted(own, own)
    return occurrences >= np.searchsorted(other, own, "right") - np.searchsorted(other, own)


def find_unmatched_rows(first: Hashes, second: Hashes) -> tuple[RowMask, RowMask]:
    """Return the rows of each table that the other lacks. Equal rows count separately."""
    masks = [np.zeros((len(hashes) + 7) // 8, np.uint8) for hashes in (first, second)]
    count = 1 + max(len(first), len(second)) // ROWS_PER_PARTITION
    for parts in zip(*(_iterate_partitions(h, count) for h in (first, second)), strict=True):
        for mask, (own, indexes), (other, _) in zip(masks, parts, parts[::-1], strict=True):
            selected = indexes[_find_surplus(own, other)]
            np.bitwise_or.at(mask, selected >> 3, (128 >> (selected & 7)).astype(np.uint8))
    return masks[0], masks[1]


def count_rows(mask: RowMask) -> int:
    return int(np.bitwise_count(mask).sum())


def encode_mask(mask: RowMask) -> str:
    return base64.b64encode(zlib.compress(mask.data, 1)).decode()


def decode_mask(text: str) -> RowMask:
    return np.frombuffer(zlib.decompress(base64.b64decode(text)), np.uint8)


async def locate_rows(
    mask: RowMask, page_count: int, read_positions: PageReader
) -> AsyncIterator[list[bytes]]:
    """Yield the text of the `ctid` of each selected row, in batches.

    `read_positions` returns the result of `build_position_scan` for some pages.
    """
    index = 0  # of the first row of `pages`
    for pages in _divide_pages(page_count if mask.any() else 0):
        positions = np.frombuffer(await read_positions(pages), _POSITION)
        end = index + len(positions)
        bits = np.unpackbits(mask[index // 8 : (end + 7) // 8])[index % 8 :][: len(positions)]
        positions, index = positions[np.flatnonzero(bits)], end
        for start in range(0, len(positions), POSITION_BATCH_SIZE):
            yield [b"(%d,%d)" % item for item in positions[start:][:POSITION_BATCH_SIZE].tolist()]
