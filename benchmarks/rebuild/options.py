"""The command line of the rebuild benchmark."""

import argparse
import tempfile
import tomllib
from collections.abc import Sequence
from pathlib import Path

from benchmarks.rebuild.neighbour import NEIGHBOUR_KINDS
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE

DESCRIPTION = """Times a rebuild under skewed traffic, and checks every answer and every guard.

It uses only the public interface, so --executable can be the `tenantshift` command of any commit.
benchmarks/README.md has the method."""

PRESETS = {
    "standard": {},
    "shared-disk": {
        "server_count": 8,
        "tenants_per_server": 20,
        "rebuilt_count": 2,
        "spare_budget": 0.3,
        "requests_per_second": 2000,
        "isolation": False,
    },
}


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=DESCRIPTION, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--preset", choices=PRESETS, default="standard", help="other defaults for these options")
    add("--executable", type=Path, default=DEFAULT_EXECUTABLE, help="the command under test")
    add("--seed", type=int, default=0, help="of the tenants and the traffic")
    add("--output-directory", type=Path, help="gets result.json, timeline.png and the logs")
    add("--directory", type=Path, default=tempfile.gettempdir(), help="for the data")

    add = parser.add_argument_group("fleet").add_argument
    add("--driver", choices=["standin", "postgres"], default="standin", help="kind of server")
    add("--server-count", type=int, default=9, help="database servers")
    add("--replica-count", type=int, default=3, help="members of each server")
    add("--tenants-per-server", type=int, default=40, help="on average")
    add("--scale", type=float, default=1.0, help="factor on files and bytes")
    add("--spare-budget", type=float, default=0.8, help="file budget above the mean use")
    add("--fleet-settings", type=tomllib.loads, default={}, help="TOML to add to the fleet file")

    add = parser.add_argument_group("campaign").add_argument
    add("--rebuilt-count", type=int, help="servers to rebuild; None is all")
    add("--max-unavailable", type=int, default=1, help="as for `rebuild`")
    add("--hook-seconds", type=float, default=0, help="duration of a conversion hook")
    add("--rebuild-option", action="append", default=[], help="as in --rebuild-option=--flag")

    add = parser.add_argument_group("traffic").add_argument
    add("--requests-per-second", type=float, default=900, help="30%% are writes")
    add("--idle-seconds", type=float, default=20, help="traffic before the rebuild")
    add("--probed-move-count", type=int, default=2, help="write pauses measured at a time")
    add("--checked-tenant-count", type=int, default=16, help="read every seeded row of these")

    add = parser.add_argument_group("machines").add_argument
    add(
        "--isolation",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="give each server or machine its own file system and cores; needs root",
    )
    add("--neighbour", choices=NEIGHBOUR_KINDS, help="what another program keeps busy on each")
    add(
        "--addresses",
        type=lambda text: text.split(","),
        help="separate machines: the client, the control plane, then the database machines",
    )
    add("--host-index", type=int, help="this machine in --addresses; None issues the secrets")
    add("--secrets-dir", type=Path, default=Path("secrets"), help="with --addresses")
    add("--status-port", type=int, default=7099, help="where each machine publishes its samples")
    return parser


def parse_options(
    arguments: Sequence[str] | None = None, parser: argparse.ArgumentParser | None = None
) -> argparse.Namespace:
    parser = parser or build_parser()
    parser.set_defaults(**PRESETS[parser.parse_args(arguments).preset])
    options = parser.parse_args(arguments)
    options.servers = [f"db-{index}" for index in range(options.server_count)]
    options.rebuilt_servers = options.servers[: options.rebuilt_count]
    if options.addresses and len(options.addresses) < 2 + options.replica_count:
        parser.error(f"--addresses needs at least 2 + replica_count={options.replica_count} items")
    return options
