"""Reads every row that `tenant seed` generated and compares it with its specification."""

import asyncio
import contextlib
import functools
import hashlib
from collections.abc import Iterator, Sequence

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.data_client import AppServerPool, format_row_path
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.http_client import NoResponseError, RequestNotSentError
from tenantshift.verification.parallel import apply_concurrently, map_shards
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS, retry_while_unavailable

SEED_ROW_BYTES = 8192
_POSTGRES_CATALOG_FILES = 305
_POSTGRES_FILES_PER_TABLE = 5
_RETRY_DELAY_SECONDS = 0.2

_SeededRow = tuple[str, str, str, int]
"""Tenant, table, key and length."""


def list_seeded_rows(tenant: SeededTenant, driver: str) -> Iterator[_SeededRow]:
    table_count = tenant.file_count
    if driver == "postgres" and table_count > 0:
        table_count = max(1, (table_count - _POSTGRES_CATALOG_FILES) // _POSTGRES_FILES_PER_TABLE)
    for table_index in range(table_count):
        table_bytes = len(range(table_index, tenant.size_bytes, table_count))
        for row_index, offset in enumerate(range(0, table_bytes, SEED_ROW_BYTES)):
            length = min(SEED_ROW_BYTES, table_bytes - offset)
            yield tenant.name, f"seed-{table_index}", str(row_index), length


def check_seeded_rows(endpoints: Endpoints, tenants: Sequence[SeededTenant]) -> list[Violation]:
    """Raises `TimeoutError` if a row stays unavailable."""
    servers = retry_while_unavailable(CheckerAdminClient(endpoints).list_servers)
    drivers = {server["name"]: server["driver"] for server in servers}
    rows = [row for tenant in tenants for row in list_seeded_rows(tenant, drivers[tenant.server])]
    results = map_shards(functools.partial(_check_shard, endpoints), rows)
    return [violation for violations in results for violation in violations]


async def _check_shard(
    endpoints: Endpoints, _shard_index: int, rows: Sequence[_SeededRow]
) -> list[Violation]:
    violations: list[Violation] = []

    async def check_row(row: _SeededRow) -> None:
        tenant, table, key, length = row
        status, body = await read_row(app_servers, format_row_path(tenant, table, key))
        if body != hashlib.shake_128(f"{tenant}/{table}/{key}".encode()).digest(length):
            message = f"seeded row {tenant}/{table}/{key} differs: {status=}, body={body[:80]!r}"
            violations.append(Violation(Promise.DURABILITY, message))

    with contextlib.closing(AppServerPool(endpoints)) as app_servers:
        await apply_concurrently(check_row, rows)
    return violations


async def read_row(app_servers: AppServerPool, path: str) -> tuple[int, bytes]:
    async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(RequestNotSentError, NoResponseError):
                reply = await app_servers.send_request(
                    "GET", path, {}, b"", DEFAULT_TIMEOUT_SECONDS
                )
                if reply.status not in (503, 504):
                    return reply.status, reply.body
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
