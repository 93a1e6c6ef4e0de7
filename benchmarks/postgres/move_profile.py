"""Divides the CPU time of a move from version 15 to 18 by process and by statement.

The tenants are idle and have their own owners. A drain stages them, and a fixed strategy moves
each at once. The time of the first restore is divided among all. Each statement's time is from
`log_statement_stats`.
"""

import argparse
import re
import time
from collections import Counter
from pathlib import Path

import psycopg

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres import tenants
from benchmarks.postgres.__main__ import STRATEGIES, create_databases, drain_with_tenantshift
from tenantshift.verification.postgres import PostgresServers

POLL_INTERVAL_SECONDS = 0.1
_OPERATION = "/v1/operations/profile"
VERSIONS = {"source": 15, "target": 18}
_PROCESS_TITLES = ("checkpointer", "startup", "walreceiver", "walwriter", "background writer")
_CONTROL_PLANE = re.compile("etcd|orchestrator|gateway|supervisor")
_STATEMENT_USAGE = re.compile(
    r"! system usage stats:\s+!\s+([\d.]+) s user, ([\d.]+) s system.*?"
    r"^\S+ \S+ \S+ \[\d+\] (?:\S+ )?STATEMENT:  (.*?)(?=^\S)",
    re.DOTALL | re.MULTILINE,
)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=2)
    parser.add_argument("--tenant-count", type=int, default=16)
    parser.add_argument("--concurrency", type=int, default=4)
    parser.add_argument("--strategy", choices=STRATEGIES, default="auto")
    parser.add_argument("--differing-schemas", action="store_true")
    parser.add_argument("--statement-count", type=int, default=0, help="to list for each server")
    tenants.add_schema_argument(parser)
    return parser.parse_args()


def read_counters(servers: PostgresServers) -> Counter[str]:
    """Returns CPU seconds by process, and the target's WAL."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            title = (path / "cmdline").read_text()
        except OSError:
            continue
        own, reaped = (sum(map(int, fields[i : i + 2])) / 100 for i in (11, 13))
        processes[int(path.name)] = int(fields[1]), title, own, reaped
    roots = {p.pid: r.name for r in servers.cluster.get_processes() if (p := r.find_process())}
    counters = Counter[str]()
    for pid, (_, title, own, reaped) in processes.items():
        ancestor = pid
        while ancestor in processes and ancestor not in roots:
            ancestor = processes[ancestor][0]
        if not (name := roots.get(ancestor)):
            continue
        if "-postgres-" in name:
            is_postgres = title.startswith("postgres:") or "bin/postgres" in title
            default = "backends" if is_postgres else "supervisor"
            kind = next((t for t in _PROCESS_TITLES if t in title), default)
            counters[f"{name.partition('-')[0]} {kind}"] += own + reaped
        else:
            counters[name] += own
            counters[f"{name} children"] += reaped
    with psycopg.connect(servers.get_conninfo("target")) as connection:
        query = "SELECT wal_bytes / 1e6, wal_records / 1e3 FROM pg_stat_wal"
        ((wal_megabytes, record_count),) = connection.execute(query)
    counters["#WAL MB"], counters["#WAL records, thousands"] = (
        float(wal_megabytes),
        float(record_count),
    )
    return counters


def sum_statement_seconds(log: str) -> tuple[Counter[str], Counter[str]]:
    """Returns the CPU seconds and the call counts, by the beginning of each statement."""
    seconds, counts = Counter[str](), Counter[str]()
    for user, system, statement in _STATEMENT_USAGE.findall(log):
        text = " ".join(statement[:1000].split())
        key = re.sub(r"[0-9a-f]{32}|(?<=[^a-z])\d+", "N", text)[:130]
        seconds[key] += float(user) + float(system)
        counts[key] += 1
    return seconds, counts


def list_logs(servers: PostgresServers, server: str) -> list[Path]:
    return sorted(servers.cluster.state_directory.rglob(f"{server}-postgres-*.log"))


class Snapshot:
    def __init__(self, servers: PostgresServers) -> None:
        self.time, self.counters = time.monotonic(), read_counters(servers)
        self.log_sizes = {
            server: {path: path.stat().st_size for path in list_logs(servers, server)}
            for server in VERSIONS
        }


def print_profile(title: str, before: Snapshot, after: Snapshot, arguments: argparse.Namespace):
    count, counters = arguments.tenant_count, Counter(after.counters)
    counters.subtract(before.counters)
    counted = [v for k, v in counters.items() if k[0] != "#" and not _CONTROL_PLANE.search(k)]
    seconds, cpu_seconds = after.time - before.time, sum(counted) / count
    print(f"== {title}: {seconds:.1f} s; {cpu_seconds:.2f} CPU-s each, without the control plane")
    values = {k.removeprefix("#"): v / count for k, v in sorted(counters.items())}
    print(", ".join(f"{name} {value:.2f}" for name, value in values.items() if value >= 0.02))
    for server in VERSIONS if arguments.statement_count else ():
        log = b"".join(
            path.read_bytes()[start : after.log_sizes[server][path]]
            for path, start in before.log_sizes[server].items()
        )
        statement_seconds, call_counts = sum_statement_seconds(log.decode(errors="replace"))
        print(f"{server}: {statement_seconds.total() / count * 1000:.0f} ms in statements")
        for key, value in statement_seconds.most_common(arguments.statement_count):
            print(f"{value / count * 1000:6.0f} ms {call_counts[key] / count:6.1f} calls  {key}")


def profile_moves(servers: PostgresServers, arguments: argparse.Namespace) -> None:
    names = [f"tenant_{index}" for index in range(arguments.tenant_count)]
    schema, admin = tenants.Schema(arguments.schema_file), servers.cluster.create_admin_client()
    create_databases(servers, {n: f"{n}_owner" for n in names}, schema, arguments.differing_schemas)
    servers.cluster.run_json("tenant", "adopt", "--server", "source")
    for server in VERSIONS:
        tenants.execute_statements(servers.get_conninfo(server), "ALTER SYSTEM RESET fsync")
        tenants.execute_statements(servers.get_conninfo(server), "SELECT pg_reload_conf()")
    started, staged = Snapshot(servers), None
    if arguments.strategy == "auto":
        admin.send_request("PUT", _OPERATION, {"kind": "drain", "servers": ["source"]})
        while not (view := admin.send_request("GET", _OPERATION))["finished_at"]:
            if not staged and view.get("staging_phases", {}).get("target") == "cutting_over":
                staged = Snapshot(servers)
            time.sleep(POLL_INTERVAL_SECONDS)
    else:
        drain_with_tenantshift(servers, arguments.strategy, names)
    finished = Snapshot(servers)
    moves = admin.list_items("/v1/moves", include_finished="true")
    assert [move["phase"] for move in moves] == ["succeeded"] * len(names), moves
    if staged:
        print_profile("staging", started, staged, arguments)
    print_profile("cutovers" if staged else "moves", staged or started, finished, arguments)


def main() -> None:
    arguments = parse_arguments()
    limits = dict.fromkeys(("max_inbound_moves", "max_outbound_moves"), arguments.concurrency)
    with start_cluster(
        arguments,
        0,
        [],
        servers=[{"name": name, "postgres_version": version} for name, version in VERSIONS.items()],
        server_defaults={"driver": "postgres", "replica_count": arguments.replica_count, **limits},
        postgres={"parameters": {"log_statement_stats": "on"} if arguments.statement_count else {}},
    ) as cluster:
        profile_moves(PostgresServers(cluster), arguments)


if __name__ == "__main__":
    main()
