"""Measures the write pause of a PostgreSQL tenant at emulated round trip times. This needs root.

One tenant moves back and forth, and a client writes through the gateway every 5 ms. Prints one JSON
object for each strategy. The number of sequential round trips is the slope of the median between
the first and the last round trip time.
"""

import argparse
import json
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from psycopg.conninfo import conninfo_to_dict

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres import tenants
from benchmarks.postgres.__main__ import create_databases
from benchmarks.postgres.large_tenant import find_database
from benchmarks.postgres.network import delay_ports, enter_network_namespace
from benchmarks.postgres.probes import probe_tenant
from tenantshift.verification.postgres import PostgresServers

TENANT = "tenant_0"
SERVERS = ("source", "target")
WARM_UP_SECONDS = 0.3


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("strategies", nargs="+", choices=["stream", "dump"])
    parser.add_argument(
        "--round-trips",
        nargs="+",
        default=["1:20", "11:3"],
        metavar="MS:MOVE_COUNT",
        help="the round trip times, each with its number of moves",
    )
    parser.add_argument(
        "--delay-all", action="store_true", help="also between tenantshift's processes and clients"
    )
    tenants.add_schema_argument(parser)
    return parser.parse_args()


def measure_move(servers: PostgresServers, strategy: str) -> tuple[int, float, float]:
    """Returns the number of writes, the longest one and the source's freeze, in milliseconds."""
    admin, is_finished = servers.cluster.create_admin_client(), threading.Event()
    source = admin.send_request("GET", f"/v1/tenants/{TENANT}")["server"]
    target, path = SERVERS[source == SERVERS[0]], f"/v1/operations/move-{time.time_ns()}"
    with ThreadPoolExecutor() as executor:
        probe = executor.submit(probe_tenant, servers.wait_for_pooled_conninfo(TENANT), is_finished)
        try:
            time.sleep(WARM_UP_SECONDS)
            spec = {"kind": "move", "tenant": TENANT, "target": target, "strategy": strategy}
            admin.send_request("PUT", path, spec)
            while not admin.send_request("GET", f"{path}?wait_seconds=1")["finished_at"]:
                pass
        finally:
            is_finished.set()
    move = max(admin.list_items("/v1/moves", include_finished="true"), key=lambda m: m["epoch"])
    assert move["strategy"] == strategy and not move["error"], move
    return *probe.result(), move["write_pause_ms"]


def list_ports(servers: PostgresServers) -> list[int]:
    ports = (str(conninfo_to_dict(servers.get_conninfo(name))["port"]) for name in SERVERS)
    return [int(port) for port in ",".join(ports).split(",")]


def measure_strategies(servers: PostgresServers, arguments: argparse.Namespace) -> None:
    schema = tenants.Schema(arguments.schema_file)
    expected = create_databases(servers, {TENANT: tenants.SHARED_OWNER}, schema, False)[TENANT]
    servers.cluster.run_json("tenant", "adopt", "--server", "source")
    write_count = 0
    with delay_ports(None if arguments.delay_all else list_ports(servers)) as set_round_trip:
        for strategy in arguments.strategies:
            longest_writes, freezes = {}, {}
            for item in arguments.round_trips:
                round_trip_ms, move_count = map(int, item.split(":"))
                set_round_trip(round_trip_ms / 1000)
                moves = [measure_move(servers, strategy) for _ in range(move_count)]
                counts, longest_writes[round_trip_ms], freezes[round_trip_ms] = zip(
                    *moves, strict=True
                )
                write_count += sum(counts)
            result = {
                "strategy": strategy,
                "longest_write_ms": summarize_pauses(longest_writes),
                "freeze_ms": summarize_pauses(freezes),
            }
            print(json.dumps(result), flush=True)
    admin = servers.cluster.create_admin_client()
    server = admin.send_request("GET", f"/v1/tenants/{TENANT}")["server"]
    actual = schema.read_contents(find_database(servers, server, TENANT))
    assert actual == (expected, write_count), f"{TENANT} differs after its moves"


def summarize_pauses(pauses: dict[int, tuple[float, ...]]) -> dict[str, object]:
    """The keys of `pauses` are the round trip times in milliseconds."""
    medians = {key: statistics.median(values) for key, values in pauses.items()}
    summary: dict[str, object] = {
        f"at_{key}_ms": {"median": round(medians[key]), "p99": round(np.percentile(values, 99))}
        for key, values in pauses.items()
    }
    if (low := min(pauses)) < (high := max(pauses)):
        summary["round_trip_count"] = round((medians[high] - medians[low]) / (high - low), 1)
    return summary


def main() -> None:
    arguments = parse_arguments()
    enter_network_namespace()
    fleet_keys = {
        "servers": [{"name": name} for name in SERVERS],
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
    }
    with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
        measure_strategies(PostgresServers(cluster), arguments)


if __name__ == "__main__":
    main()
