"""Times a rebuild of PostgreSQL servers from version 15 to 18, under skewed SQL traffic.

With --script or --plan, a script around `pg_dump | pg_restore` moves the tenants instead.
benchmarks/README.md has the method.
"""

import argparse
import contextlib
import math
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.common import build_pooling_settings
from benchmarks.postgres_rebuild import managed_servers, peer
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD
from benchmarks.postgres_rebuild.measurement import PostgresMeasurement
from benchmarks.postgres_rebuild.report import format_report
from benchmarks.postgres_rebuild.resources import Machine, sample_machines
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.rebuild import remote_fleet
from benchmarks.rebuild.local_fleet import run_local_fleet
from benchmarks.rebuild.options import build_parser, parse_options

OLD_VERSION = 15
PEER_CONCURRENCIES = {"plain": 8, "tuned": 16}
MACHINE_PORT_OFFSET = 3
"""Below --status-port. The script uses the two ports between."""


def build_postgres_parser() -> argparse.ArgumentParser:
    parser = build_parser()
    parser.description = __doc__
    parser.set_defaults(
        driver="postgres",
        server_count=3,
        replica_count=2,
        tenants_per_server=48,
        requests_per_second=600,
        idle_seconds=20,
        probed_move_count=1,  # A probe raises the load that the planner sees.
        scale=0.001,  # It applies only to the roofline.
    )
    add = parser.add_argument_group("PostgreSQL").add_argument
    add("--spare-count", type=int, default=1, help="further servers, empty and on the new version")
    add("--gateway-host-count", type=int, default=0, help="the last --addresses run the gateways")
    add("--gateway-count", type=int, default=1, help="on each such machine, or the control plane's")
    add("--drain", action="store_true", help="only drain the --rebuilt-count servers")
    add("--new-version", type=int, default=18, help="of PostgreSQL")
    add("--restricted-role", action="store_true", help="from version 16, with no superuser")
    add("--differing-schemas", action="store_true", help="vary each tenant's tables and columns")
    add("--schema-file", type=Path, help="SQL of an application, instead of the 600 tables")
    add(
        "--erasing-hook",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="list the hook in `erasing_hooks`, which version 0.1.0 lacks",
    )
    add("--control-seconds", type=float, default=0, help="a first window without a rebuild")
    add("--forecast", action="store_true", help="also run dry runs, which fill the agents' caches")
    add("--silent-seconds", type=float, default=0, help="for the idle cost, before any traffic")
    add("--wait-sample-seconds", type=float, default=0.2, help="between wait samples; 0 takes none")
    add("--floor-cpu-seconds", type=float, default=2.1, help="least CPU time of a move")
    add("--floor-replay-seconds", type=float, default=0.43, help="the part of it that is replay")
    add("--script", choices=["plain", "tuned"], help="time this script instead of tenantshift")
    add("--plan", type=Path, help="the plain script repeats the moves of this result.json")
    add(
        "--peer-concurrency", type=int, help="databases into each target; None is 8, or 16 if tuned"
    )
    add("--peer-bytes-per-second", type=float, default=math.inf, help="of each pipeline")
    add(
        "--peer-timeout-seconds",
        type=float,
        default=math.inf,
        help="start no later move, and extrapolate the time; for the search for a throttle",
    )
    return parser


def parse_postgres_options() -> argparse.Namespace:
    parser = build_postgres_parser()
    options = parse_options(parser=parser)
    if options.plan and options.script == "tuned":
        parser.error("--script=tuned needs empty targets, so it cannot follow a --plan")
    if options.script and not options.plan and not options.spare_count:
        parser.error("--script needs a --plan, or a --spare-count of at least 1")
    if options.drain and (options.script or options.plan):
        parser.error("--drain cannot be combined with --script or --plan")
    if options.restricted_role and (options.addresses or options.isolation):
        parser.error("--restricted-role needs --no-isolation, and one machine")
    options.script = "plain" if options.plan else options.script
    options.peer_concurrency = options.peer_concurrency or PEER_CONCURRENCIES.get(options.script)
    options.loaded_servers = options.servers
    options.spare_servers = [f"spare-{index}" for index in range(options.spare_count)]
    options.servers = options.loaded_servers + options.spare_servers
    options.server_count = len(options.servers)
    options.executable = options.executable.absolute()
    return options


