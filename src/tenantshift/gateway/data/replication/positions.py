"""Translates WAL positions, so that a subscriber sees them rise although the server changes.

A subscriber stores the position of its last transaction, and skips all that precede it. A move's
target can have lower positions than its source.
"""

import struct
from dataclasses import dataclass

from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.replication.commands import format_lsn
from tenantshift.protocol.change_feeds import FIRST_EPOCH_SETTING, LSN_BITS

WAL_DATA, KEEPALIVE, STATUS_UPDATE = b"wkr"
_LSN = struct.Struct("!Q")
_PAYLOAD_OFFSET = 25  # after the type, two positions and a time
_XID_BYTES = 4
_STREAM_START, _STREAM_STOP, _LOGICAL_MESSAGE = b"SEM"
_PGOUTPUT_LSN_OFFSETS: dict[int, tuple[int, ...]] = {
    ord("B"): (1,),  # Begin
    ord("C"): (2, 10),  # Commit
    ord("c"): (6, 14),  # Stream Commit
    ord("A"): (9,),  # Stream Abort, which has a position only with parallel streaming
    ord("b"): (1, 9),  # Begin Prepare
    **dict.fromkeys(b"PKrp", (2, 10)),  # Prepare, its commit and rollback, and Stream Prepare
}


def build_position_error() -> FatalError:
    return FatalError(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "the subscriber's position belongs to a later copy or to another server: if the "
        f"database's setting {FIRST_EPOCH_SETTING} was reset, restore it; else subscribe again",
    )


@dataclass(frozen=True)
class PositionMap:
    """The positions of one copy. `copy_index` is 0 until a slot has moved, and changes nothing."""

    copy_index: int

    def to_client(self, lsn: int) -> int:
        return lsn and lsn + (self.copy_index << LSN_BITS)

    def to_server(self, lsn: int) -> int:
        """Return 0 for an earlier copy's position. This copy's slot begins after all of those."""
        if not self.copy_index:
            return lsn
        copy_index, server_lsn = divmod(lsn, 1 << LSN_BITS)
        if copy_index > self.copy_index:
            raise build_position_error()
        return server_lsn if copy_index == self.copy_index else 0

    def resolve_start(self, lsn: int, confirmed_lsn: int, wal_end_lsn: int) -> int:
        """Return the server's position for a subscriber's `lsn`, given those of its slot and WAL.

        A position without a counter is from the first copy, or from a direct connection to this
        one. That matters only between the two bounds, where a guess would repeat or skip changes.
        """
        if self.copy_index and confirmed_lsn < lsn <= wal_end_lsn:
            text = format_lsn(lsn).decode()
            raise FatalError(
                SqlState.NOT_IN_PREREQUISITE_STATE,
                f"position {text} can be from this server or from the tenant's former one: if the "
                f"subscriber has read from this server directly, run pg_replication_slot_advance"
                f"(SLOT, '{text}') there; else start it at position 0/0",
            )
        if (server_lsn := self.to_server(lsn)) > wal_end_lsn:  # The server would skip every change.
            raise build_position_error()
        return server_lsn


def read_lsn(body: bytes, offset: int) -> int:
    return int.from_bytes(body[offset : offset + _LSN.size])


class StreamTranslator:
    """Translates the bodies of one stream's CopyData messages."""

    def __init__(self, positions: PositionMap, plugin: bytes) -> None:
        self._positions = positions
        self._is_pgoutput = plugin == b"pgoutput"
        self._is_in_stream = False  # of an open transaction, whose messages have its ID

    def translate_reply(self, body: bytes) -> bytes:
        if not self._positions.copy_index:
            return body
        offsets = [1]
        if body[0] == WAL_DATA:
            offsets += [9, *(_PAYLOAD_OFFSET + item for item in self._list_payload_offsets(body))]
        result = bytearray(body)
        for offset in offsets:
            if offset + _LSN.size <= len(body):
                _LSN.pack_into(result, offset, self._positions.to_client(read_lsn(body, offset)))
        return bytes(result)

    def _list_payload_offsets(self, body: bytes) -> tuple[int, ...]:
        if not self._is_pgoutput or len(body) <= _PAYLOAD_OFFSET:
            return ()
        kind = body[_PAYLOAD_OFFSET]
        if kind in (_STREAM_START, _STREAM_STOP):
            self._is_in_stream = kind == _STREAM_START
        if kind == _LOGICAL_MESSAGE:
            return (2 + _XID_BYTES * self._is_in_stream,)
        return _PGOUTPUT_LSN_OFFSETS.get(kind, ())

    def translate_request(self, body: bytes) -> bytes:
        """A status update has the written, the flushed and the applied position."""
        if body[:1] != bytes([STATUS_UPDATE]) or len(body) < 1 + 3 * _LSN.size:
            return body
        result = bytearray(body)
        for offset in (1, 9, 17):
            _LSN.pack_into(result, offset, self._positions.to_server(read_lsn(body, offset)))
        return bytes(result)
