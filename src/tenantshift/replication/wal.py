"""The write-ahead log: one preallocated file, overwritten as a ring.

Overwriting allocated blocks changes no file system metadata, so a commit is one data write, and
it still succeeds on a full disk.
"""

from collections import deque
from collections.abc import Awaitable, Callable

from msgspec import Struct

from tenantshift.protocol.types import LogPosition
from tenantshift.replication import wal_format
from tenantshift.replication.wal_format import HEADER_BYTES, Frame, LogEntry, WalHeader

DEFAULT_WAL_BYTES = 32 << 20
ZERO_FILL_BYTES = 4 << 20

WriteDurably = Callable[[int, bytes], Awaitable[None]]
"""Writes bytes at an offset of the WAL file, and syncs them."""


class DamagedWalError(Exception):
    """Entries that had been synced cannot be read."""


class _Extent(Struct, frozen=True, gc=False):
    """A frame that recovery may still need. Collecting thousands of tuples takes 4-10 ms."""

    offset: int
    end_offset: int
    previous_index: int


async def initialize_wal(write_durably: WriteDurably, header: WalHeader) -> None:
    """Allocate an empty WAL. The header is valid only once the whole file is allocated."""
    for offset in range(0, header.size_bytes, ZERO_FILL_BYTES):
        await write_durably(offset, bytes(min(ZERO_FILL_BYTES, header.size_bytes - offset)))
    await write_durably(0, wal_format.encode_header(header))


class WriteAheadLog:
    """Call `recover_entries` first. Only one frame is written at a time."""

    def __init__(self, write_durably: WriteDurably, header: WalHeader) -> None:
        self.size_bytes = header.size_bytes
        self.used_bytes = 0
        self.fenced_generation = 0  # of the last durable frame
        self._write_durably = write_durably
        self._marker = header.marker
        self._extents: deque[_Extent] = deque()
        self._sequence = 0

    def recover_entries(self, contents: bytes, checkpoint: LogPosition) -> list[LogEntry]:
        """Return the entries after `checkpoint`, given the file's `contents`.

        A torn last frame is ignored, because it was never acknowledged. Any other missing frame
        raises `DamagedWalError`.
        """
        frames = self._recover_frames(contents, checkpoint)
        if not frames:
            return []
        self.fenced_generation = frames[-1].fenced_generation
        entries = [LogEntry(frames[0].previous, [])]
        for frame in frames:
            del entries[frame.previous.index - frames[0].previous.index + 1 :]
            if entries[-1].position != frame.previous:
                raise DamagedWalError(f"the WAL lacks the entry at position {frame.previous}")
            entries += frame.entries
        del entries[: checkpoint.index - frames[0].previous.index]
        # The checkpoint is not in the WAL if it is a snapshot from another member.
        return entries[1:] if entries and entries[0].position == checkpoint else []

    def _recover_frames(self, contents: bytes, checkpoint: LogPosition) -> list[Frame]:
        """Return the frames from the last one that starts at or before `checkpoint`."""
        found = wal_format.find_blocks(contents, self._marker, HEADER_BYTES)
        blocks = {block.number: block for block in found}
        self._sequence = max(blocks, default=0)
        frames: list[Frame] = []
        while blocks and (not frames or frames[-1].previous.index > checkpoint.index):
            block = blocks.get(self._sequence - len(frames))
            if block is None:
                raise DamagedWalError(
                    f"WAL frame {self._sequence - len(frames)} of {self._sequence} is unreadable, "
                    f"and the checkpoint at position {checkpoint} does not cover it"
                )
            frames.append(wal_format.decode_frame(contents, block))
            previous_index = frames[-1].previous.index
            self._extents.appendleft(_Extent(block.offset, block.end_offset, previous_index))
            self.used_bytes += block.end_offset - block.offset
        return frames[::-1]

    def release_space(self, checkpoint: LogPosition) -> None:
        """Allow overwriting the frames that a recovery from `checkpoint` does not read."""
        extents = self._extents
        while len(extents) > 1 and extents[1].previous_index <= checkpoint.index:
            extent = extents.popleft()
            self.used_bytes -= extent.end_offset - extent.offset

    async def write_frame(self, frame: Frame) -> bool:
        """Make `frame` durable. Return False, with nothing written, if the ring is full."""
        data = wal_format.encode_frame(self._marker, self._sequence + 1, frame)
        offset = self._find_free_offset(len(data))
        if offset is None:
            return False
        self._sequence += 1
        self._extents.append(_Extent(offset, offset + len(data), frame.previous.index))
        self.used_bytes += len(data)
        await self._write_durably(offset, data)
        self.fenced_generation = frame.fenced_generation
        return True

    def _find_free_offset(self, size_bytes: int) -> int | None:
        if not self._extents:
            return HEADER_BYTES
        head, tail = self._extents[-1].end_offset, self._extents[0].offset
        free = [(head, tail)] if head <= tail else [(head, self.size_bytes), (HEADER_BYTES, tail)]
        return next((start for start, end in free if start + size_bytes <= end), None)
