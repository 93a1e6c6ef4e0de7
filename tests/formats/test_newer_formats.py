"""A file of a newer release is refused by its format version."""

import contextlib
import sqlite3

import pytest

from tenantshift.catalog.etcd.directories import MemberDirectories
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.stores.sqlite import SqliteStore
from tenantshift.cli.backup_file import read_backup
from tenantshift.dbserver import envelope
from tenantshift.launcher.layout import Deployment
from tenantshift.launcher.state import StateDirectory, read_json_file
from tenantshift.protocol.errors import UnsupportedVersionError
from tenantshift.replication import wal_format
from tenantshift.runtime.credentials import read_credentials

JSON_READERS = {
    "cluster.json": lambda path: StateDirectory(path.parent).read_cluster_file(),
    "deployment.json": lambda path: read_json_file(path, Deployment),
    "credentials.json": read_credentials,
    "current": lambda path: MemberDirectories(path.parent),
    "backup.jsonl": lambda path: list(read_backup(path)),
}


def expect_refusal():
    return pytest.raises(UnsupportedVersionError, match="format_version=99")


@pytest.mark.parametrize("file_name", JSON_READERS)
def test_newer_json_file_is_refused(tmp_path, file_name):
    (tmp_path / file_name).write_text('{"processes": 7, "format_version": 99}')
    with expect_refusal():
        JSON_READERS[file_name](tmp_path / file_name)


def test_newer_catalog_record_is_refused():
    with expect_refusal():
        PLACEMENTS.decode(b"[99, 7]")


def test_newer_sqlite_file_is_refused(tmp_path):
    path = tmp_path / "catalog.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 99")
    with expect_refusal():
        SqliteStore(path, "boot")


def test_newer_manifest_checkpoint_or_assignment_is_refused(monkeypatch):
    monkeypatch.setattr(envelope, "FORMAT_VERSION", 99)
    contents = envelope.encode_envelope(7)
    monkeypatch.undo()
    with expect_refusal():
        envelope.decode_envelope(contents, int, "the manifest")


def test_newer_wal_is_refused(monkeypatch):
    monkeypatch.setattr(wal_format, "FORMAT_VERSION", 99)
    header = wal_format.WalHeader("db-0-0", 1, bytes(wal_format.MARKER_BYTES), 1 << 20)
    contents = wal_format.encode_header(header)
    monkeypatch.undo()
    with expect_refusal():
        wal_format.decode_header(contents)
