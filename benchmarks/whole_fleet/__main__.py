"""Rebuilds servers in every region of a fleet on many machines. See benchmarks/README.md."""

import json
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.region_campaign.timeline import Timeline, print_move_rates
from benchmarks.whole_fleet.campaigns import run_campaigns
from benchmarks.whole_fleet.tenants import RegionTenants, TenantMix
from benchmarks.whole_fleet.topology import build_fleet, get_tenants_per_server
from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.endpoints import read_cluster_file, read_endpoints

DEFAULT_STATE_DIRECTORY = Path(".tenantshift")
DEFAULT_LARGE_COUNT = 16

LargeCount = Annotated[
    int, typer.Option(min=1, help="5,000-file tenants on each server that is rebuilt.")
]

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


def build_mix(region: str, large_count: int) -> TenantMix:
    return TenantMix(large_count, get_tenants_per_server(region))


@app.command("generate")
def generate_fleet(
    fleet_file: Path,
    hosts: list[str],
    scale: float = 1.0,
    region_count: Annotated[int, typer.Option(min=2)] = 13,
    file_budget: Annotated[int, typer.Option(help="Of each server that is rebuilt.")] = 140_000,
) -> None:
    """Write the fleet file, and print the traffic host of each region."""
    try:
        fleet = build_fleet(hosts, scale, region_count, file_budget)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    write_fleet_file(fleet_file, fleet)
    print(json.dumps({host["region"]: host["name"] for host in reversed(fleet["hosts"])}))


@app.command("seed")
def seed_region(
    region: str,
    large_count: LargeCount = DEFAULT_LARGE_COUNT,
    state_dir: Path = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Create the region's tenants, and print the seconds that each pool took."""
    tenants = RegionTenants(read_endpoints(state_dir, region), build_mix(region, large_count))
    print(json.dumps(tenants.create_tenants()))


@app.command("cache-routes")
def cache_routes(
    region: str,
    large_count: LargeCount = DEFAULT_LARGE_COUNT,
    state_dir: Path = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Cache on this host the routes that will get traffic. Run after `seed` starts."""
    urls = [
        item.url for item in read_cluster_file(state_dir).processes if item.role == "app_server"
    ]
    tenants = RegionTenants(read_endpoints(state_dir, region), build_mix(region, large_count))
    tenants.cache_routes(urls)


@app.command("rebuild")
def rebuild_region(
    region: str,
    history_directory: Path,
    duration_seconds: float = 150,
    unavailable_fraction: Annotated[float, typer.Option(min=0, max=0.5)] = 0.34,
    large_count: LargeCount = DEFAULT_LARGE_COUNT,
    state_dir: Path = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Run campaigns under traffic, and check the history."""
    endpoints = read_endpoints(state_dir, region)
    tenants = RegionTenants(endpoints, build_mix(region, large_count))
    report = run_campaigns(
        endpoints, tenants, unavailable_fraction, duration_seconds, history_directory
    )
    raise typer.Exit(1 if report.violations else 0)


@app.command("report")
def report_move_rate(history_directories: list[Path]) -> None:
    """Print the fleet's move rate while the campaigns of all regions were running."""
    timelines = list(map(Timeline.load, history_directories))
    start = max(timeline.started_at for timeline in timelines)
    stop = min(timeline.stopped_at for timeline in timelines)
    moves = [
        move
        for timeline in timelines
        for move in timeline.moves
        if start <= move.finished_at.timestamp() <= stop
    ]
    print_move_rates(Timeline(0.0, start, stop, moves), [])


if __name__ == "__main__":
    app()
