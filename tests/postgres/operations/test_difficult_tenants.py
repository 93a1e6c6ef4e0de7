"""One campaign with default settings moves each kind of tenant that used to block a drain."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tests.postgres.gateway.test_change_feeds import Feed, Subscription, prepare_servers
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.external_server import run_external_server

CAMPAIGN_TIMEOUT_SECONDS = 1500
REQUEST = "INSERT INTO request DEFAULT VALUES"
ROW_COUNT = 200_000
ITEMS = f"CREATE TABLE item AS SELECT generate_series(1, {ROW_COUNT}) AS id, 0 AS revision"
KEYED_ITEMS = f"{ITEMS}; ALTER TABLE item ADD PRIMARY KEY (id)"
REVISIONS_QUERY = "SELECT sum(revision) FROM item"
WIDE_COLUMNS = ", ".join(f"answer_{index} int DEFAULT 0" for index in range(1599))
UNUSUAL_OBJECTS = f"""
CREATE UNLOGGED TABLE cache (key int PRIMARY KEY) PARTITION BY LIST (key);
CREATE UNLOGGED TABLE cache_1 PARTITION OF cache FOR VALUES IN (1);
CREATE TABLE channel (topic text);
ALTER TABLE channel ADD CONSTRAINT channel_topic_not_null CHECK (topic IS NOT NULL) NOT VALID;
ALTER TABLE channel ALTER topic SET NOT NULL;
CREATE FUNCTION list_requests(int) RETURNS TABLE (request_id int)
    BEGIN ATOMIC SELECT id FROM request WHERE id = $1; END;
