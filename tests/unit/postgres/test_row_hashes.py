import asyncio
import struct
from collections import Counter

import numpy as np
import pytest

from tenantshift.postgres.transfer import row_hashes


@pytest.mark.parametrize("rows_per_pass", [7, 1 << 20])
@pytest.mark.parametrize("lengths", [(0, 0), (0, 5), (5, 0), (200, 200), (300, 140)])
def test_unmatched_rows_are_the_differences_of_two_multisets(monkeypatch, rows_per_pass, lengths):
    monkeypatch.setattr(row_hashes, "ROWS_PER_PASS", rows_per_pass)
    generator = np.random.default_rng(1)
    values = generator.integers(2**64, size=60, dtype=np.uint64)
    first, second = (generator.choice(values, length) for length in lengths)

    first_mask, second_mask = row_hashes.find_unmatched_rows(first, second)

    assert Counter(first[first_mask]) == Counter(first) - Counter(second)
    assert Counter(second[second_mask]) == Counter(second) - Counter(first)
    decoded = row_hashes.decode_mask(row_hashes.encode_mask(first_mask), len(first))
    assert np.array_equal(decoded, first_mask)


@pytest.mark.parametrize("row_count", [3, row_hashes.MAX_MEMORY_BYTES // 8 + 1])
def test_hashes_are_returned_from_memory_and_from_a_file(row_count):
    expected, hashes = np.arange(row_count, dtype=">u8"), row_hashes.RowHashes()
    hashes.add_bytes(expected[:2].tobytes())
    hashes.add_bytes(expected[2:].tobytes())
    assert np.array_equal(hashes.get_array(), expected)
    hashes.close()


def test_rows_are_located_across_page_ranges(monkeypatch):
    monkeypatch.setattr(row_hashes, "PAGES_PER_QUERY", 2)
    positions = [(0, 1), (0, 3), (1, 2), (4, 1), (4, 300)]

    async def read_positions(pages):
        return b"".join(struct.pack("!IH", *item) for item in positions if item[0] in pages)

    async def locate_rows():
        mask = np.array([0, 1, 0, 0, 1], bool)
        return [batch async for batch in row_hashes.locate_rows(mask, 5, read_positions)]

    assert asyncio.run(locate_rows()) == [[b"(0,3)"], [b"(4,300)"]]
