"""The data API's sequence while it is ahead of the server's clock (history-17)."""

import pytest

from tenantshift.protocol.postgres import LSN_CLOCK, LSN_SEQUENCE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)

SESSION_COUNT = 10
END_SESSIONS = """
SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
WHERE datname = current_database() AND usename = 'tenant_owner'
"""


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, 1, app_server_count=1)


def write_in_new_sessions(cluster, start_expression):
    """Returns the LSN of each session's write, and the microseconds that they took together."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    api, lsns = cluster.get_data_api(), []

    def put_row():
        return api.put_row(tenant, "note", "key", b"").headers.get("tenant-lsn")

    wait_until(put_row, "the sequence exists")
    with connect_to_server(cluster, "db-0", tenant) as connection:
        start_time = fetch_value(connection, f"SELECT {LSN_CLOCK}")  # No later than in `setval`.
        connection.execute(f"SELECT setval('{LSN_SEQUENCE}', {start_expression})")
        for _ in range(SESSION_COUNT):
            assert connection.execute(END_SESSIONS).rowcount
            lsns.append(int(wait_until(put_row, "a new session writes")))
        return lsns, fetch_value(connection, f"SELECT {LSN_CLOCK}") - start_time


@pytest.mark.parametrize("lead_seconds", [600, 10**8])
def test_sessions_do_not_increase_the_lead_over_the_clock(cluster, lead_seconds):
    lsns, elapsed_microseconds = write_in_new_sessions(
        cluster, f"{LSN_CLOCK} + {lead_seconds * 10**6}"
    )

    assert lsns == sorted(set(lsns))
    assert lsns[-1] - lsns[0] <= elapsed_microseconds


@pytest.mark.parametrize("limit", [2**53, 2**63])
def test_sessions_do_not_advance_the_sequence_beyond_a_limit(cluster, limit):
    lsns, _ = write_in_new_sessions(cluster, limit - 10**6)

    assert lsns == sorted(set(lsns))
    assert lsns[-1] < limit
