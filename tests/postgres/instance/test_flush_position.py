"""A primary's stored flush position is recent, and outlasts a power loss."""

import asyncio
import contextlib
import re
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.settings import WalState
from tenantshift.postgres.instance.supervisor import Supervisor
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)
from tests.support.mounts import mount_file_system, run_program

WRITEBACK_SECONDS = 30
"""After this long, Linux also writes a page that nobody has synced."""


def test_flush_position_is_stored_while_a_probe_has_no_reply(tmp_path):
    files = DataFiles(tmp_path)
    (files.pgdata / "global").mkdir(parents=True)
    (files.pgdata / "global/pg_control").write_bytes(b"\1" * 8)
    (files.pgdata / "postmaster.pid").touch()

    async def check_positions():
        supervisor = Supervisor(Mock(instances=()), Mock(), Mock(path=tmp_path))
        supervisor._wal_reader.read_state = read_state = AsyncMock()
        supervisor._probe_peers = AsyncMock(side_effect=asyncio.Event().wait)
        async with supervisor._run_monitor(Mock()):
            for lsn in (100, 200):
                read_state.return_value = WalState(
                    is_primary=True, timeline=1, flush_lsn=lsn, replay_lsn=lsn
                )
                await asyncio.to_thread(
                    wait_until, lambda lsn=lsn: files.read_flush_lsn(1) == lsn, f"{lsn=} is stored"
                )
        supervisor._probe_peers.assert_awaited_once()

    asyncio.run(check_positions())


@pytest.mark.extended
def test_flush_position_reaches_the_device(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, 1, {"replica_count": 2}, app_server_count=0, start=False
    )
    images = [cluster.directory / f"db-0-postgres-{index}.img" for index in range(2)]
    with contextlib.ExitStack() as cleanup:
        for image in images:
            run_program("mkfs.ext4", "-q", image, "400M")
            directory = cluster.state_directory / "data" / image.stem
            cleanup.enter_context(mount_file_system(directory, "--options=loop", image))
            (directory / "lost+found").rmdir()
        cleanup.callback(cluster.stop)
        cluster.start()
        with connect_to_server(cluster, "db-0") as connection:
            identifier = fetch_value(
                connection, "SELECT system_identifier FROM pg_control_system()"
            )
            for _ in range(3):  # Three cannot all coincide with the kernel's writeback.
                query = "SELECT pg_logical_emit_message(true, '', '')::text"
                lsn = parse_lsn(fetch_value(connection, query))
                wait_until(
                    lambda lsn=lsn: read_stored_lsn(images, identifier) >= lsn,
                    "the position is on the device",
                    timeout_seconds=WRITEBACK_SECONDS / 3,
                )


def read_stored_lsn(images, system_identifier):
    pattern = re.compile(rb"%d \d+ (\d+) +\n" % system_identifier)
    lsns = (int(lsn) for image in images for lsn in pattern.findall(image.read_bytes()))
    return max(lsns, default=0)
