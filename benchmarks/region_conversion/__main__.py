"""Times one complete campaign in a region on many machines. See benchmarks/README.md."""

import random
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.rebuild.result import MAX_IMBALANCE
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from benchmarks.region_campaign.timeline import Timeline, print_timeline
from benchmarks.region_conversion.campaign import OperationRunner
from benchmarks.region_conversion.topology import build_region_fleet
from benchmarks.whole_fleet.campaigns import check_last_moves
from benchmarks.whole_fleet.tenants import RegionTenants, TenantMix
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.polling import retry_while_unavailable, wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

SELECTOR = {"pool": "large"}
ADMIN_TIMEOUT_SECONDS = 5
AUDIT_TIMEOUT_SECONDS = 300

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("generate")
def generate_fleet(
    fleet_file: Path,
    hosts: Annotated[list[str], typer.Argument(help="Traffic, control plane, then databases.")],
    control_host_count: Annotated[int, typer.Option(min=1, max=6)] = 3,
    app_servers_per_host: Annotated[int, typer.Option(help="0: on the traffic host.")] = 0,
    large_server_count: Annotated[int, typer.Option(help="These are rebuilt.")] = 54,
    small_server_count: Annotated[int, typer.Option(help="These hold empty tenants.")] = 0,
    file_budget: Annotated[int, typer.Option(help="Of each large server.")] = 170_000,
) -> None:
    """Write the fleet file."""
    pool_sizes = {"large": large_server_count, "small": small_server_count}
    try:
        fleet = build_region_fleet(
            hosts, control_host_count, app_servers_per_host, pool_sizes, file_budget
        )
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    write_fleet_file(fleet_file, fleet)


@app.command("run")
def convert_region(
    history_directory: Path,
    state_dir: Path = Path(".tenantshift"),
    large_count: Annotated[int, typer.Option(help="Tenants on each large server.")] = 20,
    file_count: Annotated[int, typer.Option(help="Of each of those.")] = 5000,
    size_bytes: int = 25_000_000,
    tenants_per_server: Annotated[int, typer.Option(help="Mean, with small servers.")] = 1500,
    active_count: Annotated[int, typer.Option(help="Most tenants with traffic.")] = 2000,
    max_unavailable: int = 18,
    max_draining: int | None = None,
    requests_per_second: float = 1890,
    idle_seconds: Annotated[float, typer.Option(help="Traffic before the campaign.")] = 40,
    timeout_seconds: float = 900,
    seed: Annotated[bool, typer.Option(help="Create the tenants first.")] = True,
) -> None:
    """Create the tenants, rebuild every large server under traffic, and check the result."""
    endpoints = read_endpoints(state_dir)
    admin = CheckerAdminClient(endpoints, ADMIN_TIMEOUT_SECONDS)
    mix = TenantMix(large_count, tenants_per_server, file_count, size_bytes)
    tenants = RegionTenants(endpoints, mix, active_count)
    if seed:
        print(f"seconds to create each pool: {tenants.create_tenants()}", flush=True)
    tenants.cache_routes(endpoints.app_server_urls)
    workload = Workload(
        tenants=tenants.list_active_tenants(),
        requests_per_second=requests_per_second,
        zipf_exponent=ZIPF_EXPONENT,
        key_count=100,
        max_probed_moves=1,
        request_timeout_seconds=2,
        sample_interval_seconds=5,
        move_poll_interval_seconds=0.5,
        seed=random.randrange(1 << 32),
    )
    runner = OperationRunner(admin, SELECTOR)
    limits = {"max_unavailable": max_unavailable, "max_draining": max_draining}
    with Recording(endpoints, workload, history_directory) as recording:
        print(f"the campaign starts at {time.time() + idle_seconds:.0f}", flush=True)
        time.sleep(idle_seconds)
        started_at = time.time()
        runner.run_operation({"kind": "rebuild", "selector": SELECTOR, **limits}, timeout_seconds)
        if (imbalance := measure_file_imbalance(runner)) > MAX_IMBALANCE:
            print(f"rebalancing, because a server is {imbalance:.1%} from the mean file count")
            runner.run_operation({"kind": "rebalance"}, timeout_seconds)
        wait_until(lambda: not list_requested_moves(admin), "the retired copies are deleted")
        stopped_at = time.time()
    seconds, tenant_count = stopped_at - started_at, large_count * len(tenants.servers["large"])
    print(f"checking the run, which took {seconds:.1f} s", flush=True)
    imbalance = measure_file_imbalance(runner)
    timeline = Timeline.fetch(admin, started_at, stopped_at)
    timeline.moves = [move for move in timeline.moves if move.file_count >= file_count]
    timeline.save(history_directory)
    violations = check_last_moves(endpoints, mix, timeline)
    report = recording.verify()
    report.violations.extend(violations)
    print(report.format_summary(), flush=True)
    audit_client = CheckerAdminClient(endpoints, AUDIT_TIMEOUT_SECONDS)
    mismatches = audit_client.send_request("GET", "/v1/audit")["mismatches"]
    print(f"audit mismatches: {len(mismatches)}", *mismatches[:10], sep="\n", flush=True)
    if report.violations or mismatches:
        raise typer.Exit(1)
    print_timeline(timeline, recording.history, [])
    move_count = sum(move.phase == "succeeded" for move in timeline.moves)
    print(f"largest deviation from the mean file count: {imbalance:.1%}")
    print(f"busy drain slots: {runner.describe_slot_use()}")
    print(f"moves per converted tenant: {move_count / tenant_count:.2f}")
    print(f"tenants of {file_count} files converted per second: {tenant_count / seconds:.2f}")


def measure_file_imbalance(runner: OperationRunner) -> float:
    counts = [s["file_count"] for s in retry_while_unavailable(runner.list_selected_servers)]
    return max(abs(count * len(counts) / sum(counts) - 1) for count in counts)


def list_requested_moves(admin: CheckerAdminClient) -> list[str]:
    """Omits the moves of the continuous rebalancer, which may never be idle."""
    moves = admin.list_items("/v1/moves")
    return [move["id"] for move in moves if not move["operation_id"].startswith("auto")]


if __name__ == "__main__":
    app()
