"""A diverged standby streams the old timeline's last segment, and reports its own WAL's end."""

import base64
import contextlib
import json
import re
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tenantshift.runtime.libpq import abort_connection
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_external_standbys import wait_for_streaming_attempt
from tests.postgres.support.connections import (
    connect_to_instance,
    execute_with_timeout,
    fetch_value,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.patroni import (
    build_etcd_key,
    find_patroni,
    retain_leader_lock,
    send_etcd_request,
)
from tests.postgres.support.replicated_server import (
    create_server,
    detach_standby,
    disconnect_standbys,
    get_instances,
    watch_log,
)

COMMIT = "SELECT pg_logical_emit_message(true, '', '')"
LARGE_COMMIT = "SELECT pg_logical_emit_message(true, '', repeat('x', 2000000))"
DIVERGENCE_MESSAGE = "forked off current database system timeline"
# Each COMMIT releases the snapshot, which would conflict with the replay of a pruned page.
WAIT_FOR_PROMOTION = """
DO $$BEGIN WHILE pg_is_in_recovery() LOOP PERFORM pg_sleep(0.001); COMMIT; END LOOP; END$$
"""


def hide_promotion(cluster, leader):
    """As if its Patroni were slow to publish the role. The others then follow without a rewind."""
    find_patroni(leader).suspend()
    retain_leader_lock(cluster, leader)
    with connect_to_instance(cluster, leader) as connection:
        url = f"postgres://127.0.0.1:{connection.info.port}/postgres"
    member = json.dumps({"conn_url": url, "state": "running", "role": "replica"})
    key = build_etcd_key(cluster, leader.server, f"members/{leader.name}")
    request = {"key": key, "value": base64.b64encode(member.encode()).decode()}
    send_etcd_request(cluster, leader.server, "put", request)


def stop_diverged_primary(cluster):
    """Returns the instances. The last one lags, and its Patroni is suspended."""
    first, second, lagging = get_instances(cluster)
    wait_for_standbys(cluster, "db-0")
    detach_standby(cluster, lagging)
    with connect_to_instance(cluster, first) as connection:
        connection.execute(COMMIT)
        disconnect_standbys(first, connection)
        connection.execute(LARGE_COMMIT)
    first.kill(signal.SIGTERM)  # After a crash, it would not start.
    return first, second, lagging


def test_diverged_standby_neither_confirms_commits_nor_allows_its_own_rewind(create_cluster):
    cluster = create_server(create_cluster, wal_retrieve_retry_interval="5ms")
    first, second, _ = stop_diverged_primary(cluster)
    assert promote_standby(cluster, first) == second
    hide_promotion(cluster, second)
    read_log = watch_log(first)

    first.start()

    wait_until(lambda: read_log().count(DIVERGENCE_MESSAGE) > 1, f"{first} has streamed")
    with connect_to_instance(cluster, second) as connection:
        assert execute_with_timeout(connection, COMMIT, 5) is None
    find_patroni(second).resume()
    wait_until(lambda: re.search("waits_for_a_follower|servers diverged", read_log()), "a rewind")
    assert "servers diverged" not in read_log()


def test_diverged_standby_does_not_confirm_the_first_commit_after_a_promotion(create_cluster):
    """That commit precedes the supervisor's switch to a new WAL segment."""

    def commit_after_promotion():
        connection.execute(WAIT_FOR_PROMOTION)
        return fetch_value(connection, COMMIT)

    cluster = create_server(create_cluster, wal_retrieve_retry_interval="5ms")
    connection = connect_to_instance(cluster, get_instances(cluster)[1])
    query = "SHOW synchronous_standby_names"
    standby_names = fetch_value(connection, query)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(connection.close)
        commit = cleanup.enter_context(ThreadPoolExecutor()).submit(commit_after_promotion)
        cleanup.callback(abort_connection, connection)
        first, second, lagging = stop_diverged_primary(cluster)
        assert promote_standby(cluster, first) == second
        hide_promotion(cluster, second)
        read_log = watch_log(first)

        first.start()

        wait_until(lambda: read_log().count(DIVERGENCE_MESSAGE) > 1, f"{first} has streamed")
        assert not wait([commit], timeout=5).done
        for instance in (second, lagging):
            find_patroni(instance).resume()
        wait_until(commit.done, f"{lagging} has confirmed the commit")
        assert commit.result()
        wait_until(lambda: fetch_value(connection, query) == standby_names, "all standbys count")


def require_confirmations(*instances):
    for instance in instances:
        instance.change_setting("synchronous_standby_names", "walreceiver")


def leave_unsent_wal(first, second):
    first.change_setting("primary_conninfo", f"postgresql://postgres@{second.address}")
    first.change_setting("wal_retrieve_retry_interval", "100ms")
    with first.connect() as connection:
        connection.execute(COMMIT)
        second.crash()
        connection.execute(f"SET synchronous_commit = local; {LARGE_COMMIT}")
    first.crash()
    second.start()


def assert_standby_confirms_nothing(first, second):
    (first.pgdata / "standby.signal").touch()
    first.start()
    log_file = first.data_directory / "log"
    wait_until(lambda: log_file.read_text().count(DIVERGENCE_MESSAGE) > 1, "it streamed")
    with second.connect() as connection:
        assert execute_with_timeout(connection, COMMIT, 2) is None


def test_diverged_standby_confirms_no_commit_of_an_adopted_server(create_cluster):
    with run_external_server() as (first, second):
        require_confirmations(first, second)
        add_external_server(create_cluster, [first, second])
        leave_unsent_wal(first, second)
        second.promote()
        with second.connect() as connection:
            query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
            wait_until(lambda: fetch_value(connection, query), "an agent waits for a standby")

        assert_standby_confirms_nothing(first, second)


@pytest.mark.parametrize("follows_before_promotion", [False, True])
def test_diverged_standby_confirms_no_commit_before_an_agent_connects(
    create_cluster, follows_before_promotion
):
    with run_external_server() as (first, second):
        require_confirmations(first, second)
        cluster = add_external_server(create_cluster, [first, second])
        cluster.stop()
        leave_unsent_wal(first, second)
        second.open_gates()  # as an agent does after each start of a standby
        (first.pgdata / "standby.signal").touch()
        if follows_before_promotion:
            first.start()
            with second.connect() as connection:
                query = "SELECT count(*) FROM pg_stat_replication WHERE flush_lsn > sent_lsn"
                wait_until(lambda: fetch_value(connection, query), "the diverged standby follows")

        second.promote()

        if not follows_before_promotion:
            first.start()
            wait_for_streaming_attempt(first)
        with second.connect() as connection:
            assert execute_with_timeout(connection, COMMIT, 2) is None
