"""The batches of requests that precede and follow the traffic."""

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
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS
from tenantshift.verification.session import SessionSettings
from tenantshift.verification.workload import format_table_name


def create_tables(directory: Path, settings: SessionSettings) -> None:
    """Writes once to each table that the traffic will use."""
    workload, key = settings.workload, f"{settings.key_prefix}-setup"
    operations = [
        Operation(Origin.SETUP, Method.PUT, tenant, format_table_name(index), key, 0.0)
        for index in range(workload.table_count)
        for tenant in workload.list_all_tenants()
    ]
    _execute_batch("setup", operations, directory, settings, DEFAULT_TIMEOUT_SECONDS)


def run_final_check(
    history: History, directory: Path, settings: SessionSettings, timeout_seconds: float
) -> None:
    """Reads back every written row and writes once to every tenant. Extends `history`."""
    written_rows = {
        (operation.tenant, operation.table, operation.key)
        for operation in history.operations
        if operation.method is not Method.GET
    }
    operations = [Operation(Origin.FINAL_CHECK, Method.GET, *row, 0.0) for row in written_rows]
    key = f"{settings.key_prefix}-final"
    operations += [
        Operation(Origin.FINAL_CHECK, Method.PUT, tenant, format_table_name(0), key, 0.0)
        for tenant in settings.workload.list_all_tenants()
    ]
    _execute_batch("final", operations, directory, settings, timeout_seconds)
    history.add_records(read_records(directory, "final-*"))


def _execute_batch(
    batch_name: str,
    operations: list[Operation],
    directory: Path,
    settings: SessionSettings,
    timeout_seconds: float,
) -> None:
    """Retries each failed operation until `timeout_seconds` after the start of the batch."""
    deadline = time.monotonic() + timeout_seconds
    execute_shard = functools.partial(_execute_shard, batch_name, directory, settings, deadline)
    map_shards(execute_shard, operations)


async def _execute_shard(
    batch_name: str,
    directory: Path,
    settings: SessionSettings,
    deadline: float,
    shard_index: int,
    operations: Sequence[Operation],
) -> None:
    name = f"{batch_name}-{shard_index}"
    writer = HistoryWriter(directory, name)
    client = DataClient(name, settings.endpoints, writer, settings.workload.request_timeout_seconds)

    async def execute_with_retries(operation: Operation) -> None:
        operation.due_at = time.monotonic()
        await client.execute_operation(operation)
        while operation.is_retryable and time.monotonic() < deadline:
            operation = await client.retry_operation(operation)

    with contextlib.closing(writer), contextlib.closing(client):
        await apply_concurrently(execute_with_retries, operations)
