"""A throttle delays the replies to one tenant's writes, for a limited time."""

import time

import pytest

from tenantshift.protocol.gateways import ThrottleWrites
from tenantshift.protocol.types import CopyId
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value

SLOW_INSERT = "INSERT INTO note SELECT 1 FROM pg_sleep(0.05)"


def set_throttle(proxy, tenant, slowdown, duration_seconds=600, includes_reads=False, epoch=1):
    request = ThrottleWrites(CopyId(tenant, epoch), slowdown, duration_seconds, includes_reads)
    proxy.call("throttle_writes", request)


def count_delays(proxy):
    return proxy.call("get_statistics").throttled_transaction_count


@pytest.mark.parametrize("prepare_threshold", [None, 0])
def test_only_the_tenants_write_transactions_are_delayed(proxy, pool_mode, prepare_threshold):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant, prepare_threshold=prepare_threshold)
    other_client = proxy.connect(proxy.create_tenant())
    set_throttle(proxy, tenant, 4)
    client.execute("SELECT pg_sleep(0.05)")
    other_client.execute(SLOW_INSERT)
    start_time = time.monotonic()
    with client.transaction():
        client.execute(SLOW_INSERT)
        assert count_delays(proxy) == 0
    assert time.monotonic() - start_time > 0.195
    assert count_delays(proxy) == 1


def test_reads_are_delayed_on_request_but_not_on_another_copy(proxy):
    tenant = proxy.create_tenant()
    client = proxy.connect(tenant)
    for epoch, expected_count in ((2, 0), (1, 1)):
        set_throttle(proxy, tenant, 2, includes_reads=True, epoch=epoch)
        client.execute("SELECT pg_sleep(0.01)")
        assert count_delays(proxy) == expected_count


@pytest.mark.parametrize("end", ["request", "expiry", "pause"])
def test_held_write_has_committed_and_is_released(proxy, executor, monkeypatch, end):
    monkeypatch.setattr("tenantshift.gateway.data.throttle.MAX_DELAY_SECONDS", 3600)
    tenant = proxy.create_tenant()
    client, reader = proxy.connect(tenant), proxy.connect(tenant)
    set_throttle(proxy, tenant, 1e6)
    write = executor.submit(client.execute, SLOW_INSERT)
    wait_until(lambda: count_delays(proxy) == 1, "the reply is held")
    assert proxy.call("get_statistics").write_slowdowns == {tenant: 1e6}
    assert fetch_value(reader, "SELECT count(*) FROM note") == 1
    assert not write.done()

    if end == "pause":
        assert proxy.call("pause_tenant", tenant, 60)
    else:
        set_throttle(proxy, tenant, *((1,) if end == "request" else (1e6, 0.01)))

    assert write.result(timeout=60).rowcount == 1
