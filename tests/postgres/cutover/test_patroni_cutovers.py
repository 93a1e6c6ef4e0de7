"""A failover manager changes the source's or the target's primary at each step of a cutover.

The default run has each combination at one step. `-m extended` runs every step.
"""

import contextlib
import itertools
import math
import time

import pytest

from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    connect_to_instance,
    create_postgres_cluster,
    fetch_value,
    get_primary_instance,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.cutover_steps import (
    MAX_CUTOVER_SECONDS,
    SERVERS,
    assert_move_ends,
    assert_write_gap,
    list_cases,
    pause_move_at,
)
from tests.postgres.support.patroni import run_patronictl
from tests.postgres.support.replicated_server import disconnect_standbys
from tests.postgres.support.writers import check_writers


@pytest.fixture(scope="module", params=["asynchronous", "quorum"])
def cluster(request, create_shared_cluster):
    fleet = {"app_server_count": 0, "orchestrator_count": 1}
    if request.param == "quorum":
        servers = contextlib.nullcontext(
            create_postgres_cluster(create_shared_cluster, 2, {"replica_count": 3}, **fleet)
        )
    else:
        servers = run_asynchronous_cluster(create_shared_cluster, SERVERS.values(), **fleet)
    with servers as cluster:
        yield cluster
        cluster.stop()


def switch_over(cluster, old_primary, writers):
    if cluster.adopted_instances:
        old_primary.stop()
        promote_standby(cluster, old_primary)
    else:
        run_patronictl(old_primary, "switchover", f"--leader={old_primary.name}", "--force")


def fail_over(cluster, old_primary, writers):
    """An asynchronous standby misses the last commits, while the clients keep writing."""
    with connect_to_instance(cluster, old_primary) as connection:
        if is_asynchronous := not fetch_value(connection, "SHOW synchronous_standby_names"):
            # Each client's writes up to this time are acknowledged, and then replicated.
            clients = writers.pooled_writes, writers.direct_writes
            replicated_time = math.nextafter(min(w[-1].server_time for w in clients), math.inf)
            wait_for_standbys(cluster, old_primary.server)
            disconnect_standbys(old_primary, connection)
            time.sleep(1)
    old_primary.kill()
    if is_asynchronous:
        writers.loss_window = replicated_time, time.time()
    promote_standby(cluster, old_primary)


@pytest.mark.parametrize(
    ("step", "side", "change_primary"),
    list_cases(itertools.product(SERVERS, [switch_over, fail_over])),
)
def test_primary_changes_during_cutover(cluster, step, side, change_primary):
    cluster.start()
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    old_primary = get_primary_instance(cluster, SERVERS[side])

    with check_writers(cluster, tenant) as writers:
        with pause_move_at(cluster, tenant, step) as operation:
            change_primary(cluster, old_primary, writers)
        old_primary.start()
        cluster.wait_for_operation(operation.id)
        cluster.start()
        assert_move_ends(cluster, tenant, operation)
        if cluster.get_tenants()[tenant]["server"] != SERVERS[side]:
            writers.loss_window = (0.0, 0.0)  # The other server's promotion excuses no loss.

    assert get_primary_instance(cluster, SERVERS[side]) != old_primary
    case = f"{side} {change_primary.__name__} {step}"
    assert_write_gap(writers, MAX_CUTOVER_SECONDS, case)
