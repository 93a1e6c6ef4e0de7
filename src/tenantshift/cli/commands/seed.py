"""`tenant seed`: creates the tenants of a CSV file, with generated rows."""

import itertools
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tenantshift.cli.csv_file import read_csv_rows
from tenantshift.cli.formatting import format_bytes, format_count, format_duration
from tenantshift.cli.progress import ProgressBar
from tenantshift.cli.session import CommandSession
from tenantshift.protocol import admin
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.runtime.admin_client import AdminClient, start_thread

MAX_BATCH_TENANTS = 1000
MAX_BATCH_FILES = 100_000
CONCURRENT_BATCHES_PER_REGION = 4
MAX_PRINTED_ERRORS = 10


class SeedRow(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    name: admin.Name
    server: admin.Name | None = None
    file_count: admin.Count
    size_bytes: admin.Count


def seed_tenants(
    session: CommandSession, path: Annotated[Path, typer.Argument(metavar="TENANTS.csv")]
) -> None:
    """Create tenants with generated, incompressible rows.

    Columns: name,server,file_count,size_bytes. With an empty server, the planner chooses one,
    which needs --region if there are several. A tenant that exists is left as it is, so an
    interrupted run can be repeated.
    """
    started_at = time.monotonic()
    rows = list(read_csv_rows(path, SeedRow))
    groups = _group_by_region(session, path, rows)
    errors = _create_tenants(groups, len(rows))
    for name, error in list(errors.items())[:MAX_PRINTED_ERRORS]:
        session.print_note(f"{name}: {error.message}")
    seeded = [row for row in rows if row.name not in errors]
    session.print_result(
        {"tenant_count": len(seeded), "errors": errors},
        f"Seeded {format_count(len(seeded), 'tenant')} "
        f"({format_count(sum(row.file_count for row in seeded), 'file')}, "
        f"{format_bytes(sum(row.size_bytes for row in seeded))}) "
        f"in {format_duration(time.monotonic() - started_at)}.",
    )
    if errors:
        raise RefusedError(f"{len(errors):,} of {format_count(len(rows), 'tenant')} failed")


def _group_by_region(
    session: CommandSession, path: Path, rows: list[SeedRow]
) -> dict[AdminClient, list[SeedRow]]:
    """Also checks the whole file, so that bad input creates nothing."""
    fleet, clients = session.fleet, dict[str | None, AdminClient]()
    if any(row.server is None for row in rows):
        clients[None] = session.get_selected_region()
    clients |= {server.name: fleet.regions[server.region] for server in fleet.list_servers()}
    names = set()
    groups = defaultdict(list)
    for row in rows:
        if row.name in names:
            raise InvalidRequestError(f"{path}: tenant {row.name} is listed twice")
        if row.server not in clients:
            fleet.require_all_regions()
            raise InvalidRequestError(f"{path}: tenant {row.name} has unknown server {row.server}")
        names.add(row.name)
        groups[clients[row.server]].append(row)
    return groups


def _split_batches(rows: list[SeedRow]) -> Iterator[list[SeedRow]]:
    """Take from the servers in turn, so that all of them generate files at once."""
    rows_by_server = defaultdict(list)
    for row in rows:
        rows_by_server[row.server].append(row)
    batch: list[SeedRow] = []
    file_count = 0
    for row in filter(None, itertools.chain(*itertools.zip_longest(*rows_by_server.values()))):
        batch.append(row)
        file_count += row.file_count
        has_enough_files = file_count >= MAX_BATCH_FILES and len(batch) >= len(rows_by_server)
        if len(batch) == MAX_BATCH_TENANTS or has_enough_files:
            yield batch
            batch, file_count = [], 0
    if batch:
        yield batch


def _create_tenants(
    groups: dict[AdminClient, list[SeedRow]], total_count: int
) -> dict[str, admin.ErrorView]:
    """Return the errors by tenant name."""
    errors: dict[str, admin.ErrorView] = {}
    finished_counts: list[int] = []

    def send_batches(client: AdminClient, batches: Iterator[list[SeedRow]]) -> None:
        for batch in batches:
            result = client.call("POST", "/v1/tenants", admin.TenantBatchResult, {"tenants": batch})
            errors.update(result.errors)
            finished_counts.append(len(batch))

    senders = []
    for client, rows in groups.items():
        batches = iter(list(_split_batches(rows)))  # Threads cannot share a generator.
        for _ in range(CONCURRENT_BATCHES_PER_REGION):
            senders.append(start_thread(send_batches, client, batches))
    with ProgressBar("tenants") as bar:
        while wait(senders, timeout=0.2).not_done:
            bar.set_progress(sum(finished_counts), total_count)
        bar.set_progress(sum(finished_counts), total_count)
    for sender in senders:
        sender.result()
    return errors
