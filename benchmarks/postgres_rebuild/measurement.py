"""Times one rebuild, by tenantshift or by the peer, and checks every tenant afterwards."""

import argparse
import contextlib
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import msgspec
import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.postgres_rebuild import databases
from benchmarks.postgres_rebuild.peer import NEW_VERSION, PeerRebuild
from benchmarks.postgres_rebuild.peer_pooler import get_pooled_conninfo
from benchmarks.postgres_rebuild.probe import PauseProbes
from benchmarks.postgres_rebuild.result import (
    Plan,
    Result,
    TimedMove,
    compare_latencies,
    group_stationary_requests,
    list_gaps,
)
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.postgres_rebuild.traffic import Traffic
from benchmarks.postgres_rebuild.waits import sample_waits
from benchmarks.rebuild.local_fleet import ReportReader
from benchmarks.rebuild.measurement import print_progress
from benchmarks.rebuild.tenants import measure_imbalance
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

WARM_UP_SECONDS = 5
DELETION_TIMEOUT_SECONDS = 600
CHECK_THREAD_COUNT = 12


def _build_timed_move(view: dict, probed_pause_seconds: float | None) -> TimedMove:
    event_times = {entry["event"]: entry["time"] for entry in view["timeline"]}
    times = view["started_at"], event_times["published"], view["finished_at"]
    return TimedMove(
        *(view[key] for key in ("tenant", "source", "target")),
        *(datetime.fromisoformat(text).timestamp() for text in times),
        view["strategy"],
        view["write_pause_ms"],
        probed_pause_seconds and probed_pause_seconds * 1000,
    )