def create_fleet(options: argparse.Namespace) -> dict[str, Any]:
    hook = [
        str(options.executable),
        "server",
        "reinstall",
        f"--postgres-version={options.new_version}",
    ]
    defaults = {
        "driver": "postgres",
        "replica_count": options.replica_count,
        "postgres_version": OLD_VERSION,
    }
    fleet = {
        "servers": [
            *({"name": name} for name in options.loaded_servers),
            *({"name": n, "postgres_version": options.new_version} for n in options.spare_servers),
        ],
        "hooks": {"upgrade": hook},
        **({"erasing_hooks": ["upgrade"]} if options.erasing_hook else {}),
        "rebalancer": {"enabled": False},
        **build_pooling_settings(options.executable),
        **options.fleet_settings,
        "server_defaults": defaults | options.fleet_settings.get("server_defaults", {}),
    }
    return add_hosts(options, fleet) if options.addresses else fleet


def add_hosts(options: argparse.Namespace, fleet: dict[str, Any]) -> dict[str, Any]:
    first_gateway_index = len(options.addresses) - options.gateway_host_count
    fleet = remote_fleet.add_hosts(options, fleet, first_gateway_index)
    control_host, gateway_hosts = fleet["hosts"][1], fleet["hosts"][first_gateway_index:]
    if gateway_hosts or options.gateway_count != 1:  # Commits with PgBouncer lack this key.
        control_host["gateway_count"] = 0
        for host in gateway_hosts or [control_host]:
            host["gateway_count"] = options.gateway_count
    return fleet


def fetch_remote_machines(options: argparse.Namespace) -> list[Machine]:
    port = options.status_port - MACHINE_PORT_OFFSET
    return [
        machine
        for address in options.addresses[1:]
        for machine in remote_fleet.fetch_status(address, port, list[Machine])
    ]


def run_benchmark(options: argparse.Namespace, fleet: dict[str, Any]) -> None:
    run_fleet = remote_fleet.run_client_host if options.addresses else run_local_fleet
    with run_fleet(options, fleet) as (cluster, _), sample_machines(cluster) as machines:
        result = PostgresMeasurement(
            options,
            cluster,
            lambda: machines + (fetch_remote_machines(options) if options.addresses else []),
        ).run_measurement()
    if options.output_directory:
        (options.output_directory / "result.json").write_bytes(msgspec.json.encode(result))
    print(format_report(result), flush=True)


def run_server_host(options: argparse.Namespace, fleet: dict[str, Any]) -> None:
    @contextlib.contextmanager
    def publish_machines(cluster: remote_fleet.HostCluster) -> Iterator[None]:
        port = options.status_port - MACHINE_PORT_OFFSET
        with (
            sample_machines(cluster, options.addresses[options.host_index]) as machines,
            remote_fleet.publish_status(options, lambda: machines, port),
        ):
            yield

    cluster = remote_fleet.HostCluster(options, fleet)
    transfers = peer.run_local_transfers(options, lambda: ServerDirectory(options, cluster))
    with transfers if options.script else contextlib.nullcontext():
        remote_fleet.run_server_host(options, fleet, publish_machines)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_postgres_options()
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
        elif options.restricted_role:
            with managed_servers.run_managed_servers(options, fleet, OWNER_PASSWORD) as fleet:
                run_benchmark(options, fleet)
        else:
            run_benchmark(options, fleet)
    finally:
        logs = options.directory / "state/logs"
        if options.output_directory and logs.exists():
            shutil.copytree(logs, options.output_directory / "logs", dirs_exist_ok=True)
    shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
