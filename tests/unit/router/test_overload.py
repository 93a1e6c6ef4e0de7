"""Admission in front of a modelled server, in virtual time."""

import asyncio
from random import Random

import pytest

from tenantshift.concurrency.row_admission import MAX_QUEUED_BYTES, REQUEST_COST_BYTES, RowAdmission
from tenantshift.dbserver.serving.admission import PrimaryAdmission
from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import OverloadedError
from tenantshift.router.rows import MAX_WINDOW_BYTES
from tests.unit.router.harness import get_time, run_in_virtual_time
from tests.unit.router.test_router import create_warm_region

RESULT = RowResult("db-0", 1, 1, 1)
LOAD_SECONDS, WARMUP_SECONDS = 10, 4


def build_write(tenant, value=b""):
    return RowRequest(RowOperation.PUT, tenant, "table", b"key", value)


class SerialServer:
    """Serves `bytes_per_second` in the order of arrival, behind a primary's admission."""

    def __init__(self, bytes_per_second, router_count):
        self.bytes_per_second = bytes_per_second
        self.primary = PrimaryAdmission("db-0", self._execute_request)
        self.routers = [RowAdmission("db-0", MAX_WINDOW_BYTES) for _ in range(router_count)]
        self.random = Random(0)
        self._idle_at = 0.0

    async def _execute_request(self, request):
        seconds = (REQUEST_COST_BYTES + len(request.value)) / self.bytes_per_second
        self._idle_at = max(self._idle_at, get_time()) + seconds
        await asyncio.sleep(self._idle_at - get_time())
        return RESULT

    async def offer_load(self, tenants, value, rate):
        """Returns the latencies of the served and of the refused writes after the warmup."""
        served, refused, start_time = [], [], get_time()

        async def write_row(request):
            due_at, router = get_time(), self.random.choice(self.routers)
            try:
                await router.run_request(request, self.primary.execute_request)
                latencies = served
            except OverloadedError:
                latencies = refused
            if WARMUP_SECONDS <= get_time() - start_time < LOAD_SECONDS:
                latencies.append(get_time() - due_at)

        async with asyncio.TaskGroup() as tasks:
            while get_time() < start_time + LOAD_SECONDS:
                tasks.create_task(write_row(build_write(self.random.choice(tenants), value)))
                await asyncio.sleep(self.random.expovariate(rate))
        return sorted(served), sorted(refused)


@pytest.mark.parametrize("multiple", [1.5, 5])
@pytest.mark.parametrize("router_count", [1, 8])
@pytest.mark.parametrize("tenant_count", [1, 50])
@run_in_virtual_time
async def test_overloaded_server_serves_its_capacity_and_all_of_a_quiet_tenant(
    multiple, router_count, tenant_count
):
    capacity, value = 200, bytes(256 << 10)
    server = SerialServer(capacity * (REQUEST_COST_BYTES + len(value)), router_count)
    tenants = [f"heavy-{index}" for index in range(tenant_count)]
    (served, refused), (quiet_served, quiet_refused) = await asyncio.gather(
        server.offer_load(tenants, value, multiple * capacity),
        server.offer_load(["quiet"], b"value", 20),
    )
    assert len(served) >= 0.9 * capacity * (LOAD_SECONDS - WARMUP_SECONDS)
    assert refused[len(refused) * 3 // 4] == 0
    assert quiet_refused == []
    assert quiet_served[-1] < 1


@run_in_virtual_time
async def test_quiet_tenant_with_more_requests_than_any_other_is_not_refused():
    value = bytes(256 << 10)
    server = SerialServer(30 * len(value), router_count=2)
    _, (served, refused) = await asyncio.gather(
        server.offer_load([f"heavy-{index}" for index in range(100)], value, 150),
        server.offer_load(["quiet"], b"value", 60),
    )
    assert served and not refused


@run_in_virtual_time
async def test_small_writes_of_many_equal_tenants_are_refused_at_once():
    server = SerialServer(500 * REQUEST_COST_BYTES, router_count=2)
    served, refused = await server.offer_load([str(index) for index in range(1000)], b"", 1500)
    assert len(served) >= 0.9 * 500 * (LOAD_SECONDS - WARMUP_SECONDS)
    assert refused[len(refused) * 3 // 4] == 0


@run_in_virtual_time
async def test_load_below_capacity_is_never_refused():
    server = SerialServer(1000 * REQUEST_COST_BYTES, router_count=2)
    served, refused = await server.offer_load(["first", "second"], b"", 900)
    assert served and not refused


@run_in_virtual_time
async def test_stalled_tenants_are_bounded_and_leave_room_for_others():
    region = await create_warm_region()
    tenants, value = [f"stalled-{index}" for index in range(4)], bytes(100_000)
    for tenant in tenants:
        region.place_tenant(tenant, region.source, epoch=1)
        region.source.delays[tenant] = 4
    writes = [asyncio.create_task(region.put_row(tenant, value)) for tenant in tenants * 500]
    await asyncio.sleep(1)
    pending_count = sum(not write.done() for write in writes)
    assert pending_count * len(value) < MAX_QUEUED_BYTES + MAX_WINDOW_BYTES
    assert len(region.source.requests) * len(value) < MAX_WINDOW_BYTES
    start_time = get_time()
    await region.put_row()
    assert get_time() - start_time < 0.2
    outcomes = await asyncio.gather(*writes, return_exceptions=True)
    assert set(map(type, outcomes)) == {RowResult, OverloadedError}
    assert list(map(type, outcomes)).count(RowResult) == len(region.source.requests) - 1


@run_in_virtual_time
async def test_burst_larger_than_the_window_succeeds():
    region = await create_warm_region()
    region.source.delays["acme"] = 0.01
    await asyncio.gather(*(region.put_row() for _ in range(3000)))
    timeouts = [request.timeout_seconds for _, request in region.source.requests]
    assert len(timeouts) == 3000
    assert timeouts[0] - timeouts[-1] > 0.1


@run_in_virtual_time
async def test_cancelled_requests_return_their_part_of_the_window():
    admission, request = RowAdmission("db-0", MAX_WINDOW_BYTES), build_write("acme", bytes(1 << 20))
    writes = [
        asyncio.create_task(admission.run_request(request, lambda _: asyncio.sleep(9)))
        for _ in range(10)
    ]
    await asyncio.sleep(0.1)
    writes[0].cancel()
    await asyncio.sleep(0)  # A queued write has its permit now, and has not resumed.
    for write in writes:
        write.cancel()
    await asyncio.sleep(0.1)
    assert (admission.in_flight_bytes, admission.queued_bytes) == (0, 0)


@run_in_virtual_time
async def test_large_reads_count_toward_the_window():
    admission = RowAdmission("db-0", MAX_WINDOW_BYTES)
    request = RowRequest(RowOperation.GET, "acme", "table", b"key")
    admission.release(admission.try_acquire(request), RowResult("db-0", 1, 1, 1, bytes(1 << 20)))
    assert 0 < sum(admission.try_acquire(request) is not None for _ in range(100)) <= 4
