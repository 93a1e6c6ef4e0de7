"""The division of a client's PostgreSQL connections under overload, in virtual time."""

import asyncio
from unittest.mock import Mock

import pytest
from psycopg import pq

from tenantshift.protocol.types import CopyId
from tenantshift.router.postgres_slots import ConnectionSlots, GrowthSchedule
from tests.unit.router.harness import get_time, run_in_virtual_time

COMMIT_SECONDS = 0.1


@pytest.mark.parametrize(("heavy_count", "value_bytes"), [(5, 100), (30, 16_000)])
@run_in_virtual_time
async def test_quiet_tenant_gets_connections_that_heavy_tenants_have_taken(
    heavy_count, value_bytes
):
    slots, opening_times = ConnectionSlots(GrowthSchedule()), []

    async def open_connection():
        opening_times.append(get_time())
        return Mock(pgconn=Mock(transaction_status=pq.TransactionStatus.IDLE))

    async def write_row(tenant, size_bytes):
        copy, start_time = CopyId(tenant, 1), get_time()
        connection = slots.take_idle_connection(copy) or await slots.wait_for_connection(
            copy, open_connection, size_bytes
        )
        await asyncio.sleep(COMMIT_SECONDS)
        slots.release_connection(copy, connection)
        return get_time() - start_time

    async def write_rows(tenant):
        while True:
            await write_row(tenant, value_bytes)

    writers = [
        asyncio.create_task(write_rows(f"heavy-{index}")) for index in [*range(heavy_count)] * 12
    ]
    await asyncio.sleep(10)
    writes = []
    for _ in range(500):
        writes.append(asyncio.create_task(write_row("quiet", 100)))
        await asyncio.sleep(COMMIT_SECONDS / 2.5)
    latencies = await asyncio.gather(*writes)
    assert max(latencies[100:]) < 3 * COMMIT_SECONDS
    assert opening_times[-1] < get_time() - 10
    assert not any(writer.done() for writer in writers)
