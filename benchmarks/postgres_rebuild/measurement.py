"""Times one rebuild, by tenantshift or by the peer, and checks every tenant afterwards."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import msgspec
import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.postgres_rebuild import databases
from benchmarks.postgres_rebuild.peer import NEW_VERSION, PeerRebuild
from benchmarks.postgres_rebuild.result import Plan, Result, TimedMove, measure_server_latencies
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.postgres_rebuild.traffic import Traffic
from benchmarks.rebuild.local_fleet import ReportReader
from benchmarks.rebuild.measurement import print_progress
from benchmarks.rebuild.tenants import measure_imbalance
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

WARM_UP_SECONDS = 5
DELETION_TIMEOUT_SECONDS = 600
CHECK_THREAD_COUNT = 12


class PostgresMeasurement:
    def __init__(
        self, options: argparse.Namespace, cluster: LocalCluster, read_reports: ReportReader
    ) -> None:
        self._options, self._cluster, self._read_reports = options, cluster, read_reports
        self._admin = cluster.create_admin_client()
        self._servers = ServerDirectory(options, cluster)
        self._tenants = databases.generate_tenants(options)
        self._peer = PeerRebuild(options, self._servers, self._tenants) if options.plan else None
        self._urls: dict[str, str] = {}
        self._rollback_count = 0

    def run_measurement(self) -> Result:
        options, tenants = self._options, self._tenants
        print_progress(f"creating {len(tenants)} databases")
        expected = databases.create_databases(options, self._servers, tenants)
        if not self._peer:
            self._adopt_databases()
        traffic = Traffic(
            tenants, options.requests_per_second, options.seed, self._get_client_conninfo
        )
        with traffic.keep_sending():
            time.sleep(WARM_UP_SECONDS + options.idle_seconds)
            print_progress(f"rebuilding {', '.join(options.rebuilt_servers)}")
            started_at = time.time()
            moves = sorted(self._rebuild_servers(traffic), key=lambda move: move.started_at)
            print_progress(f"the final checkpoint starts after {time.time() - started_at:.1f} s")
            with ThreadPoolExecutor(options.server_count) as executor:
                list(executor.map(self._finish_server, options.servers))
            finished_at = time.time()
        print_progress(f"checking the run, which took {finished_at - started_at:.1f} s")
        first_placements = {tenant.name: tenant.server for tenant in tenants}
        placements = first_placements | {move.tenant: move.target for move in moves}
        self._check_tenants(expected, placements, traffic)
        for error in traffic.errors[:5]:
            print_progress(error)
        idle_interval = started_at - options.idle_seconds, started_at
        return Result(
            moves,
            started_at=started_at,
            finished_at=finished_at,
            rollback_count=self._rollback_count,
            failed_request_count=len(traffic.errors),
            request_count=len(traffic.requests),
            imbalance=measure_imbalance(dict.fromkeys(placements, 1), placements, options.servers),
            server_latencies=measure_server_latencies(
                traffic.requests, first_placements, moves, idle_interval
            ),
            machines=self._read_reports(),
        )

    def _adopt_databases(self) -> None:
        for server in self._options.servers:
            self._cluster.run_json("tenant", "adopt", "--server", server)
        self._urls = {t["name"]: t["connection_url"] for t in self._admin.list_items("/v1/tenants")}

        def can_connect(tenant: databases.Tenant) -> bool:
            try:
                psycopg.connect(self._get_client_conninfo(tenant)).close()
            except psycopg.OperationalError:
                return False
            return True

        for tenant in self._tenants:
            wait_until(lambda tenant=tenant: can_connect(tenant), f"PgBouncer routes {tenant.name}")

    def _get_client_conninfo(self, tenant: databases.Tenant) -> str:
        """The peer has no PgBouncer, so its clients connect to the servers."""
        if self._peer:
            base = self._servers.get_conninfo(self._peer.placements[tenant.name], tenant.name)
        else:
            base = self._urls[tenant.name]
        return make_conninfo(base, user=tenant.owner, password=databases.OWNER_PASSWORD)

    def _convert_servers(self, *servers: str) -> None:
        self._cluster.run_json("rebuild", *servers, "--hook=upgrade", *self._options.rebuild_option)

    def _rebuild_servers(self, traffic: Traffic) -> list[TimedMove]:
        if self._peer:  # The server has no tenant, so `rebuild` only runs the hook.
            plan = msgspec.json.decode(self._options.plan.read_bytes(), type=Plan)
            return self._peer.follow_plan(plan.moves, traffic, self._convert_servers)
        self._convert_servers(*self._options.rebuilt_servers)
        wait_until(lambda: not self._admin.list_moves(), "the moves end", DELETION_TIMEOUT_SECONDS)
        views = self._admin.list_items("/v1/moves", include_finished="true")
        self._rollback_count = sum(view["phase"] != "succeeded" for view in views)
        return [
            TimedMove(
                *(view[key] for key in ("tenant", "source", "target")),
                *(
                    datetime.fromisoformat(view[k]).timestamp()
                    for k in ("started_at", "finished_at")
                ),
                view["write_pause_ms"],
            )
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
        if server in self._options.rebuilt_servers and version != NEW_VERSION:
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
            has_writes = ids.issuperset(traffic.acknowledged_ids[tenant])
            return has_writes and databases.read_contents(conninfo) == expected[tenant]

        with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
            results = zip(expected, executor.map(is_intact, expected), strict=True)
            damaged = [tenant for tenant, is_equal in results if not is_equal]
        if damaged or traffic.stale_read_count:
            sys.exit(f"this run has no rebuild time: {damaged=}, {traffic.stale_read_count=}")
