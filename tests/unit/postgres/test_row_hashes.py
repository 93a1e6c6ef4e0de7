import asyncio
import struct
import tempfile
from collections import Counter
from contextlib import closing

import numpy as np
import pytest

from tenantshift.postgres.transfer import row_hashes
from tenantshift.protocol.errors import RefusedError


@pytest.mark.parametrize("partition_size", [7, 1 << 20])
@pytest.mark.parametrize("lengths", [(0, 0), (0, 5), (5, 0), (200, 200), (300, 140)])
def test_unmatched_rows_are_the_differences_of_two_multisets(monkeypatch, partition_size, lengths):
    monkeypatch.setattr(row_hashes, "ROWS_PER_PARTITION", partition_size)
    generator = np.random.default_rng(1)
    values = generator.integers(2**64, size=60, dtype=np.uint64)
    first, second = (generator.choice(values, length) for length in lengths)

    masks = row_hashes.find_unmatched_rows(first, second)

    for mask, own, other in zip(masks, (first, second), (second, first), strict=True):
        mask = row_hashes.decode_mask(row_hashes.encode_mask(mask))
        selected = own[np.flatnonzero(np.unpackbits(mask))]
        assert Counter(selected) == Counter(own) - Counter(other)
        assert row_hashes.count_rows(mask) == len(selected)


@pytest.mark.parametrize("row_count", [3, row_hashes.MAX_MEMORY_BYTES // 8 + 1])
def test_hashes_are_returned_from_memory_and_from_a_file(row_count):
    expected, hashes = np.arange(row_count, dtype=">u8"), row_hashes.RowHashes()
    hashes.add_bytes(expected[:2].tobytes())
    hashes.add_bytes(expected[2:].tobytes())
    assert np.array_equal(hashes.get_array(), expected)
    hashes.close()


def test_missing_temporary_directory_is_named(monkeypatch, tmp_path):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    with closing(row_hashes.RowHashes()) as hashes, pytest.raises(RefusedError, match="TMPDIR"):
        hashes.add_bytes(bytes(2 * row_hashes.MAX_MEMORY_BYTES))


def test_rows_are_located_across_page_ranges(monkeypatch):
    monkeypatch.setattr(row_hashes, "PAGES_PER_QUERY", 2)
    positions = [(0, 1), (0, 3), (1, 2), (4, 1), (4, 300)]

    async def read_positions(pages):
        return b"".join(struct.pack("!IH", *item) for item in positions if item[0] in pages)

    async def locate_rows():
        mask = np.packbits([0, 1, 0, 0, 1])
        return [batch async for batch in row_hashes.locate_rows(mask, 5, read_positions)]

    assert asyncio.run(locate_rows()) == [[b"(0,3)"], [b"(4,300)"]]
