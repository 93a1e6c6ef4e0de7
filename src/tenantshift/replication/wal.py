"""The write-ahead log: one preallocated file, overwritten as a ring.

Overwriting allocated blocks changes no file system metadata, so a commit is one data write, and
it still succeeds on a full disk.
"""

from collections import deque
from collections.abc import Awaitable, Callable

from msgspec import Struct

from tenantshift.protocol.membership import EMPTY_ORDER
from tenantshift.protocol.types import LogPosition
from tenantshift.replication import wal_format
from tenantshift.replication.wal_format import HEADER_BYTES, Block, Frame, LogEntry, WalHeader

DEFAULT_WAL_BYTES = 32 << 20
ZERO_FILL_BYTES = 4 << 20

WriteDurably = Callable[[int, bytes], Awaitable[None]]
"""Writes bytes at an offset of the WAL file, and syncs the whole file."""

_Range = tuple[int, int]  # a start offset and an end offset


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
    """Call `recover_entries` first. Only one frame is written at a time.

    A damaged last frame looks like a torn one. With `write_duplicate`, each frame is therefore also
    written to the far end of the free space, in the same sync. A duplicate is kept only until the
    next frame is durable, whose presence then proves that its predecessor was synced.
    """

    def __init__(
        self,
        write_durably: WriteDurably,
        header: WalHeader,
        write_duplicate: Callable[[int, bytes], None] | None = None,
    ) -> None:
        self.size_bytes = header.size_bytes
        self.fenced_generation = 0  # of the last durable frame
        self.revoked_order = EMPTY_ORDER  # likewise
        self._write_durably = write_durably
        self._write_duplicate = write_duplicate
        self._marker = header.marker
        self._duplicate_marker = bytes(byte ^ 0xFF for byte in header.marker)
        self._extents: deque[_Extent] = deque()
        self._duplicate_range = (0, 0)  # of the last frame
        self._frame_to_rewrite: Frame | None = None  # Only its duplicate is readable.
        self._sequence = 0

    @property
    def used_bytes(self) -> int:
        """The part of the ring that only a checkpoint can free, with its gaps."""
        free_bytes = sum(end - start for start, end in self._list_free_ranges())
        return self.size_bytes - HEADER_BYTES - free_bytes

    def recover_entries(self, contents: bytes, checkpoint: LogPosition) -> list[LogEntry]:
        """Return the entries after `checkpoint`, given the file's `contents`.

        An unreadable last frame without a duplicate counts as torn, and is ignored. Any other
        missing frame raises `DamagedWalError`.
        """
        frames = self._recover_frames(contents, checkpoint)
        if not frames:
            return []
        self.fenced_generation = frames[-1].fenced_generation
        self.revoked_order = frames[-1].revoked_order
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
        if duplicate := self._find_last_duplicate(contents):
            self._duplicate_range = (duplicate.offset, duplicate.end_offset)
            if duplicate.number > self._sequence:
                self._frame_to_rewrite = wal_format.decode_frame(contents, duplicate)
                self._sequence = duplicate.number - 1
                frames.append(self._frame_to_rewrite)
        number = self._sequence
        while frames[-1].previous.index > checkpoint.index if frames else blocks:
            if number not in blocks:
                raise DamagedWalError(
                    f"WAL frame {number} of {self._sequence} is unreadable, "
                    f"and the checkpoint at position {checkpoint} does not cover it"
                )
            block, number = blocks[number], number - 1
            frames.append(wal_format.decode_frame(contents, block))
            previous_index = frames[-1].previous.index
            self._extents.appendleft(_Extent(block.offset, block.end_offset, previous_index))
        return frames[::-1]

    def _find_last_duplicate(self, contents: bytes) -> Block | None:
        if self._write_duplicate is None:
            return None
        duplicates = wal_format.find_blocks(contents, self._duplicate_marker, HEADER_BYTES)
        return max((block for block in duplicates if block.number >= self._sequence), default=None)

    def release_space(self, checkpoint: LogPosition) -> None:
        """Allow overwriting the frames that a recovery from `checkpoint` does not read."""
        extents = self._extents
        while len(extents) > 1 and extents[1].previous_index <= checkpoint.index:
            extents.popleft()

    async def write_frame(self, frame: Frame) -> bool:
        """Make `frame` durable. Return False, without writing it, if the ring is full."""
        if self._frame_to_rewrite is not None:
            if not await self._append_frame(self._frame_to_rewrite):
                return False
            self._frame_to_rewrite = None
        return await self._append_frame(frame)

    async def _append_frame(self, frame: Frame) -> bool:
        data = wal_format.encode_frame(self._marker, self._sequence + 1, frame)
        free_ranges = _exclude_range(self._list_free_ranges(), *self._duplicate_range)
        fitting = [(start, end) for start, end in free_ranges if end - start >= len(data)]
        if not fitting:
            return False
        offset, duplicate_end = fitting[0][0], fitting[-1][1]
        if self._write_duplicate is not None:
            if len(fitting) == 1 and duplicate_end - offset < 2 * len(data):
                return False
            self._duplicate_range = (duplicate_end - len(data), duplicate_end)
            duplicate = self._duplicate_marker + data[wal_format.MARKER_BYTES :]
            self._write_duplicate(self._duplicate_range[0], duplicate)
        self._sequence += 1
        self._extents.append(_Extent(offset, offset + len(data), frame.previous.index))
        await self._write_durably(offset, data)
        self.fenced_generation, self.revoked_order = frame.fenced_generation, frame.revoked_order
        return True

    def _list_free_ranges(self) -> list[_Range]:
        """Return the ranges after the last frame, in ring order."""
        if not self._extents:
            return [(HEADER_BYTES, self.size_bytes)]
        head, tail = self._extents[-1].end_offset, self._extents[0].offset
        return [(head, tail)] if head <= tail else [(head, self.size_bytes), (HEADER_BYTES, tail)]


def _exclude_range(ranges: list[_Range], excluded_start: int, excluded_end: int) -> list[_Range]:
    """Return the parts of `ranges` outside the excluded range. An empty part has `end <= start`."""
    return [
        part
        for start, end in ranges
        for part in ((start, min(end, excluded_start)), (max(start, excluded_end), end))
    ]