class PostgresMeasurement:
    def __init__(
        self, options: argparse.Namespace, cluster: LocalCluster, read_reports: ReportReader
    ) -> None:
        self._options, self._cluster, self._read_reports = options, cluster, read_reports
        self._admin = cluster.create_admin_client()
        self._servers = ServerDirectory(options, cluster)
        tenants = databases.generate_tenants(options)
        self._tenants = {tenant.name: tenant for tenant in tenants}
        self._peer = PeerRebuild(options, self._servers, tenants) if options.plan else None
        self._plan: list[TimedMove] = []
        if options.plan:
            self._plan = msgspec.json.decode(options.plan.read_bytes(), type=Plan).moves
        self._converted_servers: set[str] = set()
        self._probed_ids = defaultdict[str, list[int]](list)
        self._urls: dict[str, str] = {}
        self._rollback_count = 0

    def run_measurement(self) -> Result:
        options, tenants = self._options, self._tenants.values()
        print_progress(f"creating {len(tenants)} databases")
        expected = databases.create_databases(options, self._servers, list(tenants))
        traffic = Traffic(
            list(tenants), options.requests_per_second, options.seed, self._get_client_conninfo
        )
        sampled_servers = options.servers if options.sample_waits else []
        with self._peer.start_services() if self._peer else contextlib.nullcontext():
            self._route_tenants()
            print_progress("starting the traffic")
            with (
                traffic.keep_sending(),
                sample_waits({s: self._servers.get_conninfo(s) for s in sampled_servers}) as waits,
            ):
                time.sleep(WARM_UP_SECONDS + options.idle_seconds)
                print_progress(f"rebuilding {', '.join(options.rebuilt_servers)}")
                started_at = time.time()
                moves = sorted(self._rebuild_servers(traffic), key=lambda move: move.started_at)
                print_progress(f"the last checkpoint starts after {time.time() - started_at:.1f} s")
                with ThreadPoolExecutor(options.server_count) as executor:
                    list(executor.map(self._finish_server, options.servers))
                finished_at = time.time()
        print_progress(f"checking the run, which took {finished_at - started_at:.1f} s")
        first_placements = {tenant.name: tenant.server for tenant in tenants}
        placements = first_placements | {move.tenant: move.target for move in moves}
        self._check_tenants(expected, placements, traffic)
        for error in traffic.errors[:5]:
            print_progress(error)
        requests = group_stationary_requests(traffic.requests, first_placements, moves)
        idle_intervals = [(started_at - options.idle_seconds, started_at)]
        gaps = list_gaps(moves, started_at - options.idle_seconds, finished_at)
        move_intervals = {
            server: [(m.started_at, m.finished_at) for m in moves if server in (m.source, m.target)]
            for server in options.servers
        }
        campaign_intervals = {server: [(started_at, finished_at)] for server in options.servers}
        weights = {
            "tenants": dict.fromkeys(placements, 1),
            "load": {tenant.name: tenant.load_weight for tenant in tenants},
        }
        return Result(
            moves,
            started_at=started_at,
            finished_at=finished_at,
            planned_move_count=len(self._plan or moves),
            rollback_count=self._rollback_count,
            failed_request_count=len(traffic.errors),
            imbalances={
                name: measure_imbalance(values, placements, options.servers)
                for name, values in weights.items()
            },
            server_latencies=compare_latencies(requests, idle_intervals, move_intervals),
            campaign_latencies=compare_latencies(requests, idle_intervals, campaign_intervals),
            interleaved_latencies=compare_latencies(requests, gaps, move_intervals),
            machines=self._read_reports(),
            requests_by_server=requests,
            waits=waits,
        )

    def _route_tenants(self) -> None:
        """Returns once the gateway accepts every tenant's clients."""

        def adopt_databases(server: str) -> None:
            self._cluster.run_json("tenant", "adopt", "--server", server)

        def can_connect(tenant: databases.Tenant) -> bool:
            try:
                psycopg.connect(self._get_client_conninfo(tenant)).close()
            except psycopg.OperationalError:
                return False
            return True

        def wait_for_route(tenant: databases.Tenant) -> None:
            wait_until(lambda: can_connect(tenant), f"the gateway routes {tenant.name}")

        with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
            if not self._peer:
                list(executor.map(adopt_databases, self._options.servers))
                views = self._admin.list_items("/v1/tenants")
                self._urls = {view["name"]: view["connection_url"] for view in views}
            list(executor.map(wait_for_route, self._tenants.values()))

    def _get_client_conninfo(self, tenant: databases.Tenant) -> str:
        if self._peer:
            server = self._peer.placements[tenant.name]
            base = get_pooled_conninfo(self._options, server, tenant.name)
        else:
            base = self._urls[tenant.name]
        return make_conninfo(base, user=tenant.owner, password=databases.OWNER_PASSWORD)

    def _convert_servers(self, *servers: str) -> None:
        self._cluster.run_json("rebuild", *servers, "--hook=upgrade", *self._options.rebuild_option)
        self._converted_servers.update(servers)

    def _rebuild_servers(self, traffic: Traffic) -> list[TimedMove]:
        if self._peer:  # The server has no tenant, so `rebuild` only runs the hook.
            return self._peer.follow_plan(self._plan, traffic, self._convert_servers)
        probes = PauseProbes(
            lambda name: self._get_client_conninfo(self._tenants[name]), self._probed_ids
        )
        with probes.follow_moves(self._admin, self._options.probed_move_count):
            self._convert_servers(*self._options.rebuilt_servers)
            wait_until(
                lambda: not self._admin.list_moves(), "the moves end", DELETION_TIMEOUT_SECONDS
            )
        views = self._admin.list_items("/v1/moves", include_finished="true")
        self._rollback_count = sum(view["phase"] != "succeeded" for view in views)
        return [
            _build_timed_move(view, probes.pause_seconds.get(view["id"]))
            for view in views
            if view["phase"] == "succeeded"
        ]

    def _finish_server(self, server: str) -> None:
        """Waits until the retired copies are gone, and writes what the server has buffered."""
        query = r"SELECT FROM pg_database WHERE datname ~ '[._]old$'"
        with psycopg.connect(self._servers.get_conninfo(server), autocommit=True) as connection:
            wait_until(
                lambda: not connection.execute(query).rowcount,
                f"{server} has no retired copy",
                DELETION_TIMEOUT_SECONDS,
            )
            connection.execute("CHECKPOINT")
            version = connection.info.server_version // 10_000
        if server in self._converted_servers and version != NEW_VERSION:
            sys.exit(f"{server} has {version=} after its rebuild")

    def _check_tenants(
        self, expected: dict[str, list[str | None]], placements: dict[str, str], traffic: Traffic
    ) -> None:
        names = {
            view["tenant"]: view["database"]
            for server in self._options.servers
            for view in self._admin.send_request("GET", f"/v1/servers/{server}/databases")
        }

        def is_intact(tenant: str) -> bool:
            conninfo = self._servers.get_conninfo(placements[tenant], names.get(tenant, tenant))
            with psycopg.connect(conninfo) as connection:
                ids = {row_id for (row_id,) in connection.execute("SELECT id FROM traffic")}
            has_writes = ids.issuperset(traffic.acknowledged_ids[tenant] + self._probed_ids[tenant])
            return has_writes and databases.read_contents(conninfo) == expected[tenant]

        with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
            results = zip(expected, executor.map(is_intact, expected), strict=True)
            damaged = [tenant for tenant, is_equal in results if not is_equal]
        if damaged or traffic.stale_read_count:
            sys.exit(f"this run has no rebuild time: {damaged=}, {traffic.stale_read_count=}")
