import struct

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from xxhash import xxh3_64_intdigest

from tenantshift.dbserver.envelope import CorruptDataError, decode_envelope
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import (
    CopySummary,
    Manifest,
    TableEntry,
    decode_manifest,
    encode_manifest,
    parse_copy_directory_name,
    read_table_entry,
)
from tenantshift.dbserver.tables.records import encode_record, extract_value
from tenantshift.protocol.errors import UnsupportedVersionError
from tenantshift.protocol.types import CopyId

WRITES = st.lists(
    st.tuples(st.sampled_from([b"a", b"b", b"\xff\x00"]), st.none() | st.binary(max_size=40)),
    min_size=1,
)
COPY = CopyId("acme", 1)
MANIFEST = Manifest(CopySummary(3, 7, 1, 10), {"issues": TableEntry(3, 0, 20, 5, 10, 7)})
without_deadline = settings(deadline=None, database=None)


def encode_table(writes, table="issues"):
    return b"".join(encode_record(table, *write, lsn) for lsn, write in enumerate(writes, 1))


def parse_table(data, chunk_size=1 << 20):
    index = TableIndex("issues")
    for offset in range(0, len(data), chunk_size):
        index.add_bytes(data[offset : offset + chunk_size])
    return index


def corrupt_bytes(data, draw):
    offset = draw(st.integers(0, len(data) - 1))
    flipped = bytes([data[offset] ^ draw(st.integers(1, 255))])
    extended = data + draw(st.binary(min_size=1))
    variants = [data[:offset], data[:offset] + flipped + data[offset + 1 :], extended]
    return draw(st.sampled_from(variants))


@without_deadline
@given(WRITES, st.integers(1, 100))
def test_index_has_the_last_write_of_each_row_for_any_chunk_size(writes, chunk_size):
    data = encode_table(writes)
    actual = {
        key: extract_value("issues", data[row.offset : row.offset + row.size], row.checksum)
        for key, row in parse_table(data, chunk_size).rows.items()
    }
    assert actual == {key: value for key, value in dict(writes).items() if value is not None}


@without_deadline
@given(WRITES, st.data())
def test_truncated_or_corrupt_table_is_rejected(writes, data):
    encoded = encode_table(writes)
    expected_hash = parse_table(encoded).content_hash
    with pytest.raises(CorruptDataError):
        parse_table(corrupt_bytes(encoded, data.draw)).verify_contents(len(encoded), expected_hash)


@without_deadline
@given(WRITES)
def test_content_hash_depends_only_on_live_rows(writes):
    data = encode_table(writes)
    index = parse_table(data)
    live_data = b"".join(data[row.offset : row.offset + row.size] for row in index.rows.values())
    assert parse_table(live_data).content_hash == index.content_hash


def test_records_of_another_table_are_rejected():
    with pytest.raises(CorruptDataError):
        parse_table(encode_table([(b"a", b"1")], table="users"))


@without_deadline
@given(st.data())
def test_truncated_or_corrupt_manifest_is_rejected(data):
    encoded = encode_manifest(MANIFEST)
    assert decode_manifest(encoded, "manifest") == MANIFEST
    with pytest.raises(CorruptDataError):
        decode_manifest(corrupt_bytes(encoded, data.draw), "manifest")


def write_manifest(directory, table_count):
    """Lists only the tables with odd numbers, so that absent names lie between the blocks too."""
    tables = {f"t{index}": TableEntry(index, 0, 1, 2, 3, 4) for index in range(1, table_count, 2)}
    path = directory / "tenants" / str(COPY) / "MANIFEST"
    path.parent.mkdir(parents=True)
    path.write_bytes(encode_manifest(Manifest(CopySummary(lsn=3), dict(reversed(tables.items())))))
    return path, tables


@pytest.mark.parametrize("table_count", [0, 2, 9, 500])
def test_lookup_of_one_table_agrees_with_the_whole_manifest(tmp_path, table_count):
    _, tables = write_manifest(tmp_path, table_count)
    disk = OsDisk(tmp_path)
    for table in ("a", "z" * 48, *(f"t{index}" for index in range(table_count + 1))):
        assert read_table_entry(disk, COPY, 3, table) == tables.get(table)
    with pytest.raises(CorruptDataError, match="lsn=3, expected 4"):
        read_table_entry(disk, COPY, 4, "t1")


def test_lookups_detect_every_flipped_byte_and_return_no_wrong_entry(tmp_path):
    path, tables = write_manifest(tmp_path, 12)
    disk, encoded = OsDisk(tmp_path), path.read_bytes()
    for offset, byte in enumerate(encoded):
        path.write_bytes(encoded[:offset] + bytes([byte ^ 1]) + encoded[offset + 1 :])
        with pytest.raises(CorruptDataError):
            for table, expected in tables.items():
                assert read_table_entry(disk, COPY, 3, table) == expected


def test_newer_format_version_is_not_reported_as_corruption():
    body = msgspec.msgpack.encode(MANIFEST)
    with pytest.raises(UnsupportedVersionError, match="format_version=2"):
        decode_envelope(struct.pack("<HQ", 2, xxh3_64_intdigest(body, 2)) + body, Manifest, "file")


def test_manifest_rejects_a_summary_that_its_tables_contradict():
    with pytest.raises(CorruptDataError):
        MANIFEST.advance_summary(CopySummary(4, 7, 1, 10))


@pytest.mark.parametrize("name", ["acme", "acme.", "acme.01", "acme.1.2", "Acme.1", ".1"])
def test_only_canonical_directory_names_are_copies(name):
    assert parse_copy_directory_name("acme.12") == CopyId("acme", 12)
    assert parse_copy_directory_name(name) is None
