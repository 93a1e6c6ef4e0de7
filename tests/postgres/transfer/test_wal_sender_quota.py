"""Streams and the agents' sessions together leave the WAL senders that a backup needs."""

from contextlib import ExitStack

import psycopg

from tenantshift.postgres.monitors.resources import _CAPACITY_QUERY, compute_max_streams
from tenantshift.postgres.sql.wal_sender_quota import SENDER_QUOTA_QUERY
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import run_external_server, run_program


def test_base_backup_succeeds_with_the_maximum_of_streams_and_sessions():
    with run_external_server(standby_count=0) as (primary,), ExitStack() as senders:
        with primary.connect() as connection:
            connection.execute("CREATE DATABASE acme CONNECTION LIMIT 50")
            stream_count = compute_max_streams(connection.execute(_CAPACITY_QUERY).fetchone()[-1])
            session_count = fetch_value(connection, SENDER_QUOTA_QUERY)
        assert stream_count > 0 and session_count > 0
        url = f"postgresql://postgres@{primary.address}/acme"
        for _ in range(stream_count + session_count):
            senders.enter_context(psycopg.connect(url, replication="database"))
        backup_directory = primary.data_directory / "backup"
        run_program("pg_basebackup", "-d", url, "-D", backup_directory, "--checkpoint=fast", "-N")
