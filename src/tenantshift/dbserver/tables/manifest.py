"""The manifest: the durable list of a copy's tables. Bytes that it does not cover are ignored.

The file is the size of the header, the header, and blocks of entries that are sorted by table.
"""

import bisect
import functools
import math
import operator
from collections.abc import Callable, Iterable
from typing import Self

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from tenantshift.dbserver.disk import Disk, open_descriptor, read_file
from tenantshift.dbserver.envelope import CorruptDataError, decode_envelope, encode_envelope
from tenantshift.dbserver.tables.records import RowChange, hash_table_name
from tenantshift.protocol.errors import BudgetExceededError
from tenantshift.protocol.names import NAME_PATTERN, validate_name
from tenantshift.protocol.types import CopyId, Footprint

TENANTS_DIRECTORY = "tenants"
MANIFEST_NAME = "MANIFEST"  # Table names are lower case, so none collides with it.
COPY_OVERHEAD_FILE_COUNT = 3  # the directory, the manifest and its replacement
MAX_TABLE_COUNT = 500_000  # A manifest is sent in one RPC frame.


class TableEntry(Struct, frozen=True, array_like=True, gc=False):
    """A table's records are the bytes from `offset` to `end` of its file."""

    lsn: int  # of the table's last change
    offset: int
    size: int
    crc: int  # CRC-32 of those bytes, which can be extended without reading them
    live_size: int  # of the records that are neither overwritten nor tombstones
    content_hash: int  # XOR of the name's hash and the live records' checksums

    @property
    def end(self) -> int:
        return self.offset + self.size


class CopySummary(Struct, frozen=True, array_like=True, gc=False):
    """The contents of a copy at one LSN. It is the same on every member and server."""

    lsn: int = 0
    digest: int = 0  # XOR of the tables' content hashes
    table_count: int = 0
    size_bytes: int = 0  # of the live records

    @property
    def footprint(self) -> Footprint:
        return Footprint(self.table_count + COPY_OVERHEAD_FILE_COUNT, self.size_bytes)

    def add_change(self, change: RowChange) -> "CopySummary":
        name_hash = hash_table_name(change.table) if change.creates_table else 0
        return CopySummary(
            change.lsn,
            self.digest ^ change.hash_delta ^ name_hash,
            self.table_count + change.creates_table,
            self.size_bytes + change.size_delta,
        )

    def add_changes(self, changes: Iterable[RowChange]) -> "CopySummary":
        """Skip the changes that the summary includes, and those that follow a gap."""
        summary = self
        for change in changes:
            if change.previous_lsn == summary.lsn:
                summary = summary.add_change(change)
        return summary


class Manifest(Struct):
    """Every table has all changes up to `summary.lsn`. A transfer may leave some further ahead."""

    summary: CopySummary = CopySummary()
    tables: dict[str, TableEntry] = {}

    def compute_summary(self) -> CopySummary:
        entries = self.tables.values()
        return CopySummary(
            lsn=max((entry.lsn for entry in entries), default=0),
            digest=functools.reduce(operator.xor, (entry.content_hash for entry in entries), 0),
            table_count=len(entries),
            size_bytes=sum(entry.live_size for entry in entries),
        )

    def advance_summary(self, summary: CopySummary) -> None:
        """Record that the tables have reached `summary`, after checking it against them."""
        actual = self.compute_summary()
        if actual.lsn <= summary.lsn and actual != summary:
            raise CorruptDataError(f"the tables add up to {actual}, expected {summary}")
        if summary.lsn > self.summary.lsn:
            self.summary = summary


def check_table_count(tenant: str, table_count: int) -> None:
    if table_count > MAX_TABLE_COUNT:
        raise BudgetExceededError(
            f"tenant {tenant} would have {table_count} tables; the limit is {MAX_TABLE_COUNT}"
        )


def get_copy_directory(copy: CopyId) -> str:
    validate_name("tenant", copy.tenant)
    return f"{TENANTS_DIRECTORY}/{copy}"


def parse_copy_directory_name(name: str) -> CopyId | None:
    tenant, _, epoch = name.partition(".")
    if not (NAME_PATTERN.fullmatch(tenant) and epoch.isdecimal()):
        return None
    copy = CopyId(tenant, int(epoch))
    return copy if str(copy) == name else None


def list_copy_directories(disk: Disk) -> list[CopyId]:
    names = disk.list_directory(TENANTS_DIRECTORY)
    return list(filter(None, map(parse_copy_directory_name, names)))


class _Block(Struct, frozen=True, array_like=True, gc=False):
    """The entries from `first_table` on. `offset` is relative to the end of the header."""

    first_table: str
    offset: int
    size: int
    checksum: int


class _ManifestHeader(Struct, frozen=True):
    summary: CopySummary
    blocks: list[_Block]


_HEADER_SIZE_BYTES = 4
_decode_entries = msgspec.msgpack.Decoder(dict[str, TableEntry]).decode


def _get_sort_key(table: str) -> tuple[int, str]:
    """Numbered tables keep the order of their creation, and so of their inodes."""
    return len(table), table


