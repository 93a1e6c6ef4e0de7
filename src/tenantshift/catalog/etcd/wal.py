"""Marks every entry in the write-ahead log of a stopped etcd member as committed.

`--force-new-cluster` discards the entries after the member's commit index. Raft does not sync that
index before a write is acknowledged, so after a power loss the flag alone loses the last writes.
Committing the whole log is what its member would do after winning an election.

A log segment is a sequence of frames: a 64-bit length, a protobuf `Record(type, crc, data)`, and
padding to 8 bytes. Each `crc` extends the previous one with the record's data.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

_METADATA_TYPE, _ENTRY_TYPE, _STATE_TYPE, _CRC_TYPE, _SNAPSHOT_TYPE = 1, 2, 3, 4, 5
_CONF_CHANGE_ENTRY_TYPE = 1
_ADD_VOTER_CHANGE_TYPE = 0
_FRAME_HEADER_BYTES = 8
_SECTOR_BYTES = 512
_VARINT_WIRE_TYPE, _BYTES_WIRE_TYPE = 0, 2


class CorruptLogError(Exception):
    """The log is missing, or is damaged in a way that an interrupted write cannot explain."""


class LogEnd(NamedTuple):
    """The last entry of a log. As in a Raft election, the greater one is the newer."""

    term: int
    entry_index: int


class _WalRecord(NamedTuple):
    record_type: int
    crc: int
    data: bytes
    end_offset: int


def commit_whole_log(data_directory: Path) -> LogEnd:
    """Append a state record whose commit index is the last entry's. Idempotent."""
    # A new segment has no entry yet, so the one before it is read too.
    paths = sorted(data_directory.glob("member/wal/*.wal"))[-2:]
    log_end, last_record = LogEnd(0, 0), None
    state: dict[int, Any] = {}  # HardState(term, vote, commit)
    for path in paths:
        last_record = None
        for last_record in _read_records(path):
            if last_record.record_type == _STATE_TYPE:
                state = _decode_fields(last_record.data)
            else:
                log_end = _advance_log_end(log_end, last_record)
    if last_record is None:
        raise CorruptLogError(f"{data_directory} has no readable log segment")
    if log_end.entry_index > state.get(3, 0):
        state |= {1: max(state.get(1, 0), log_end.term), 3: log_end.entry_index}
        _append_state(paths[-1], last_record, _encode_fields(state))
    return log_end


def has_own_promotion(data_directory: Path) -> bool:
    """Whether the log has an entry or a snapshot that makes its member, a learner, a voter."""
    member_id = promotion_index = None
    for path in sorted(data_directory.glob("member/wal/*.wal")):
        for record in _read_records(path):
            if record.record_type == _METADATA_TYPE:
                member_id = _decode_fields(record.data)[1]  # Metadata(node_id, cluster_id)
            elif record.record_type == _SNAPSHOT_TYPE:
                if member_id in _read_snapshot_voters(data_directory, record):
                    return True
            elif record.record_type == _ENTRY_TYPE:
                entry = _decode_fields(record.data)
                if promotion_index is not None and entry[3] <= promotion_index:
                    promotion_index = None  # A later leader has overwritten it.
                if entry[1] == _CONF_CHANGE_ENTRY_TYPE:
                    change = _decode_fields(entry[4])  # ConfChange(id, type, node_id, context)
                    if (change[2], change[3]) == (_ADD_VOTER_CHANGE_TYPE, member_id):
                        promotion_index = entry[3]
    return promotion_index is not None


def _read_snapshot_voters(data_directory: Path, record: _WalRecord) -> list[int]:
    """Return no member IDs if the file of the snapshot in `record` is purged or damaged."""
    term, index = _advance_log_end(LogEnd(0, 0), record)
    try:
        message = (data_directory / f"member/snap/{term:016x}-{index:016x}.snap").read_bytes()
        # File(crc, snapshot), Snapshot(data, metadata), Metadata(conf_state), ConfState(voters)
        for number in (2, 2, 1):
            message = _decode_fields(message)[number]
        return [value for number, value in _iterate_fields(message) if number == 1]
    except (FileNotFoundError, LookupError, TypeError):
        return []


