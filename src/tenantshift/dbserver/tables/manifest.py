"""The manifest: the durable list of a copy's tables. Bytes that it does not cover are ignored."""

import functools
import operator
from collections.abc import Iterable
from typing import TypeVar

from msgspec import Struct

from tenantshift.dbserver.disk import Disk, read_file
from tenantshift.dbserver.envelope import CorruptDataError, decode_envelope, encode_envelope
from tenantshift.dbserver.tables.records import Change, hash_table_name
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

    def add_change(self, change: Change) -> "CopySummary":
        name_hash = hash_table_name(change.table) if change.creates_table else 0
        return CopySummary(
            change.lsn,
            self.digest ^ change.hash_delta ^ name_hash,
            self.table_count + change.creates_table,
            self.size_bytes + change.size_delta,
        )

    def add_changes(self, changes: Iterable[Change]) -> "CopySummary":
        """Skip the changes that the summary includes, and those that follow a gap."""
        summary = self
        for change in changes:
            if change.lsn == summary.lsn + 1:
                summary = summary.add_change(change)
        return summary


class _ManifestHeader(Struct):
    summary: CopySummary = CopySummary()


ManifestT = TypeVar("ManifestT", bound=_ManifestHeader)


class Manifest(_ManifestHeader):
    """Every table has all changes up to `summary.lsn`. A transfer may leave some further ahead."""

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


def read_manifest(disk: Disk, copy: CopyId, min_lsn: int = 0) -> Manifest:
    """Read a manifest that is known to have reached `min_lsn`. A copy at LSN 0 needs no file."""
    return _read_verified(disk, copy, min_lsn, Manifest)[1]


def read_encoded_manifest(disk: Disk, copy: CopyId, min_lsn: int) -> bytes:
    """Like `read_manifest`, without the cost of decoding the tables."""
    return _read_verified(disk, copy, min_lsn, _ManifestHeader)[0]


def _read_verified(
    disk: Disk, copy: CopyId, min_lsn: int, manifest_type: type[ManifestT]
) -> tuple[bytes, ManifestT]:
    path = f"{get_copy_directory(copy)}/{MANIFEST_NAME}"
    try:
        data = read_file(disk, path)
    except FileNotFoundError:
        data = encode_envelope(Manifest())
    manifest = decode_envelope(data, manifest_type, path)
    if manifest.summary.lsn < min_lsn:
        raise CorruptDataError(f"{path} has lsn={manifest.summary.lsn}, expected {min_lsn}")
    return data, manifest