CREATE TABLE survey (id int PRIMARY KEY, {WIDE_COLUMNS});
INSERT INTO survey (id) VALUES (1)
"""


class Workload(NamedTuple):
    """A job is a list of statements and of pauses in seconds. It inserts one row into `request`.

    `{index}` is the job's number in its client, and `{client}` the client's.
    """

    setup: str
    job: list[str | float]
    client_count: int = 1
    job_count_query: str = "SELECT count(*) FROM request"  # must agree with that table
    max_job_count: int | None = None


def build_update(row_count):
    start = f"{{index}} * {row_count} % {ROW_COUNT}"
    condition = f"id > {start} AND id <= {start} + {row_count}"
    return f"UPDATE item SET revision = revision + 1 WHERE {condition}; {REQUEST}"


WORKLOADS = {
    "ordinary": Workload(KEYED_ITEMS, [build_update(1), 0.05], 1, REVISIONS_QUERY),
    "migrations": Workload(
        KEYED_ITEMS,
        [
            "CREATE TABLE added_{index} AS SELECT 1 AS id; ALTER TABLE item ADD value_{index} int;"
            + REQUEST,
            5,
        ],
        job_count_query="SELECT count(*) FROM pg_tables WHERE tablename ~ '^added_'",
    ),
    "reports": Workload(
        KEYED_ITEMS, [f"BEGIN READ ONLY; {REVISIONS_QUERY}", 30, "COMMIT", REQUEST], 2
    ),
    "bulk updates": Workload(
        KEYED_ITEMS, [build_update(1000)], 1, f"SELECT ({REVISIONS_QUERY}) / 1000"
    ),
    "keyless updates": Workload(ITEMS, [build_update(1), 0.1], 1, REVISIONS_QUERY),
    "advisory locks": Workload(
        "SELECT",
        ["SELECT pg_advisory_lock({client})", REQUEST, 6, "SELECT pg_advisory_unlock({client})"],
        2,
    ),
    "prepared transactions": Workload(
        "SELECT",
        [
            f"BEGIN; {REQUEST}; PREPARE TRANSACTION 'job {{client}}'",
            6,
            "COMMIT PREPARED 'job {client}'",
        ],
        2,
    ),
    "long transaction": Workload("SELECT", [f"BEGIN; {REQUEST}", 200, "COMMIT"], max_job_count=1),
    "unusual objects": Workload(
        UNUSUAL_OBJECTS,
        [f"UPDATE survey SET answer_0 = answer_0 + 1; {REQUEST}", 0.1],
        job_count_query="SELECT answer_0 FROM survey",
    ),
}


def run_client(cluster, tenant, workload, client_index, stopping):
    """Return the number of finished jobs. Any error fails the test, because nothing is retried."""
    job_seconds = sum(step for step in workload.job if not isinstance(step, str))
    time.sleep(client_index * job_seconds / workload.client_count)
    with connect_to_tenant(cluster, tenant) as connection:
        index = 0
        while not stopping.is_set() and index != workload.max_job_count:
            for step in workload.job:
                if isinstance(step, str):
                    statement = step.format(index=index, client=client_index)
                    connection.execute(statement, prepare=False)
                else:
                    stopping.wait(step)
            index += 1
    return index


@contextlib.contextmanager
def run_workloads(cluster, tenants):
    """Afterwards, each tenant must have the effects of exactly its acknowledged jobs."""
    stopping = threading.Event()
    with ThreadPoolExecutor(sum(item.client_count for item in WORKLOADS.values())) as executor:
        clients = {
            name: [
                executor.submit(run_client, cluster, tenants[name], workload, index, stopping)
                for index in range(workload.client_count)
            ]
            for name, workload in WORKLOADS.items()
        }
        try:
            yield
        finally:
            stopping.set()
    for name, workload in WORKLOADS.items():
        job_count = sum(client.result() for client in clients[name])
        with connect_to_tenant(cluster, tenants[name]) as connection:
            assert connection.info.server_version // 10_000 == 18, name
            assert fetch_value(connection, "SELECT count(*) FROM request") == job_count > 0, name
            assert fetch_value(connection, workload.job_count_query) == job_count, name


def restart_agents_during_a_copy(cluster, failpoint):
    with failpoint.keep_suspended():
        agents = [cluster.get_primary(server) for server in ("db-0", "db-1")]
        for agent in agents:
            agent.kill()
    for agent in agents:
        agent.start()


@pytest.mark.extended
@pytest.mark.timeout(2 * CAMPAIGN_TIMEOUT_SECONDS)
def test_campaign_moves_every_difficult_tenant_without_an_error(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster,
        server_defaults={"replica_count": 2},
        servers=[
            {"name": "db-0", "postgres_version": 15},
            {"name": "db-1", "postgres_version": 18},
        ],
        app_server_count=0,
        gateway={"default_pool_mode": "session"},
        hooks={
            "upgrade": [str(DEFAULT_EXECUTABLE), "server", "reinstall", "--postgres-version=18"]
        },
    )
    prepare_servers(cluster).run_json("server", "set", "db-1", "--spare")
    names = cluster.create_tenants("db-0", count=len(WORKLOADS), file_count=0)
    tenants = dict(zip(WORKLOADS, names, strict=True))
    for name, workload in WORKLOADS.items():
        with connect_to_tenant(cluster, tenants[name]) as connection:
            connection.execute(f"CREATE TABLE request (id serial PRIMARY KEY); {workload.setup}")

    with run_external_server(standby_count=0) as (warehouse,):
        feed = Feed(cluster)
        subscription = Subscription(warehouse, feed, feed.url, "copy_data = true")
        with run_workloads(cluster, tenants), feed.keep_inserting():
            failpoint = cluster.arm_failpoint("postgres.before_round_end", "suspend")
            operation_id = cluster.start_operation("rebuild", "db-0", "--hook=upgrade")
            restart_agents_during_a_copy(cluster, failpoint)
            cluster.run_json("wait", operation_id, "--timeout", CAMPAIGN_TIMEOUT_SECONDS)
        subscription.assert_has_each_row_once()

    workload_names = {tenant: name for name, tenant in tenants.items()}
    for move in cluster.list_moves():
        name = workload_names.get(move["tenant"], "change feed")
        print(name, *(move[key] for key in ("phase", "finished_at", "write_pause_ms", "error")))
    assert cluster.count_tenants_by_server().get("db-0", 0) == 0
    assert_nothing_leaked(cluster, feed_slots=[feed.name])
