"""The checkpoint file: a snapshot of the store, which lets the WAL be overwritten."""

import asyncio

from msgspec import Struct

from tenantshift.dbserver.disk import Disk, read_file, replace_file
from tenantshift.dbserver.envelope import decode_envelope, encode_envelope
from tenantshift.dbserver.store.state import Snapshot
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import EMPTY_LOG_POSITION, LogPosition

CHECKPOINT_PATH = "checkpoint"


class _Checkpoint(Struct, frozen=True):
    position: LogPosition
    snapshot: Snapshot


class CheckpointFile:
    def __init__(self, disk: Disk) -> None:
        self.position = EMPTY_LOG_POSITION  # of the durable checkpoint
        self._disk = disk
        self.lock = asyncio.Lock()

    def load_snapshot(self) -> Snapshot | None:
        """Return None if no checkpoint was written. Raises `CorruptDataError` if it is damaged."""
        try:
            data = read_file(self._disk, CHECKPOINT_PATH)
        except FileNotFoundError:
            return None
        checkpoint = decode_envelope(data, _Checkpoint, CHECKPOINT_PATH)
        self.position = checkpoint.position
        return checkpoint.snapshot

    async def write_snapshot(self, position: LogPosition, snapshot: Snapshot) -> None:
        """Encodes `snapshot` before it suspends. The caller holds `lock`."""
        data = encode_envelope(_Checkpoint(position, snapshot))
        reach_failpoint("storage.before_checkpoint")
        await replace_file(self._disk, CHECKPOINT_PATH, data)
        reach_failpoint("storage.after_checkpoint")
        self.position = position
