"""Rebuilds servers in every region of a fleet on many machines. docs/scale.md has the steps."""

import json
from pathlib import Path

import typer

from benchmarks.whole_fleet.region import Region
from benchmarks.whole_fleet.topology import build_fleet
from tenantshift.verification.cluster import write_fleet_file

DEFAULT_STATE_DIRECTORY = Path(".tenantshift")

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("generate")
def generate_fleet(
    fleet_file: Path, hosts: list[str], scale: float = 1.0, region_count: int = 13
) -> None:
    """Write the fleet file, and print the traffic host of each region."""
    try:
        fleet = build_fleet(hosts, scale, region_count)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    write_fleet_file(fleet_file, fleet)
    print(json.dumps({host["region"]: host["name"] for host in reversed(fleet["hosts"])}))


@app.command("seed")
def seed_region(region: str, state_dir: Path = DEFAULT_STATE_DIRECTORY) -> None:
    """Create the region's tenants."""
    print(json.dumps(Region(state_dir, region).seed_tenants()))


@app.command("rebuild")
def rebuild_region(
    region: str,
    history_directory: Path,
    duration_seconds: float = 180,
    state_dir: Path = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Run campaigns under traffic, and check the history."""
    result = Region(state_dir, region).run_campaigns(duration_seconds, history_directory)
    print(json.dumps(result))
    raise typer.Exit(1 if result["violations"] else 0)


if __name__ == "__main__":
    app()
