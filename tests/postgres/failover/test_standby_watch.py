"""An agent ends the delay of another tool's promotion, but never before the leases."""

import asyncio
import struct
import time
from types import SimpleNamespace

import pytest

from tenantshift.postgres.failover import promotion_delay, standby_watch
from tenantshift.postgres.failover.standby_watch import StandbyWatch, ends_with_shutdown
from tenantshift.postgres.sql.hosts import build_connection_parameters
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import run_external_server

STREAMING_QUERY = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'"
TERMINATION_QUERY = "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_replication"


@pytest.fixture
async def server(monkeypatch):
    """Only the watch can end its delay."""
    monkeypatch.setattr(promotion_delay, "DELAY_COMMAND", "sleep 600")
    with run_external_server() as (primary, standby):
        command = promotion_delay.add_promotion_delay("")
        standby.change_setting("recovery_end_command", command.replace("'", "''"))
        primary.change_setting("synchronous_standby_names", "*")
        url = f"postgresql://postgres@{primary.address},{standby.address}/postgres"
        promotion = asyncio.Event()
        watch = StandbyWatch(lambda: build_connection_parameters(url, None), promotion.set)
        try:
            yield SimpleNamespace(
                primary=primary, standby=standby, watch=watch, promotion=promotion
            )
        finally:
            watch.stop()


async def promote_standby(server):
    server.watch.start()
    server.standby.run_program("pg_ctl", "promote", "-D", server.standby.pgdata, "--no-wait")
    await asyncio.wait_for(server.promotion.wait(), DEFAULT_TIMEOUT_SECONDS)


async def test_promotion_after_a_clean_shutdown_waits_for_no_lease(server, monkeypatch):
    monkeypatch.setattr(standby_watch, "PRIMARY_LEASE_SECONDS", 600)
    with server.primary.connect() as connection:
        connection.execute("CREATE TABLE note ()")
    server.primary.run_program("pg_ctl", "stop", "-D", server.primary.pgdata, "--timeout=180")
    await promote_standby(server)


async def test_promotion_beside_a_running_primary_waits_for_its_lease(server):
    """The last record is a checkpoint here too."""
    server.watch.start()
    await asyncio.sleep(PRIMARY_LEASE_SECONDS)
    with server.primary.connect() as connection:
        lease_start_time = time.monotonic()
        connection.execute("CREATE TABLE note ()")
        connection.execute("CHECKPOINT")
    await promote_standby(server)
    assert time.monotonic() - lease_start_time > PRIMARY_LEASE_SECONDS


async def test_refused_standby_reconnects_without_its_retry_interval(server):
    server.standby.change_setting("wal_retrieve_retry_interval", "1h")
    with server.primary.connect() as connection:
        wait_until(lambda: fetch_value(connection, STREAMING_QUERY), "the standby streams")
        while fetch_value(connection, TERMINATION_QUERY):  # Its first retry is immediate.
            await asyncio.sleep(1)

        async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
            while not fetch_value(connection, STREAMING_QUERY):
                server.watch.request_reconnections()
                await asyncio.sleep(0.1)


@pytest.mark.parametrize("first_page_bytes", [8, 32, 112, 120, 200])
@pytest.mark.parametrize(("flags", "expected"), [(0, True), (0x10, False)])
async def test_shutdown_checkpoint_is_found_across_a_page_header(first_page_bytes, flags, expected):
    start_lsn = 8192 - first_page_bytes
    record = struct.pack("=II8xBB8xQ", 114, 0, flags, 0, start_lsn).ljust(120, b"\0")
    header = b"\xff" * 24 * (first_page_bytes < len(record))
    wal = bytes(start_lsn) + record[:first_page_bytes] + header + record[first_page_bytes:]

    async def fetch_value(_query, offset=None, byte_count=0, _name=""):
        return 16 << 20 if offset is None else wal[offset : offset + byte_count]

    assert await ends_with_shutdown(SimpleNamespace(fetch_value=fetch_value), len(wal)) == expected