def _advance_log_end(log_end: LogEnd, record: _WalRecord) -> LogEnd:
    if record.record_type == _ENTRY_TYPE:
        entry = _decode_fields(record.data)  # Entry(type, term, index, data)
        return LogEnd(term=entry[2], entry_index=entry[3])
    if record.record_type == _SNAPSHOT_TYPE:
        snapshot = _decode_fields(record.data)  # Snapshot(index, term)
        return max(log_end, LogEnd(term=snapshot[2], entry_index=snapshot[1]))
    return log_end


def _read_records(path: Path) -> Iterator[_WalRecord]:
    """Yield the records before the preallocated space, or before a torn write."""
    content, offset, crc = path.read_bytes(), 0, 0
    while size := int.from_bytes(content[offset : offset + _FRAME_HEADER_BYTES - 1], "little"):
        start = offset + _FRAME_HEADER_BYTES
        offset = start + size + -size % _FRAME_HEADER_BYTES
        record = _decode_record(content[start : start + size], crc, offset)
        if record is None:
            if offset <= len(content) and not _has_unwritten_sector(content, start, offset):
                raise CorruptLogError(f"{path} has a corrupt record at offset={start}")
            return
        crc = record.crc
        yield record


def _decode_record(encoded: bytes, previous_crc: int, end_offset: int) -> _WalRecord | None:
    try:
        fields = _decode_fields(encoded)
        record = _WalRecord(fields[1], fields[2], fields.get(3, b""), end_offset)
        is_intact = record.crc == google_crc32c.extend(previous_crc, record.data)
    except (LookupError, TypeError):
        return None
    return record if is_intact or record.record_type == _CRC_TYPE else None


def _has_unwritten_sector(content: bytes, start: int, end: int) -> bool:
    sectors = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return not all(any(content[max(start, s) : min(end, s + _SECTOR_BYTES)]) for s in sectors)


def _append_state(path: Path, last_record: _WalRecord, state: bytes) -> None:
    crc = google_crc32c.extend(last_record.crc, state)
    record = _encode_fields({1: _STATE_TYPE, 2: crc, 3: state})
    padding_bytes = -len(record) % _FRAME_HEADER_BYTES
    length_field = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
    with path.open("r+b") as file:
        file.truncate(last_record.end_offset)
        file.seek(last_record.end_offset)
        file.write(
            length_field.to_bytes(_FRAME_HEADER_BYTES, "little") + record + bytes(padding_bytes)
        )
        file.flush()
        os.fsync(file.fileno())


def _decode_fields(message: bytes) -> dict[int, Any]:
    """Decode a protobuf message of integers and byte strings, by field number."""
    return dict(_iterate_fields(message))


def _iterate_fields(message: bytes) -> Iterator[tuple[int, Any]]:
    offset = 0
    while offset < len(message):
        number, wire_type = divmod(message[offset], 8)
        value, offset = _decode_varint(message, offset + 1)
        if wire_type == _BYTES_WIRE_TYPE:
            yield number, message[offset : offset + value]
            offset += value
        else:
            yield number, value


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = message[offset]
        value, shift, offset = value | (byte & 0x7F) << shift, shift + 7, offset + 1
        if byte < 0x80:
            return value, offset


def _encode_fields(fields: dict[int, Any]) -> bytes:
    return b"".join(
        bytes([number << 3 | _BYTES_WIRE_TYPE]) + _encode_varint(len(value)) + value
        if isinstance(value, bytes)
        else bytes([number << 3 | _VARINT_WIRE_TYPE]) + _encode_varint(value)
        for number, value in sorted(fields.items())
    )


def _encode_varint(value: int) -> bytes:
    return (
        bytes([value])
        if value < 0x80
        else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
    )
