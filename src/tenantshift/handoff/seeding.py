"""The rows of a seeded tenant. They depend only on its name, so any reader can check them."""

import hashlib
from collections.abc import Iterator

SEED_ROW_BYTES = 8192


def list_seed_tables(table_count: int, size_bytes: int) -> Iterator[tuple[str, int]]:
    """Yield the name of each table and the total size of its values."""
    for index in range(table_count):
        yield f"seed-{index}", size_bytes // table_count + (index < size_bytes % table_count)


def generate_seed_rows(tenant: str, table: str, size_bytes: int) -> Iterator[tuple[str, bytes]]:
    """Yield the keys and incompressible values of one table."""
    for index, offset in enumerate(range(0, size_bytes, SEED_ROW_BYTES)):
        generator = hashlib.shake_128(f"{tenant}/{table}/{index}".encode())
        yield str(index), generator.digest(min(SEED_ROW_BYTES, size_bytes - offset))
