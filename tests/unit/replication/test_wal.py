"""The WAL against a list model, with torn writes and damaged bytes."""

import asyncio
import contextlib

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tenantshift.protocol.errors import UnsupportedVersionError
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition
from tenantshift.replication import wal_format
from tenantshift.replication.wal import DamagedWalError, WriteAheadLog
from tenantshift.replication.wal_format import HEADER_BYTES, Frame, LogEntry, WalHeader

MARKER = b"\x9b\x01marker"
RING_BYTES = 1024
HEADER = WalHeader("db-0-0", 1, MARKER, HEADER_BYTES + RING_BYTES)

records = st.lists(st.binary(max_size=60) | st.just(MARKER), max_size=2)
steps = st.lists(
    st.tuples(st.sampled_from(["append", "replace", "checkpoint"]), records), min_size=20
)
property_test = settings(deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))


class WalModel:
    """Drives a WAL, and tracks the entries that a recovery must return."""

    def __init__(self, has_duplicates=False):
        self.has_duplicates = has_duplicates
        self.contents = bytearray(HEADER_BYTES + RING_BYTES)
        self.checkpoint = EMPTY_LOG_POSITION
        self.entries = []
        self.generation = 1
        self.last_writes, self.unsynced_writes = [], []  # (offset, overwritten bytes)
        self.reopen()

    def write_at(self, offset, data):
        assert HEADER_BYTES <= offset <= len(self.contents) - len(data)
        self.unsynced_writes.append((offset, bytes(self.contents[offset : offset + len(data)])))
        self.contents[offset : offset + len(data)] = data

    async def write_durably(self, offset, data):
        self.write_at(offset, data)
        self.last_writes, self.unsynced_writes = self.unsynced_writes, []

    def tear_last_writes(self, data):
        for offset, old_bytes in self.last_writes:
            for index in data.draw(st.lists(st.integers(0, len(old_bytes) - 1))):
                self.contents[offset + index] = old_bytes[index]

    def assert_each_damaged_byte_is_reported_or_harmless(self, expected_logs):
        for offset in range(HEADER_BYTES, len(self.contents), 7):
            self.contents[offset] ^= 1
            with contextlib.suppress(DamagedWalError):
                assert self.reopen() in expected_logs
            self.contents[offset] ^= 1

    def reopen(self):
        write_duplicate = self.write_at if self.has_duplicates else None
        self.wal = WriteAheadLog(self.write_durably, HEADER, write_duplicate)
        return self.wal.recover_entries(bytes(self.contents), self.checkpoint)

    def run_step(self, kind, entry_records):
        if kind == "checkpoint":
            self.advance_checkpoint()
        self.entries_before = list(self.entries)
        if kind == "replace":
            self.generation += 1
            del self.entries[-1:]
        previous = self.entries[-1].position if self.entries else self.checkpoint
        entry = LogEntry(LogPosition(self.generation, previous.index + 1), entry_records)
        while not asyncio.run(self.wal.write_frame(Frame(previous, [entry]))):
            assert self.entries, "the ring is full although everything is checkpointed"
            self.advance_checkpoint()
            del self.entries_before[0]
        self.entries.append(entry)

    def advance_checkpoint(self):
        if self.entries:
            self.checkpoint = self.entries.pop(0).position
        self.wal.release_space(self.checkpoint)


def build_model(model_steps, has_duplicates=False):
    model = WalModel(has_duplicates)
    for step in model_steps:
        model.wal.release_space(model.checkpoint)
        model.run_step(*step)
    return model


@property_test
@given(steps, st.booleans())
def test_recovery_after_each_write_returns_the_log(model_steps, has_duplicates):
    model = WalModel(has_duplicates)
    for step in model_steps:
        model.run_step(*step)
        assert model.reopen() == model.entries


@property_test
@given(steps, st.booleans(), st.data())
def test_torn_write_loses_only_itself(model_steps, has_duplicates, data):
    model = build_model(model_steps, has_duplicates)
    model.tear_last_writes(data)
    recovered = model.reopen()
    assert recovered in (model.entries, model.entries_before)
    model.entries = recovered
    model.run_step("append", [b"next"])
    assert model.reopen() == model.entries


@property_test
@given(steps, st.integers(0, RING_BYTES - 1), st.integers(1, 255))
def test_damaged_byte_is_reported_or_costs_at_most_the_last_write(model_steps, offset, mask):
    model = build_model(model_steps)
    model.contents[HEADER_BYTES + offset] ^= mask
    try:
        recovered = model.reopen()
    except DamagedWalError:
        return
    assert recovered in (model.entries, model.entries_before)


@property_test
@given(steps)
def test_damaged_byte_never_drops_a_duplicated_frame(model_steps):
    model = build_model(model_steps, has_duplicates=True)
    model.assert_each_damaged_byte_is_reported_or_harmless([model.entries])


@property_test
@given(steps, st.data())
def test_torn_write_and_damaged_byte_never_drop_the_previous_frame(model_steps, data):
    model = build_model(model_steps, has_duplicates=True)
    model.tear_last_writes(data)
    model.assert_each_damaged_byte_is_reported_or_harmless([model.entries, model.entries_before])


@property_test
@given(steps)
def test_each_damaged_last_frame_is_recovered_from_its_duplicate(model_steps):
    model = WalModel(has_duplicates=True)
    for step in model_steps:
        model.run_step(*step)
        offset, old_bytes = model.last_writes[-1]
        model.contents[offset + len(old_bytes) - 1] ^= 1
        assert model.reopen() == model.entries


@property_test
@given(st.lists(st.binary(max_size=40) | st.sampled_from([MARKER, wal_format.HEADER_MARKER])))
def test_arbitrary_bytes_hold_no_header_and_no_frame(pieces):
    contents = b"".join(pieces)
    assert wal_format.decode_header(contents) is None
    assert not list(wal_format.find_blocks(contents, MARKER, 0))


def test_damaged_frame_before_intact_ones_is_reported():
    model = build_model([("append", [b"row"])] * 3)
    model.contents[HEADER_BYTES + 30] ^= 1
    with pytest.raises(DamagedWalError):
        model.reopen()


def test_log_continues_after_a_snapshot_that_it_does_not_contain():
    model = build_model([("append", [b"old"])] * 3)
    model.checkpoint, model.generation, model.entries = LogPosition(7, 2), 7, []
    assert model.reopen() == []
    model.run_step("append", [b"new"])
    assert model.reopen() == [LogEntry(LogPosition(7, 3), [b"new"])]


def test_header_of_another_format_version_is_refused(monkeypatch):
    contents = wal_format.encode_header(HEADER)
    assert wal_format.decode_header(contents) == HEADER
    monkeypatch.setattr(wal_format, "FORMAT_VERSION", 0)
    with pytest.raises(UnsupportedVersionError):
        wal_format.decode_header(contents)
