import sqlite3

import pytest

from tenantshift.catalog.stores.sqlite import SqliteStore
from tenantshift.protocol.errors import UnsupportedVersionError


def set_sqlite_version(monkeypatch, *version):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", version)
    monkeypatch.setattr(sqlite3, "sqlite_version", ".".join(map(str, version)))


def test_old_sqlite_is_refused_before_a_file_is_created(tmp_path, monkeypatch):
    set_sqlite_version(monkeypatch, 3, 31, 1)
    with pytest.raises(UnsupportedVersionError, match=r"3\.31\.1"):
        SqliteStore(tmp_path / "catalog.sqlite", "boot")
    assert list(tmp_path.iterdir()) == []


async def test_oldest_supported_sqlite_is_accepted(tmp_path, monkeypatch):
    set_sqlite_version(monkeypatch, 3, 32, 0)
    store = SqliteStore(tmp_path / "catalog.sqlite", "boot")
    assert (await store.get_status()).boot_id == "boot"
    store.close()
