import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest
from psycopg import pq

from tenantshift.protocol.errors import UnavailableError
from tenantshift.router.postgres_pool import ConnectionPool
from tenantshift.router.route_cache import Destination

SERVER_LIMIT = 64
DESTINATION = Destination(SimpleNamespace(name="db-0", incarnation=1, addresses=()), 1, b"")


class FakeConnection:
    def __init__(self, tenant):
        self.tenant = tenant
        self.pgconn = self.info = self
        self.transaction_status = pq.TransactionStatus.IDLE

    def finish(self):
        self.transaction_status = pq.TransactionStatus.UNKNOWN


class RecordingPool(ConnectionPool):
    def __init__(self):
        super().__init__(network=None, get_parameters=None)
        self.connections = []
        self.max_open_count = 0

    def count_open_connections(self):
        return sum(c.transaction_status == pq.TransactionStatus.IDLE for c in self.connections)

    async def _open_connection(self, tenant, destination):
        await asyncio.sleep(0)
        if tenant == "unreachable":
            raise UnavailableError("the server refused the connection")
        self.connections.append(FakeConnection(tenant))
        self.max_open_count = max(self.max_open_count, self.count_open_connections())
        return self.connections[-1]

    async def run_request(self, tenant, duration_seconds=0, timeout_seconds=60):
        with await self.lease_connection(tenant, DESTINATION, timeout_seconds) as connection:
            assert connection.tenant == tenant
            await asyncio.sleep(duration_seconds)
            assert connection.transaction_status == pq.TransactionStatus.IDLE


async def test_backlogs_do_not_take_the_connections_of_other_tenants():
    pool, quiet_tenants = RecordingPool(), [f"quiet-{index}" for index in range(16)]
    await asyncio.gather(*map(pool.run_request, quiet_tenants))

    await asyncio.gather(*(pool.run_request(f"busy-{index % 16}", 0.3) for index in range(640)))
    await asyncio.gather(*map(pool.run_request, quiet_tenants))

    opened_counts = Counter(connection.tenant for connection in pool.connections)
    assert {opened_counts[tenant] for tenant in quiet_tenants} == {1}
    assert max(opened_counts.values()) > 1


class StallingLoop(asyncio.SelectorEventLoop):
    """Has a virtual clock, and stalls at random, so that many timers expire together."""

    def __init__(self, seed):
        super().__init__()
        self._now, self._random = 0.0, Random(seed)
        self._selector.select = self._advance_clock

    def time(self):
        return self._now

    def _advance_clock(self, timeout):
        stall_seconds = self._random.random() * 0.3 if self._random.random() < 0.05 else 0
        self._now += (timeout or 0) + 1e-6 + stall_seconds
        return []


@pytest.mark.parametrize("seed", [0, 3, 6, 61])
def test_stalls_do_not_cost_quiet_tenants_their_connections(seed):
    with asyncio.Runner(loop_factory=lambda: StallingLoop(seed)) as runner:
        runner.run(test_backlogs_do_not_take_the_connections_of_other_tenants())


async def test_tenant_without_a_connection_precedes_the_backlogs_of_a_full_server():
    pool = RecordingPool()
    requests = (
        pool.run_request(f"busy-{i % SERVER_LIMIT}", 0.01) for i in range(20 * SERVER_LIMIT)
    )
    backlog = [asyncio.create_task(request) for request in requests]
    await asyncio.create_task(pool.run_request("new"))

    assert sum(task.done() for task in backlog) < len(backlog) / 2
    await asyncio.gather(*backlog)
    assert pool.max_open_count == SERVER_LIMIT


async def test_errors_timeouts_and_cancellations_leak_no_connection():
    pool = RecordingPool()
    for index in range(2 * SERVER_LIMIT):
        with pytest.raises(UnavailableError, match="refused"):
            await pool.run_request("unreachable")
        with pytest.raises(UnavailableError, match="in time"):
            await pool.run_request(f"late-{index}", timeout_seconds=0)
        request = asyncio.create_task(pool.run_request(f"cancelled-{index}"))
        for _ in range(index % 8):
            await asyncio.sleep(0)
        request.cancel()
        await asyncio.wait([request])

    await pool.run_request("last")
    pool.close()
    assert pool.count_open_connections() == 0


async def test_connection_revoked_from_a_backlog_replaces_no_quiet_tenants_connection():
    pool, quiet_tenants = RecordingPool(), [f"quiet-{index}" for index in range(27)]
    await asyncio.gather(*map(pool.run_request, quiet_tenants))
    early = [asyncio.create_task(pool.run_request(f"busy-{i % 4}", 0.5)) for i in range(320)]
    while sum(connection.tenant.startswith("busy") for connection in pool.connections) < 32:
        await asyncio.sleep(0.01)

    await asyncio.gather(*early, *(pool.run_request("late", 0.5) for _ in range(30)))
    await asyncio.gather(*map(pool.run_request, quiet_tenants))

    opened_counts = Counter(connection.tenant for connection in pool.connections)
    assert {opened_counts[tenant] for tenant in quiet_tenants} == {1}
    assert opened_counts["late"] > 5
