"""`python -m tenantshift.verification`: the fault harness, the recorder and the checker."""

import os
import random
import shutil
import signal
import threading
from pathlib import Path
from typing import Annotated, Literal, NoReturn

import typer

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.faults.harness import FaultHarness, HarnessSettings
from tenantshift.verification.faults.injector import Fault, FaultRole
from tenantshift.verification.faults.results import FaultResult
from tenantshift.verification.faults.staging import StagingStep
from tenantshift.verification.history import History, read_records
from tenantshift.verification.polling import retry_while_unavailable
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report, build_report
from tenantshift.verification.workload import MIN_VALUE_BYTES, Workload

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

Rate = Annotated[float, typer.Option(min=0)]
Count = Annotated[int, typer.Option(min=1)]


def exit_with_report(report: Report) -> NoReturn:
    typer.echo(report.format_summary())
    raise typer.Exit(1 if report.violations else 0)


def print_results(results: list[FaultResult]) -> None:
    format_row = "{:18} {:17} {:32} {:>12} {:>16} {:>16}".format
    headings = ("write outage", "gateway outage", "longest response")
    typer.echo(format_row("fault", "role", "process", *headings))
    for result in results:
        seconds = (
            result.longest_write_outage_seconds,
            result.longest_pooled_outage_seconds,
            result.longest_response_seconds,
        )
        cells = (f"{item:.2f} s" if item else "-" for item in seconds)
        typer.echo(format_row(result.fault, result.role, result.process, *cells))


@app.command("faults")
def inject_faults(
    seed: int = 0,
    driver: Literal["standin", "postgres"] = "standin",
    catalog: Literal["etcd", "sqlite"] = "etcd",
    fault: Annotated[
        list[Fault] | None, typer.Option(help="Repeatable. Default: all but power_loss.")
    ] = None,
    role: Annotated[list[FaultRole] | None, typer.Option(help="Repeatable. Default: all.")] = None,
    staging_step: Annotated[
        list[StagingStep] | None,
        typer.Option(help="Repeatable. Inject each fault into a server in this step of staging."),
    ] = None,
    rebuilt_version: Annotated[
        int, typer.Option(min=15, help="PostgreSQL version after a rebuild with --staging-step.")
    ] = 15,
    round_count: Count = 1,
    fault_seconds: Annotated[
        float, typer.Option(min=0, help="Time until the repair. From 15, `status` is checked.")
    ] = 15.0,
    overlap_count: Annotated[
        int, typer.Option(min=0, max=10, help="Other processes that fail during each fault.")
    ] = 0,
    tenant_count: Annotated[int, typer.Option(min=8)] = 24,
    file_count: Count = 100,
    requests_per_second: Rate = 150,
) -> None:
    """Start a fleet, rebuild it under load while injecting faults, and check every promise."""
    faults = fault or [item for item in Fault if item is not Fault.POWER_LOSS]
    if driver != "postgres" and (staging_step or Fault.POWER_LOSS in faults):
        raise typer.BadParameter("--staging-step and power_loss require --driver postgres")
    privileged_faults = ", ".join(item for item in faults if item.requires_isolation)
    if privileged_faults and (os.geteuid() != 0 or shutil.which("nft") is None):
        raise typer.BadParameter(
            f"{privileged_faults} require root and nftables: select others with --fault"
        )
    if Fault.POWER_LOSS in faults and (os.geteuid() != 0 or privileged_faults):
        raise typer.BadParameter(
            "power_loss requires root, and cannot be combined with partitions or full_disk"
        )
    settings = HarnessSettings(
        seed=seed,
        driver=driver,
        catalog=catalog,
        faults=faults,
        roles=role or list(FaultRole),
        staging_steps=staging_step or [],
        rebuilt_version=rebuilt_version,
        round_count=round_count,
        fault_seconds=fault_seconds,
        overlap_count=overlap_count,
        tenant_count=tenant_count,
        file_count=file_count,
        requests_per_second=requests_per_second,
    )
    directory = create_cluster_directory("faults")
    typer.echo(f"logs and history are in {directory}, which is kept if a check fails", err=True)
    report, results = FaultHarness(
        settings, directory, lambda line: typer.echo(line, err=True)
    ).run()
    print_results(results)
    if not report.violations:
        shutil.rmtree(directory)
    exit_with_report(report)


@app.command("record")
def record_history(
    history_directory: Path,
    state_dir: Path = Path(".tenantshift"),
    region: str | None = None,
    duration_seconds: Annotated[float, typer.Option(help="SIGTERM ends it earlier.")] = 60,
    requests_per_second: Annotated[
        float, typer.Option(min=0, help="0 only samples this host's disks.")
    ] = 1000,
    shard_index: Annotated[int, typer.Option(min=0)] = 0,
    shard_count: Annotated[int, typer.Option(min=1, help="Hosts that share the tenants.")] = 1,
    max_probed_moves: Annotated[int, typer.Option(min=0)] = 4,
    max_value_bytes: Annotated[
        int, typer.Option(min=MIN_VALUE_BYTES, max=1_000_000)
    ] = MIN_VALUE_BYTES,
    request_timeout_seconds: float = 10,
    sample_interval_seconds: Annotated[float, typer.Option(min=0)] = 2,
    seed: int = 0,
) -> None:
    """Write to the tenants of a running test fleet, record the history and check it."""
    if history_directory.exists():
        raise typer.BadParameter(f"{history_directory} exists: name a new directory")
    if shard_index >= shard_count:
        raise typer.BadParameter(f"{shard_index=} must be less than {shard_count=}")
    if not (state_dir / "cluster.json").exists():
        raise typer.BadParameter(f"{state_dir} has no cluster.json: run `tenantshift up` first")
    endpoints = read_endpoints(state_dir, region)
    if not endpoints.orchestrator_urls:
        raise typer.BadParameter(f"the cluster in {state_dir} has no {region=}")
    names = []
    if requests_per_second:
        tenants = retry_while_unavailable(
            lambda: CheckerAdminClient(endpoints).list_items("/v1/tenants")
        )
        names = [tenant["name"] for tenant in tenants[shard_index::shard_count]]
        if not names:
            raise typer.BadParameter(
                f"{shard_index=} has no tenants: run `tenantshift tenant seed`"
            )
        random.Random(seed).shuffle(names)
    workload = Workload(
        tenants=names,
        requests_per_second=requests_per_second,
        max_value_bytes=max_value_bytes,
        max_probed_moves=max_probed_moves,
        request_timeout_seconds=request_timeout_seconds,
        sample_interval_seconds=sample_interval_seconds,
        seed=seed,
    )
    is_terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_terminated.set())
    with Recording(endpoints, workload, history_directory) as recording:
        is_terminated.wait(duration_seconds)
    exit_with_report(recording.verify())


@app.command("check")
def check_history(
    history_directory: Annotated[Path, typer.Argument(exists=True, file_okay=False)],
) -> None:
    """Check a recorded history again."""
    if not any(history_directory.glob("*.jsonl")):
        raise typer.BadParameter(f"{history_directory} contains no history files (*.jsonl)")
    exit_with_report(build_report(History(read_records(history_directory))))


if __name__ == "__main__":
    app(prog_name="python -m tenantshift.verification")
