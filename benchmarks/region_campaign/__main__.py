"""Rebuilds one region repeatedly under checked traffic, while its machines may be failing.

Run it on a host of the fleet that gets no faults. See benchmarks/README.md.
"""

import contextlib
import random
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.region_campaign.campaign import Campaign, handle_termination, record_campaign
from benchmarks.region_campaign.timeline import Timeline, print_timeline
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.limits import check_limits
from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.cluster import read_seed_file
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.history import History, HistoryWriter, read_records
from tenantshift.verification.polling import retry_while_unavailable
from tenantshift.verification.routes import check_cached_routes
from tenantshift.verification.sampling import LimitSampler
from tenantshift.verification.workload import Workload

ZIPF_EXPONENT = 0.8
POLL_INTERVAL_SECONDS = 0.25
ADMIN_TIMEOUT_SECONDS = 5

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_campaigns(
    seed_file: Annotated[Path, typer.Argument(help="The file that `tenant seed` was given.")],
    history_directory: Path,
    state_dir: Path = Path(".tenantshift"),
    duration_seconds: Annotated[float, typer.Option(help="SIGTERM ends it earlier.")] = 1800,
    idle_seconds: Annotated[float, typer.Option(help="Traffic before the first move.")] = 20,
    pool: Annotated[
        str | None,
        typer.Option(help="Select by the label `pool`. Default: all, by name."),
    ] = None,
    max_unavailable: int = 1,
    requests_per_second: float = 1000,
    request_timeout_seconds: float = 2,
    max_probed_moves: int = 2,
    checked_tenant_count: Annotated[int, typer.Option(help="Read all seeded rows of these.")] = 20,
    sql_tenant_count: Annotated[int, typer.Option(help="PostgreSQL tenants with SQL clients.")] = 0,
    finish: Annotated[bool, typer.Option(help="Finish the last campaign, or cancel it.")] = True,
    seed: int = 0,
) -> None:
    """Record and check a history."""
    endpoints = read_endpoints(state_dir)
    admin = CheckerAdminClient(endpoints, ADMIN_TIMEOUT_SECONDS)
    generator = random.Random(seed)
    tenants = read_seed_file(seed_file)
    generator.shuffle(tenants)
    workload = Workload(
        tenants=[tenant.name for tenant in tenants],
        sql_tenants=[tenant.name for tenant in tenants[:sql_tenant_count]],
        requests_per_second=requests_per_second,
        zipf_exponent=ZIPF_EXPONENT,
        key_count=100,
        max_probed_moves=max_probed_moves,
        request_timeout_seconds=request_timeout_seconds,
        sample_interval_seconds=1,
        move_poll_interval_seconds=POLL_INTERVAL_SECONDS,
        seed=seed,
    )
    servers = [server["name"] for server in retry_while_unavailable(admin.list_servers)]
    campaign = Campaign(
        servers={"pool": pool} if pool else servers,
        max_unavailable=max_unavailable,
        idle_seconds=idle_seconds,
        duration_seconds=duration_seconds,
        admin_timeout_seconds=ADMIN_TIMEOUT_SECONDS,
        finishes_last_rebuild=finish,
    )

    def check_fleet(_timeline: Timeline) -> list[Violation]:
        checked_tenants = generator.sample(tenants, min(len(tenants), checked_tenant_count))
        return check_cached_routes(endpoints) + check_seeded_rows(endpoints, checked_tenants)

    report = record_campaign(campaign, endpoints, workload, history_directory, check_fleet)
    raise typer.Exit(1 if report.violations else 0)


@app.command("sample-disks")
def sample_disks(
    history_directory: Path, state_dir: Path = Path(".tenantshift"), interval_seconds: float = 10
) -> None:
    """Compare this host's data directories with their file budgets, until SIGTERM.

    Unlike `verification record`, this reads the budgets once, so many hosts can run it together.
    """
    is_terminated = handle_termination()
    sampler = LimitSampler(read_endpoints(state_dir))
    records = retry_while_unavailable(lambda: list(sampler.sample_reports()))
    with contextlib.closing(HistoryWriter(history_directory, f"disks-{time.time_ns()}")) as writer:
        while not is_terminated.is_set():
            for record in records + sampler.sample_disks():
                writer.append(record)
            writer.flush()
            records = []
            is_terminated.wait(interval_seconds)
    history = History(read_records(history_directory))
    if not history.disk_samples:
        raise typer.BadParameter(f"{state_dir} has no data directory of a stand-in member")
    budgets = {item.report.name: item.report.file_budget for item in history.server_samples}
    peak = max(history.disk_samples, key=lambda item: item.inode_count / budgets[item.server])
    violations = list(check_limits(history))
    print(f"fullest member: {peak.inode_count} of {budgets[peak.server]} inodes", *violations)
    raise typer.Exit(1 if violations else 0)


@app.command("report")
def report_between_faults(
    history_directory: Path,
    faults: Annotated[list[str], typer.Argument(help="Each is START:END, in Unix time.")],
) -> None:
    """Print the move rate and the guards of a finished run, outside the given faults."""
    intervals = [(float(start), float(end)) for start, end in (item.split(":") for item in faults)]
    history = History(read_records(history_directory))
    print_timeline(Timeline.load(history_directory), history, intervals)


if __name__ == "__main__":
    app()
