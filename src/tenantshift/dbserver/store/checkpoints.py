"""The checkpoint file: a snapshot of the store, which lets the WAL be overwritten."""

import asyncio
import itertools
import struct
from collections.abc import Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.disk import (
    Disk,
    commit_replacement,
    get_replacement_path,
    open_descriptor,
    read_file,
)
from tenantshift.dbserver.envelope import decode_envelope, write_envelope
from tenantshift.dbserver.store.copy import estimate_change_bytes
from tenantshift.dbserver.store.state import MemberSnapshot
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition

CHECKPOINT_PATH = "checkpoint"
_CHUNK_BYTES = 1024 * 1024
_ARRAY_HEADER = struct.Struct(">BI")  # MessagePack's "array 32": 0xDD and the item count
_encode = msgspec.msgpack.Encoder().encode


class _Checkpoint(Struct, frozen=True, array_like=True):
    """The changes of all copies come last, so that they can be encoded in chunks."""

    position: LogPosition
    snapshot: MemberSnapshot  # without changes
    change_counts: list[int]  # of each copy
    changes: list[RowChange]


def _encode_checkpoint(position: LogPosition, snapshot: MemberSnapshot) -> Iterator[bytes]:
    """Return the chunks of a `_Checkpoint`. Later changes to `snapshot` do not affect them."""
    changes = [copy.changes.copy() for copy in snapshot.copies]
    counts = list(map(len, changes))
    copies = [replace(copy, changes=[]) if copy.changes else copy for copy in snapshot.copies]
    array_header = msgspec.Raw(_ARRAY_HEADER.pack(0xDD, sum(counts)))
    prefix = _encode((position, replace(snapshot, copies=copies), counts, array_header))
    batches = split_batches(itertools.chain(*changes), _CHUNK_BYTES, estimate_change_bytes)
    return itertools.chain([prefix], (b"".join(map(_encode, batch)) for batch in batches))


class CheckpointFile:
    def __init__(self, disk: Disk) -> None:
        self.position = EMPTY_LOG_POSITION  # of the durable checkpoint
        self._disk = disk
        self.lock = asyncio.Lock()

    def load_snapshot(self) -> MemberSnapshot | None:
        """Return None if no checkpoint was written. Raises `CorruptDataError` if it is damaged."""
        try:
            data = read_file(self._disk, CHECKPOINT_PATH)
        except FileNotFoundError:
            return None
        checkpoint = decode_envelope(data, _Checkpoint, CHECKPOINT_PATH)
        self.position = checkpoint.position
        changes = iter(checkpoint.changes)
        for copy, count in zip(checkpoint.snapshot.copies, checkpoint.change_counts, strict=True):
            copy.changes.extend(itertools.islice(changes, count))
        return checkpoint.snapshot

    async def write_snapshot(self, position: LogPosition, snapshot: MemberSnapshot) -> None:
        """Copies `snapshot` before it suspends. The caller holds `lock`."""
        chunks = _encode_checkpoint(position, snapshot)
        reach_failpoint("storage.before_checkpoint")
        path = get_replacement_path(CHECKPOINT_PATH)
        with open_descriptor(self._disk, path, create=True) as descriptor:
            await write_envelope(self._disk, descriptor, chunks)
        await commit_replacement(self._disk, CHECKPOINT_PATH)
        reach_failpoint("storage.after_checkpoint")
        self.position = position
