"""Times the reads of a table above 250,000 rows that each follow another tenant's read."""

import asyncio
import contextlib
import math
import time

from benchmarks.latency.summaries import format_durations
from tenantshift.verification.contents import SEED_ROW_BYTES, read_row
from tenantshift.verification.data_client import AppServerPool, format_row_path
from tenantshift.verification.endpoints import Endpoints

LARGE_TABLE_BYTES = 255_000 * SEED_ROW_BYTES
DURATION_SECONDS = 5.0


def measure_alternating_reads(
    endpoints: Endpoints, tenants: list[str], timeout_seconds: float
) -> dict[str, object]:
    """Returns each tenant's latencies. A read that exceeds `timeout_seconds` counts as infinite."""
    latencies: dict[str, list[float]] = {tenant: [] for tenant in tenants}

    async def time_read(app_servers: AppServerPool, tenant: str) -> float:
        started_at, path = time.monotonic(), format_row_path(tenant, "seed-0", "0")
        try:
            status, _ = await asyncio.wait_for(read_row(app_servers, path), timeout_seconds)
        except TimeoutError:
            return math.inf
        if status != 200:
            raise SystemExit(f"a seeded row of {tenant=} was read with {status=}")
        return time.monotonic() - started_at

    async def read_repeatedly() -> None:
        with contextlib.closing(AppServerPool(endpoints)) as app_servers:
            await app_servers.open_connections()
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                for tenant in tenants:
                    latencies[tenant].append(await time_read(app_servers, tenant))

    asyncio.run(read_repeatedly())
    return {tenant: format_durations(items) for tenant, items in latencies.items()}
