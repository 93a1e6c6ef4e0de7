"""After the traffic stops: reads back every written row, and writes once to every tenant."""

import contextlib
import functools
import time
from collections.abc import Sequence
from pathlib import Path

from tenantshift.verification.data_client import DataClient
from tenantshift.verification.history import (
    History,
    HistoryWriter,
    Method,
    Operation,
    Origin,
    read_records,
)
from tenantshift.verification.parallel import apply_concurrently, map_shards
from tenantshift.verification.session import SessionSettings
from tenantshift.verification.workload import format_table_name


def run_final_check(
    history: History, directory: Path, settings: SessionSettings, timeout_seconds: float
) -> None:
    """Adds the operations to `history` and `directory`. Retries errors for `timeout_seconds`."""
    written_rows = {
        (operation.tenant, operation.table, operation.key)
        for operation in history.operations
        if operation.method is not Method.GET
    }
    operations = [Operation(Origin.FINAL_CHECK, Method.GET, *row, 0.0) for row in written_rows]
    key = f"{settings.key_prefix}-final"
    operations += [
        Operation(Origin.FINAL_CHECK, Method.PUT, tenant, format_table_name(0), key, 0.0)
        for tenant in {*settings.workload.tenants, *settings.workload.probed_tenants}
    ]
    deadline = time.monotonic() + timeout_seconds
    map_shards(functools.partial(_execute_shard, directory, settings, deadline), operations)
    history.add_records(read_records(directory, "final-*"))


async def _execute_shard(
    directory: Path,
    settings: SessionSettings,
    deadline: float,
    shard_index: int,
    operations: Sequence[Operation],
) -> None:
    name = f"final-{shard_index}"
    writer = HistoryWriter(directory, name)
    client = DataClient(name, settings.endpoints, writer, settings.workload.request_timeout_seconds)

    async def execute_with_retries(operation: Operation) -> None:
        operation.due_at = time.monotonic()
        await client.execute_operation(operation)
        while operation.is_retryable and time.monotonic() < deadline:
            operation = await client.retry_operation(operation)

    with contextlib.closing(writer), contextlib.closing(client):
        await apply_concurrently(execute_with_retries, operations)
