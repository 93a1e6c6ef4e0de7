"""The `catalog` process: serves one SQLite store to the orchestrators of a region."""

import contextlib
import secrets
import shutil
import sqlite3
from pathlib import Path

import structlog
from prometheus_client import Gauge

from tenantshift.catalog.settings import CatalogSettings
from tenantshift.catalog.store import StoreError
from tenantshift.catalog.stores.remote import register_store_handlers
from tenantshift.catalog.stores.sqlite import SqliteStore
from tenantshift.protocol.network import Dispatcher
from tenantshift.runtime.data_directory import lock_data_directory
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process

DATABASE_FILE_NAME = "catalog.sqlite"
MIN_FREE_BYTES = 1 << 20


async def serve_catalog(settings: CatalogSettings, context: ProcessContext) -> None:
    path = Path(settings.data_directory, DATABASE_FILE_NAME)
    try:
        with (
            lock_data_directory(path.parent),
            contextlib.closing(SqliteStore(path, boot_id=secrets.token_hex(8))) as store,
        ):
            await _serve_store(store, context)
    except sqlite3.Error as error:
        raise StoreError(f"cannot use {path}: {error}. {_describe_remedy(path, error)}") from error


def _describe_remedy(path: Path, error: sqlite3.Error) -> str:
    """SQLite reports a full disk as an I/O error if it cannot create its shared-memory file."""
    is_disk_full = shutil.disk_usage(path.parent).free < MIN_FREE_BYTES
    if is_disk_full and isinstance(error, sqlite3.OperationalError):
        return "Its disk is full: free some space, keep its files, and start this process again."
    return (
        "If the file is corrupt, move its directory away and start this process again: "
        "orchestrators rebuild the catalog from the servers."
    )


async def _serve_store(store: SqliteStore, context: ProcessContext) -> None:
    revision_gauge = Gauge("tenantshift_catalog_revision", "Revision of the last commit")
    revision_gauge.set_function(lambda: store.change_log.revision)
    dispatcher = Dispatcher()
    register_store_handlers(dispatcher, store)
    await context.serve_rpc(dispatcher)
    async with serve_process_http(context):
        structlog.get_logger().info(
            "catalog_started", boot_id=store.boot_id, revision=store.change_log.revision
        )
        await store.run()


if __name__ == "__main__":
    run_process(CatalogSettings, serve_catalog)