def encode_manifest(manifest: Manifest) -> bytes:
    """Blocks of about the square root of the table count minimize the cost of one lookup."""
    tables = sorted(manifest.tables, key=_get_sort_key)
    blocks, body = [], bytearray()
    block_table_count = math.isqrt(len(tables)) + 1
    for start in range(0, len(tables), block_table_count):
        names = tables[start : start + block_table_count]
        data = msgspec.msgpack.encode({name: manifest.tables[name] for name in names})
        blocks.append(_Block(names[0], len(body), len(data), xxh3_64_intdigest(data)))
        body += data
    header = encode_envelope(_ManifestHeader(manifest.summary, blocks))
    return len(header).to_bytes(_HEADER_SIZE_BYTES, "little") + header + body


class _ManifestReader:
    """Verifies the parts of an encoded manifest that it reads with `read_at(offset, size)`."""

    def __init__(
        self, read_at: Callable[[int, int], bytes], size: int, description: str, min_lsn: int
    ) -> None:
        self._read_at = read_at
        self._description = description
        header_size = min(size, int.from_bytes(read_at(0, _HEADER_SIZE_BYTES), "little"))
        header = decode_envelope(
            read_at(_HEADER_SIZE_BYTES, header_size), _ManifestHeader, description
        )
        self.summary, self.blocks = header.summary, header.blocks
        self._body_offset = _HEADER_SIZE_BYTES + header_size
        body_size = self.blocks[-1].offset + self.blocks[-1].size if self.blocks else 0
        if size != (expected_size := self._body_offset + body_size):
            raise CorruptDataError(f"{description} has {size} bytes, expected {expected_size}")
        if self.summary.lsn < min_lsn:
            raise CorruptDataError(f"{description} has lsn={self.summary.lsn}, expected {min_lsn}")

    @classmethod
    def from_bytes(cls, data: bytes, description: str, min_lsn: int) -> Self:
        return cls(
            lambda offset, size: data[offset : offset + size], len(data), description, min_lsn
        )

    def read_block(self, block: _Block) -> bytes:
        data = self._read_at(self._body_offset + block.offset, block.size)
        if xxh3_64_intdigest(data) != block.checksum:
            raise CorruptDataError(f"{self._description} does not match its checksum")
        return data


def decode_manifest(data: bytes, description: str, min_lsn: int = 0) -> Manifest:
    """`description` names the origin of `data` in error messages."""
    reader = _ManifestReader.from_bytes(data, description, min_lsn)
    manifest = Manifest(reader.summary)
    for block in reader.blocks:
        manifest.tables.update(_decode_entries(reader.read_block(block)))
    return manifest


def _get_manifest_path(copy: CopyId) -> str:
    return f"{get_copy_directory(copy)}/{MANIFEST_NAME}"


def _read_manifest_file(disk: Disk, path: str) -> bytes:
    try:
        return read_file(disk, path)
    except FileNotFoundError:
        return encode_manifest(Manifest())


def read_manifest(disk: Disk, copy: CopyId, min_lsn: int = 0) -> Manifest:
    """Read a manifest that is known to have reached `min_lsn`. A copy at LSN 0 needs no file."""
    path = _get_manifest_path(copy)
    return decode_manifest(_read_manifest_file(disk, path), path, min_lsn)


def read_encoded_manifest(disk: Disk, copy: CopyId, min_lsn: int) -> bytes:
    """Like `read_manifest`, without the cost of decoding the tables."""
    path = _get_manifest_path(copy)
    data = _read_manifest_file(disk, path)
    reader = _ManifestReader.from_bytes(data, path, min_lsn)
    for block in reader.blocks:
        reader.read_block(block)
    return data


def _read_entries(
    disk: Disk, copy: CopyId, min_lsn: int, select_index: Callable[[list[_Block]], int]
) -> dict[str, TableEntry]:
    """Like `read_manifest`, but reads only the header and one block, which need not exist."""
    path = _get_manifest_path(copy)
    try:
        with open_descriptor(disk, path) as descriptor:
            read_at = functools.partial(disk.read_at, descriptor)
            reader = _ManifestReader(read_at, disk.get_file_size(descriptor), path, min_lsn)
            if 0 <= (index := select_index(reader.blocks)) < len(reader.blocks):
                return _decode_entries(reader.read_block(reader.blocks[index]))
    except FileNotFoundError:
        if min_lsn > 0:
            raise CorruptDataError(f"{path} is missing, expected lsn={min_lsn}") from None
    return {}


def read_manifest_block(
    disk: Disk, copy: CopyId, min_lsn: int, index: int
) -> dict[str, TableEntry]:
    """Return no entries for an `index` after the last block."""
    return _read_entries(disk, copy, min_lsn, lambda blocks: index)


def read_table_entry(disk: Disk, copy: CopyId, min_lsn: int, table: str) -> TableEntry | None:
    def select_index(blocks: list[_Block]) -> int:
        key = _get_sort_key(table)
        return bisect.bisect(blocks, key, key=lambda block: _get_sort_key(block.first_table)) - 1

    return _read_entries(disk, copy, min_lsn, select_index).get(table)
