"""A standby saves its last WAL segment in its `restore_command`, so no agent has to run.

See journal/bugs/failover/reports-2-overwritten-standby.md.

    pytest -s experiments/restore_command_copy.py -p tests.conftest
"""

import shutil

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_external_standbys import TENANT, insert_replicated_row, write_wal
from tests.postgres.support.connections import fetch_value, flip_wal_bit
from tests.postgres.support.external_server import run_external_server

COMMANDS = {
    "first": "cp -n pg_wal/%f pg_stat_tmp/%f",
    "last": "cp pg_wal/%f pg_stat_tmp/%f",
    "every": "cp -n pg_wal/%f pg_stat_tmp/%f.$(md5sum < pg_wal/%f | head -c 8)",
}


@pytest.mark.parametrize("kept_version", COMMANDS)
def test_only_every_version_includes_the_commit(kept_version):
    with run_external_server() as (primary, standby):

        def wait_for_command():
            for _ in range(2):
                shutil.rmtree(standby.pgdata / "called", ignore_errors=True)
                wait_until((standby.pgdata / "called").exists, "restore_command has run")

        standby.change_setting("restore_command", f"{COMMANDS[kept_version]}; mkdir called; false")
        standby.change_setting("wal_retrieve_retry_interval", "200ms")
        with primary.connect() as connection:
            connection.execute(f"CREATE DATABASE {TENANT}")
        with primary.connect(TENANT) as connection:
            connection.execute("CREATE TABLE note (body text)")
        primary.crash()  # an earlier, harmless disconnection within the same segment
        wait_for_command()
        primary.start()
        insert_replicated_row(primary, standby, "<marker>")
        primary.crash()
        wait_for_command()
        flip_wal_bit(primary, "<marker>")
        primary.start()
        write_wal(primary, 500_000)
        with standby.connect() as connection:
            query = "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()"
            wait_until(lambda: fetch_value(connection, query), "the standby's WAL is overwritten")
        wait_for_command()

        copies = [path.read_bytes() for path in standby.pgdata.glob("pg_stat_tmp/0*")]
        print(f"{kept_version}: {len(copies)} copies")
        assert any(b"<marker>" in copy for copy in copies) == (kept_version == "every")
