"""Times a rebuild of PostgreSQL servers from version 15 to 17, under skewed SQL traffic.

With --plan, a script around `pg_dump | pg_restore` repeats the moves of an earlier run instead.
benchmarks/README.md has the method.
"""

import argparse
import contextlib
import math
import shutil
import signal
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.postgres_rebuild import peer
from benchmarks.postgres_rebuild.measurement import PostgresMeasurement
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.rebuild import remote_fleet
from benchmarks.rebuild.local_fleet import run_local_fleet
from benchmarks.rebuild.options import build_parser, parse_options

OLD_VERSION = 15


def build_postgres_parser() -> argparse.ArgumentParser:
    parser = build_parser()
    parser.description = __doc__
    parser.set_defaults(
        driver="postgres",
        server_count=6,
        replica_count=2,
        tenants_per_server=12,
        requests_per_second=600,
        idle_seconds=20,
        probed_move_count=1,  # A probe raises the load that the planner sees.
        scale=0.001,  # It applies only to the roofline.
    )
    add = parser.add_argument_group("PostgreSQL").add_argument
    add("--schema-file", type=Path, help="SQL of an application, instead of the 600 tables")
    add(
        "--erasing-hook",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="list the hook in `erasing_hooks`, which version 0.1.0 lacks",
    )
    add("--sample-waits", action="store_true", help="record wait events, standby lag and pressure")
    add("--plan", type=Path, help="the result.json of a run with the same options, for the peer")
    add("--peer-concurrency", type=int, default=8, help="databases into each target")
    add("--peer-bytes-per-second", type=float, default=math.inf, help="of each pipeline")
    add(
        "--peer-timeout-seconds",
        type=float,
        default=math.inf,
        help="start no later move, and extrapolate the time; for the search for a throttle",
    )
    return parser


def create_fleet(options: argparse.Namespace) -> dict[str, Any]:
    hook = [
        str(options.executable),
        "server",
        "reinstall",
        f"--postgres-version={peer.NEW_VERSION}",
    ]
    defaults = {
        "driver": "postgres",
        "replica_count": options.replica_count,
        "postgres_version": OLD_VERSION,
    }
    fleet = {
        "servers": [{"name": name} for name in options.servers],
        "hooks": {"upgrade": hook},
        **({"erasing_hooks": ["upgrade"]} if options.erasing_hook else {}),
        "rebalancer": {"enabled": False},
        "gateway": {"default_pool_mode": "transaction"},
        **options.fleet_settings,
        "server_defaults": defaults | options.fleet_settings.get("server_defaults", {}),
    }
    return remote_fleet.add_hosts(options, fleet) if options.addresses else fleet


def run_benchmark(options: argparse.Namespace, fleet: dict[str, Any]) -> None:
    run_fleet = remote_fleet.run_client_host if options.addresses else run_local_fleet
    with run_fleet(options, fleet) as (cluster, read_reports):
        result = PostgresMeasurement(options, cluster, read_reports).run_measurement()
    print(result.format_summary(), flush=True)
    if options.output_directory:
        (options.output_directory / "result.json").write_bytes(msgspec.json.encode(result))


def run_server_host(options: argparse.Namespace, fleet: dict[str, Any]) -> None:
    cluster = remote_fleet.HostCluster(options, fleet)
    transfers = peer.run_local_transfers(options, lambda: ServerDirectory(options, cluster))
    with transfers if options.plan else contextlib.nullcontext():
        remote_fleet.run_server_host(options, fleet)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options(parser=build_postgres_parser())
    options.executable = options.executable.absolute()
    options.directory = Path(tempfile.mkdtemp(prefix="tenantshift-rebuild-", dir=options.directory))
    options.directory.chmod(0o755)
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
    fleet = create_fleet(options)
    try:
        if options.addresses and options.host_index is None:
            remote_fleet.issue_secrets(options, fleet)
        elif options.host_index:
            run_server_host(options, fleet)
        else:
            run_benchmark(options, fleet)
    finally:
        logs = options.directory / "state/logs"
        if options.output_directory and logs.exists():
            shutil.copytree(logs, options.output_directory / "logs", dirs_exist_ok=True)
    shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
