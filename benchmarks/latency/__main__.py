"""The slowest requests during a rebuild at peak traffic: python -m benchmarks.latency --help."""

import argparse
import resource
from typing import Any

from benchmarks.latency import faults
from benchmarks.latency.measurement import PHASES, LatencyMeasurement, list_tenants
from benchmarks.rebuild import remote_fleet
from benchmarks.rebuild.__main__ import use_temporary_directory
from benchmarks.rebuild.options import build_parser, parse_options
from benchmarks.rebuild.tenants import APP_SERVER_COUNT

DESCRIPTION = """Measures cutovers, member failures and overload on separate machines.

db-1 is rebuilt again and again, so db-0 is the source or the target of every move. db-0 also has
pinned tenants, whose traffic is a fraction of its capacity. benchmarks/README.md has the method."""


def parse_latency_options() -> argparse.Namespace:
    parser = build_parser()
    parser.description = DESCRIPTION
    add = parser.add_argument_group("latency").add_argument
    add("--phases", nargs="+", choices=PHASES, default=PHASES, help="PostgreSQL has only overload")
    add("--faults", nargs="+", choices=faults.FAULTS, default=list(faults.FAULTS), help="in turn")
    add("--load-fraction", type=float, default=0.7, help="of the capacity of db-0")
    add("--pause-seconds", type=float, default=36, help="of moves without faults")
    add("--multiples", type=float, nargs="+", default=[1.5, 5], help="of capacity, in overload")
    add("--drain-multiple", type=float, default=3, help="0 skips the drain under overload")
    add("--drain-seconds", type=float, default=60, help="the timeout of that drain")
    add("--value-bytes", type=int, default=16 << 10, help="of the writes of an overload")
    parser.set_defaults(
        server_count=2,
        tenants_per_server=12,
        requests_per_second=200,
        idle_seconds=8,
        probed_move_count=4,
    )
    options = parse_options(parser=parser)
    if not (options.addresses and options.server_count == 2):
        parser.error("this benchmark needs --addresses and --server-count=2")
    if "standby-slow-disk" in options.faults and not options.isolation:
        parser.error("the fault standby-slow-disk needs --isolation, to slow no other disk")
    if options.driver == "postgres":
        options.phases = ["overload"]
    return options


def create_latency_fleet(options: argparse.Namespace) -> dict[str, Any]:
    """The client's machine has app servers too, for the bulk of the traffic."""
    defaults = {"driver": options.driver, "replica_count": options.replica_count}
    fleet = {
        "servers": [{"name": name} for name in options.servers],
        "rebalancer": {"enabled": False},
        **options.fleet_settings,
        "server_defaults": defaults | options.fleet_settings.get("server_defaults", {}),
    }
    fleet = remote_fleet.add_hosts(options, fleet)
    fleet["hosts"][0]["app_server_count"] = APP_SERVER_COUNT
    return fleet


def main() -> None:
    options = parse_latency_options()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with use_temporary_directory(options):
        fleet = create_latency_fleet(options)
        if options.host_index is None:
            remote_fleet.issue_secrets(options, fleet)
        elif options.host_index:
            with faults.follow_fault_schedule(options, remote_fleet.HostCluster(options, fleet)):
                remote_fleet.run_server_host(options, fleet)
        else:
            with remote_fleet.run_client_host(options, fleet) as (cluster, _):
                LatencyMeasurement(options, list_tenants(options), cluster).run_phases()


if __name__ == "__main__":
    main()
