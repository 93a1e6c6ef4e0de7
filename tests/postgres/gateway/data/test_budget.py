"""The data plane keeps to its quota, and divides it among the tenants."""

import dataclasses
import gc
import math

import pytest

from tenantshift.gateway.data import pools, session
from tenantshift.gateway.interface import ConnectionQuota
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value


def open_backends(proxy, tenant, count):
    """Returns clients that are each in a transaction."""
    clients = [proxy.connect(tenant) for _ in range(count)]
    for client in clients:
        client.execute("BEGIN")
    return clients


def test_reduced_quota_closes_idle_backends_and_interrupts_no_transaction(proxy):
    clients = open_backends(proxy, proxy.create_tenant(), 4)
    clients[0].execute("COMMIT")
    proxy.change_quota(count=1)
    proxy.wait_for_statistic("backend_counts", {"db-0": 3})
    for client in clients[1:]:
        client.execute("INSERT INTO note VALUES (1); COMMIT")
    proxy.wait_for_statistic("backend_counts", {"db-0": 1})
    assert fetch_value(clients[0], "SELECT count(*) FROM note") == 3


def test_expired_quota_keeps_its_backends_and_opens_only_its_reserve(proxy, executor):
    other = proxy.connect(proxy.create_tenant())
    other.execute("BEGIN")
    first, second = open_backends(proxy, proxy.create_tenant(), 2)
    proxy.change_quota(expiry=0, reserved_count=2)
    login = executor.submit(proxy.connect, proxy.create_tenant())
    proxy.wait_for_statistic("queued_client_counts", {"db-0": 1})
    first.execute("COMMIT")
    proxy.wait_for_statistic("backend_counts", {"db-0": 2})
    assert not login.done()
    second.execute("COMMIT")
    assert fetch_value(login.result(), "SELECT 1") == 1


def test_tenant_with_fewer_backends_is_served_before_an_earlier_queue(start_proxy, executor):
    proxy = start_proxy(max_server_connections=4)
    heavy_tenant, light_tenant = proxy.create_tenant(), proxy.create_tenant()
    light_client = proxy.connect(light_tenant)
    queued_clients = [proxy.connect(heavy_tenant) for _ in range(3)]
    holders = open_backends(proxy, heavy_tenant, 4)
    holders[0].execute("SELECT pg_sleep(0.1)")  # The backend reaches its minimum age.
    heavy_waits = [executor.submit(client.execute, "BEGIN") for client in queued_clients]
    proxy.wait_for_statistic("queued_client_counts", {"db-0": 3})
    light_wait = executor.submit(light_client.execute, "BEGIN")
    proxy.wait_for_statistic("queued_client_counts", {"db-0": 4})

    holders[0].execute("COMMIT")

    light_wait.result(timeout=60)
    assert not any(wait.done() for wait in heavy_waits)
    for client in holders[1:]:
        client.execute("COMMIT")
    wait_until(lambda: all(wait.done() for wait in heavy_waits), "the queue is served")
    assert proxy.call("get_statistics").queue_wait_count >= 4


@pytest.mark.parametrize("limit_name", ["max_server_connections", "session_pool_size"])
def test_idle_sessions_give_up_their_backends(start_proxy, limit_name):
    proxy = start_proxy(**{limit_name: 2})
    tenant = proxy.create_tenant("session")
    clients = [proxy.connect(tenant) for _ in range(5)]
    for index, client in enumerate(clients):
        client.execute(f"SET work_mem = '{index + 1}MB'")
    query = (
        "SELECT current_setting('work_mem'), count(*) FROM pg_stat_activity WHERE usename = user"
    )
    rows = [client.execute(query).fetchone() for client in clients]
    assert rows == [(f"{index + 1}MB", 2) for index in range(5)]


def queue_behind_transaction(start_proxy, executor):
    """Returns the client that has the only backend, and the future of another's query."""
    proxy = start_proxy(pool_size=1)
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    first.execute("BEGIN")
    queued = executor.submit(fetch_value, second, "SELECT 1")
    proxy.wait_for_statistic("queued_client_counts", {"db-0": 1})
    return first, queued


def test_client_in_a_burst_keeps_its_backend_for_one_turn(start_proxy, executor, monkeypatch):
    for module in (pools, session):
        monkeypatch.setattr(module, "BURST_GAP_SECONDS", 3600)
    monkeypatch.setattr(pools, "MAX_TURN_SECONDS", 3600)
    first, queued = queue_behind_transaction(start_proxy, executor)
    for statement in ("COMMIT", "SELECT", "SELECT"):
        first.execute(statement)
    assert not queued.done()
    monkeypatch.setattr(pools, "MAX_TURN_SECONDS", 0)
    first.execute("SELECT")
    assert queued.result(timeout=60) == 1


def test_backend_of_an_ended_burst_goes_to_the_queue(start_proxy, executor, monkeypatch):
    monkeypatch.setattr(session, "BURST_GAP_SECONDS", 3600)
    monkeypatch.setattr(pools, "MAX_TURN_SECONDS", 3600)
    first, queued = queue_behind_transaction(start_proxy, executor)
    first.execute("COMMIT")
    assert queued.result(timeout=60) == 1


def test_closed_connections_are_freed_without_the_cycle_collector(start_proxy, pool_mode):
    """The gateway runs a full collection only rarely."""

    def count_connections():
        return sum(isinstance(item, (session.Session, pools.Backend)) for item in gc.get_objects())

    proxy = start_proxy(idle_backend_timeout_s=0.1, pool_size=1)
    tenant = proxy.create_tenant(pool_mode)
    gc.collect()
    gc.disable()
    try:
        initial_count = count_connections()
        with proxy.connect(tenant) as first, proxy.connect(tenant) as second:
            for client in (first, second) * 2:
                client.execute("SELECT %s", [1])
        wait_until(lambda: count_connections() <= initial_count, "the connections are freed")
    finally:
        gc.enable()


def test_queued_client_uses_the_quota_of_a_restarted_primary(start_proxy, executor):
    """The primary keeps its address, and the quota of its former run grants nothing any more."""
    proxy = start_proxy(queue_timeout_s=60)
    tenant = proxy.create_tenant()
    client = proxy.connect(tenant)
    proxy.change_quota(count=0, expiry=0, is_closed=True)
    proxy.wait_for_statistic("backend_counts", {"db-0": 0})
    query = executor.submit(fetch_value, client, "SELECT 1")
    proxy.wait_for_statistic("queued_client_counts", {"db-0": 1})
    targets, quota = proxy.control.targets, ConnectionQuota(count=1, expiry=math.inf)
    targets[tenant] = dataclasses.replace(targets[tenant], quota=quota)
    proxy.call("set_target", targets[tenant])
    assert query.result() == 1
