"""`demo`: rebuilds a server of a temporary fleet under traffic, and verifies every write."""

import contextlib
import itertools
import shutil
import signal
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tenantshift.cli.commands import cluster, operations, seed, servers, status
from tenantshift.cli.common_options import CommonOptions
from tenantshift.cli.formatting import format_fields
from tenantshift.cli.session import CommandSession
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import DriverName
from tenantshift.verification.cluster import (
    SeededTenant,
    create_cluster_directory,
    write_fleet_file,
    write_seed_file,
)
from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report
from tenantshift.verification.workload import Workload

SERVERS = ("db-0", "db-1", "db-2")
FILE_COUNTS = (300, 250, 200, 150, 120, 100, 80, 60)  # of the tenants of each server
BYTES_PER_FILE = 5000
REQUESTS_PER_SECOND = 200


def run_demo(
    session: CommandSession,
    driver: Annotated[DriverName, typer.Option(help="The kind of database.")] = DriverName.STANDIN,
) -> None:
    """Start a small fleet, then drain, rebuild and refill a server under traffic.

    Verifies every write, prints a summary and removes the fleet.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Clean up after `kill` too.
    directory = create_cluster_directory("demo")
    demo_session = CommandSession(CommonOptions(state_dir=directory / "state"))
    with contextlib.redirect_stdout(sys.stderr if session.options.json else sys.stdout):
        try:
            report = _rebuild_under_traffic(demo_session, directory, driver)
        finally:
            _print_step("Stopping the fleet", "down")
            cluster.stop_fleet(demo_session)
            shutil.rmtree(directory)
    document = msgspec.structs.asdict(report) | {"lost_write_count": report.lost_write_count}
    session.print_result(document, "\n" + _format_report(report))
    if report.violations:
        raise RefusedError(f"a promise was violated:\n{report.format_summary()}")


def _rebuild_under_traffic(session: CommandSession, directory: Path, driver: DriverName) -> Report:
    fleet = {"server_defaults": {"driver": driver}, "servers": [{"name": name} for name in SERVERS]}
    tenants = [
        SeededTenant(f"tenant-{index}", server, file_count, file_count * BYTES_PER_FILE)
        for index, (file_count, server) in enumerate(itertools.product(FILE_COUNTS, SERVERS))
    ]
    write_fleet_file(directory / "fleet.toml", fleet)
    write_seed_file(directory / "tenants.csv", tenants)

    _print_step(f"Starting {len(SERVERS)} database servers", "up fleet.toml")
    cluster.start_fleet(session, directory / "fleet.toml")
    _print_step(f"Creating {len(tenants)} tenants", "tenant seed tenants.csv")
    seed.seed_tenants(session, directory / "tenants.csv")

    _print_step(
        f"Draining, rebuilding and refilling {SERVERS[0]} under {REQUESTS_PER_SECOND} requests/s",
        f"rebuild {SERVERS[0]}",
    )
    names = [tenant.name for tenant in tenants]
    workload = Workload(tenants=names, requests_per_second=REQUESTS_PER_SECOND, max_probed_moves=2)
    with Recording(read_endpoints(session.state.path), workload, directory / "history") as traffic:
        operations.rebuild_servers(session, [SERVERS[0]], yes=True)
    servers.list_servers(session)

    _print_step("Reading back every write, and comparing the catalog with the disks", "audit")
    report = traffic.verify()
    status.run_audit(session)
    return report


def _print_step(description: str, command: str) -> None:
    typer.echo(f"\n{typer.style(description, bold=True)}\n$ tenantshift {command}")


def _format_report(report: Report) -> str:
    pauses = {
        f"Write pause ({strategy})": f"p50 {pause.p50_ms:.1f} ms, max {pause.max_ms:.1f} ms"
        for strategy, pause in report.write_pauses.items()
    }
    fields = {
        "Moves": f"{report.move_count} succeeded, {report.rolled_back_move_count} rolled back",
        **pauses,
        "Requests": f"{report.request_count:,} sent, {report.error_count:,} failed",
        "Writes": f"{report.acknowledged_write_count:,} acknowledged, "
        f"{report.lost_write_count:,} lost",
    }
    return format_fields(fields)
