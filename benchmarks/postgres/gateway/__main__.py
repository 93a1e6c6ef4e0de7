"""Prints the gateway's table of targets, beside a stock PgBouncer in the same run.

The runs alternate, and each cell is `MEDIAN (MIN-MAX)`. The fleet is real, except in `stall`.
"""

import argparse
import asyncio
import resource
from collections.abc import Callable, Mapping
from functools import partial
from statistics import median

from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, format_range, start_cluster
from benchmarks.postgres import write_pause
from benchmarks.postgres.gateway import queries
from benchmarks.postgres.gateway.mock_region import measure_stalls_ms
from benchmarks.postgres.gateway.queries import TENANT, Endpoint
from benchmarks.postgres.large_tenant import find_database
from benchmarks.postgres.tenants import execute_statements
from tenantshift.verification.postgres import PostgresServers

SECTIONS = ("efficiency", "latency", "processes", "stall", "pause")
POOL_MODES = ("session", "transaction")
WORKLOADS = {
    "simple, 16 clients": ("--client=16",),
    "extended, 16 clients": ("--client=16", "--protocol=extended"),
    "simple, 60 clients": ("--client=60",),
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--stock-port", type=int, default=6439)
    parser.add_argument("--process-counts", nargs="+", type=int, default=[1, 2, 4])
    parser.add_argument("--tenant-count", type=int, default=30_000, help="in `stall`")
    parser.add_argument("--connected-count", type=int, default=3000, help="of those tenants")
    parser.add_argument("--move-count", type=int, default=20)
    return parser.parse_args()


def print_row(title: str, values: Mapping[str, list[float]], precision: int, note: str) -> None:
    cells = (f"{name} {format_range(runs, precision)}" for name, runs in values.items())
    print(f"{title}: {'; '.join(cells)}. {note}", flush=True)


def alternate_runs(
    endpoints: Mapping[str, Endpoint], measure: Callable[[Endpoint], float], run_count: int
) -> dict[str, list[float]]:
    runs = [list(map(measure, endpoints.values())) for _ in range(run_count)]
    return dict(zip(endpoints, map(list, zip(*runs, strict=True)), strict=True))


def measure_efficiency(options: tuple[str, ...], endpoint: Endpoint) -> float:
    return queries.measure_throughput([endpoint], *options)[1]


def report_efficiency(endpoints: Mapping[str, Endpoint], run_count: int) -> None:
    proxies = {name: endpoint for name, endpoint in endpoints.items() if endpoint.process}
    for title, options in WORKLOADS.items():
        rates = alternate_runs(proxies, partial(measure_efficiency, options), run_count)
        ratios = (f"{median(rates[m]) / median(rates['pgbouncer']):.0%}" for m in POOL_MODES)
        print_row(f"Queries/CPU-s, {title}", rates, 0, f"{' and '.join(ratios)}; target 60%")


def report_latency(endpoints: Mapping[str, Endpoint], run_count: int) -> None:
    p99s = alternate_runs(endpoints, queries.measure_p99_ms, run_count)
    added = (f"{median(p99s[mode]) - median(p99s['direct']):.2f}" for mode in POOL_MODES)
    print_row("p99 ms at 5,000/s", p99s, 2, f"Added {' and '.join(added)}; target 0.3")
    means = alternate_runs(endpoints, queries.measure_mean_ms_beside_large_results, run_count)
    print_row("Mean ms beside two large results", means, 2, "Target 2")


def report_processes(servers: PostgresServers, arguments: argparse.Namespace) -> None:
    """Each process needs about four cores, for its share of `pgbench` and of the server."""
    endpoints = list_gateway_endpoints(servers, TENANT)
    for count in arguments.process_counts:
        runs = [
            queries.measure_throughput(endpoints[:count], "--client=16", "--jobs=2")
            for _ in range(arguments.run_count)
        ]
        values = dict(
            zip(("queries/s", "per CPU-s"), map(list, zip(*runs, strict=True)), strict=True)
        )
        print_row(f"{count} process(es)", values, 0, "Target: linear")


def report_stalls(servers: PostgresServers, arguments: argparse.Namespace) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    counts = arguments.tenant_count, arguments.connected_count
    stalls = asyncio.run(measure_stalls_ms(servers, *counts))
    cells = "; ".join(f"{name} {value:.1f}" for name, value in stalls.items())
    print(f"Other tenant's longest query in ms, {counts[0]} tenants: {cells}. Target 5", flush=True)


def report_write_pauses(servers: PostgresServers, move_count: int) -> None:
    tenant, pauses, write_count = write_pause.TENANT, {}, 0
    servers.cluster.run_json("tenant", "create", tenant, "--server", "source")
    table = "CREATE TABLE table_0 (id bigserial PRIMARY KEY, name text, owner_id int)"
    execute_statements(servers.wait_for_pooled_conninfo(tenant), table)
    for mode in POOL_MODES:
        servers.cluster.run_json("tenant", "pool-mode", tenant, mode)
        moves = [write_pause.measure_move(servers, "stream") for _ in range(move_count)]
        pauses[mode] = [longest_ms for _, longest_ms, _ in moves]
        pauses[f"{mode} freeze"] = [freeze_ms for _, _, freeze_ms in moves]
        write_count += sum(count for count, _, _ in moves)
    check = f"SELECT 1 / (count(*) = {write_count})::int FROM table_0"
    execute_statements(servers.wait_for_pooled_conninfo(tenant), check)
    print_row("Write pause in ms", pauses, 0, "Target 40")


def list_gateway_endpoints(servers: PostgresServers, tenant: str) -> list[Endpoint]:
    conninfo, endpoints = servers.wait_for_pooled_conninfo(tenant), []
    for gateway in servers.cluster.get_processes("gateway"):
        process = gateway.find_process()
        (flag,) = (item for item in process.cmdline() if item.startswith("--sql-address="))
        port = flag.rpartition(":")[2]
        endpoints.append(Endpoint(make_conninfo(conninfo, host="127.0.0.1", port=port), process))
    return endpoints


def create_endpoint(servers: PostgresServers, tenant: str, pool_mode: str) -> Endpoint:
    """The endpoint is the first gateway's."""
    servers.cluster.run_json("tenant", "create", tenant, "--server", "source")
    servers.cluster.run_json("tenant", "pool-mode", tenant, pool_mode)
    endpoint = list_gateway_endpoints(servers, tenant)[0]
    queries.run_pgbench(endpoint.conninfo, "--initialize", "--scale=5")
    return endpoint


def main() -> None:
    arguments = parse_arguments()
    sections = arguments.sections
    fleet_keys = {
        "servers": [{"name": name} for name in write_pause.SERVERS],
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        "postgres": {"parameters": {"max_connections": "400"}},
        "gateway": {"count": max(arguments.process_counts) if "processes" in sections else 1},
        "app_server_count": 0,
    }
    with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
        servers = PostgresServers(cluster)
        if "pause" in sections:
            report_write_pauses(servers, arguments.move_count)
        endpoints = {
            "session": create_endpoint(servers, "session-reader", "session"),
            "transaction": create_endpoint(servers, TENANT, "transaction"),
        }
        direct = make_conninfo(find_database(servers, "source", TENANT), **servers.owner_login)
        with queries.run_stock_pooler(servers, arguments.stock_port) as stock:
            endpoints |= {"pgbouncer": stock, "direct": Endpoint(direct, None)}
            if "efficiency" in sections:
                report_efficiency(endpoints, arguments.run_count)
            if "latency" in sections:
                report_latency(endpoints, arguments.run_count)
        if "processes" in sections:
            report_processes(servers, arguments)
        if "stall" in sections:
            report_stalls(servers, arguments)


if __name__ == "__main__":
    main()
