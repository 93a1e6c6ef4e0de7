"""Times one rebuild, by tenantshift or by the peer, and checks every tenant afterwards."""

import argparse
import contextlib
import itertools
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import msgspec
import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.postgres_rebuild import databases
from benchmarks.postgres_rebuild.peer import PeerRebuild, plan_chains
from benchmarks.postgres_rebuild.peer_pooler import get_pooled_conninfo
from benchmarks.postgres_rebuild.probe import PauseProbes
from benchmarks.postgres_rebuild.resources import Machine
from benchmarks.postgres_rebuild.result import Floor, Plan, Result, Span, TimedMove, Timeline
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.postgres_rebuild.traffic_pool import TrafficPool
from benchmarks.postgres_rebuild.waits import sample_waits
from benchmarks.rebuild.measurement import print_progress
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

WARM_UP_SECONDS = 5
DELETION_TIMEOUT_SECONDS = 600
CHECK_THREADS_PER_SERVER = 6
MAX_CHECK_THREAD_COUNT = 128
MAX_COMMAND_COUNT = 16


def _parse_timeline(entries: list[dict]) -> Timeline:
    return [(item["event"], datetime.fromisoformat(item["time"]).timestamp()) for item in entries]


def _build_timed_move(view: dict, probed_pause_seconds: float | None) -> TimedMove:
    timeline = _parse_timeline(view["timeline"])
    return TimedMove(
        *(view[key] for key in ("tenant", "source", "target")),
        *(timeline[0][1], dict(timeline)["published"], timeline[-1][1]),
        view["strategy"],
        view["write_pause_ms"],
        probed_pause_seconds and probed_pause_seconds * 1000,
        timeline,
    )


class PostgresMeasurement:
    def __init__(
        self,
        options: argparse.Namespace,
        cluster: LocalCluster,
        read_machines: Callable[[], list[Machine]],
    ) -> None:
        self._options, self._cluster, self._read_machines = options, cluster, read_machines
        self._admin = cluster.create_admin_client()
        self._servers = ServerDirectory(options, cluster)
        tenants = databases.generate_tenants(options)
        self._tenants = {tenant.name: tenant for tenant in tenants}
        self._peer = PeerRebuild(options, self._servers, tenants) if options.script else None
        self._plan: list[TimedMove] = []
        if options.plan:
            self._plan = msgspec.json.decode(options.plan.read_bytes(), type=Plan).moves
        elif options.script:
            self._plan = plan_chains(options, tenants)
        self._conversions: dict[str, tuple[float, float]] = {}
        self._probed_ids = defaultdict[str, list[int]](list)
        self._probes = PauseProbes(
            lambda name: self._get_client_conninfo(self._tenants[name]), self._probed_ids
        )
        self._urls: dict[str, str] = {}
        self._rollback_errors: list[str] = []
        self._thread_count = min(
            CHECK_THREADS_PER_SERVER * options.server_count, MAX_CHECK_THREAD_COUNT
        )

    def run_measurement(self) -> Result:
        options, tenants = self._options, list(self._tenants.values())
        print_progress(f"creating {len(tenants)} databases")
        expected = databases.create_databases(options, self._servers, tenants)
        traffic = TrafficPool(
            tenants, options.requests_per_second, options.seed, self._get_client_conninfo
        )
        sampled_servers = options.servers if options.wait_sample_seconds else []
        conninfos = {server: self._servers.get_conninfo(server) for server in sampled_servers}
        with self._peer.start_services() if self._peer else contextlib.nullcontext():
            print_progress("routing the tenants")
            self._route_tenants()
            silent_span = self._observe_silent_fleet()
            print_progress("starting the traffic")
            with (
                traffic.keep_sending(),
                sample_waits(conninfos, options.wait_sample_seconds) as waits,
            ):
                time.sleep(WARM_UP_SECONDS)
                forecasts = {"before": self._fetch_forecast(options.rebuilt_servers)}
                time.sleep(options.control_seconds + options.idle_seconds)
                print_progress(f"rebuilding {len(options.rebuilt_servers)} servers")
                started_at = time.time()
                moves = sorted(self._rebuild_servers(traffic), key=lambda move: move.started_at)
                returned_at = time.time()
                print_progress(f"the last checkpoint starts after {returned_at - started_at:.1f} s")
                with ThreadPoolExecutor(self._thread_count) as executor:
                    checkpoints = list(executor.map(self._finish_server, options.servers))
                finished_at = time.time()
                idle_pause_ms = self._observe_idle_fleet()
                forecasts["after"] = self._fetch_forecast(sorted({move.target for move in moves}))
        print_progress(f"checking the run, which took {finished_at - started_at:.1f} s")
        first_placements = {tenant.name: tenant.server for tenant in tenants}
        placements = first_placements | {move.tenant: move.target for move in moves}
        self._check_tenants(expected, placements, traffic)
        if not self._peer:
            print_progress("running audit")
            self._cluster.run_json("audit")
        for error in traffic.errors[:5]:
            print_progress(error)
        return Result(
            moves,
            idle_since=started_at - options.idle_seconds,
            started_at=started_at,
            returned_at=returned_at,
            finished_at=finished_at,
            servers=options.servers,
            spare_count=options.spare_count,
            floor=Floor(options.floor_cpu_seconds, options.floor_replay_seconds),
            first_placements=first_placements,
            load_weights={tenant.name: tenant.load_weight for tenant in tenants},
            planned_move_count=len(self._plan or moves),
            rollback_errors=self._rollback_errors,
            conversions=self._conversions,
            checkpoints=dict(zip(options.servers, checkpoints, strict=True)),
            machines=self._read_machines(),
            requests=traffic.requests,
            waits=waits,
            idle_pause_ms=idle_pause_ms,
            control_seconds=options.control_seconds,
            silent_span=silent_span,
            forecast_seconds={key: value for key, value in forecasts.items() if value},
            drained_servers=options.rebuilt_servers if options.drain else [],
        )

    def _fetch_forecast(self, servers: list[str]) -> float | None:
        """Older commits have none."""
        if self._peer or not self._options.forecast:
            return None
        print_progress("planning a rebuild with --dry-run")
        plan = self._cluster.run_json(*self._list_rebuild_arguments(*servers), "--dry-run")
        print_progress(f"measured rates: {plan.get('measured_rates')}")
        return plan.get("duration_seconds")

    def _list_rebuild_arguments(self, *servers: str) -> list[str]:
        return ["rebuild", *servers, "--hook=upgrade", *self._options.rebuild_option]

    def _observe_silent_fleet(self) -> Span | None:
        """The first half of the wait lets the work that follows the adoption end."""
        if not (seconds := self._options.silent_seconds):
            return None
        time.sleep(2 * seconds)
        return time.time() - seconds, time.time()

    def _observe_idle_fleet(self) -> float:
        """Returns the idle fleet's write pause in ms on separate machines, and otherwise 0."""
        seconds, pause_ms = self._options.idle_seconds, 0.0
        time.sleep(seconds)
        if self._options.addresses and not self._peer:
            pause_ms = self._probes.measure_idle_pause(next(iter(self._tenants)), seconds)
        return pause_ms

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

        def mark_spare(server: str) -> None:
            self._cluster.run_json("server", "set", server, "--spare")

        if not self._peer:
            has_spares = "is_spare" in self._admin.list_servers()[0]  # Older commits lack them.
            with ThreadPoolExecutor(MAX_COMMAND_COUNT) as executor:
                list(executor.map(adopt_databases, self._options.loaded_servers))
                list(executor.map(mark_spare, self._options.spare_servers if has_spares else []))
            views = self._admin.list_items("/v1/tenants")
            self._urls = {view["name"]: view["connection_url"] for view in views}
        with ThreadPoolExecutor(self._thread_count) as executor:
            list(executor.map(wait_for_route, self._tenants.values()))

    def _get_client_conninfo(self, tenant: databases.Tenant) -> str:
        if self._peer:
            server = self._peer.placements[tenant.name]
            base = get_pooled_conninfo(self._options, server, tenant.name)
        else:
            base = self._urls[tenant.name]
        return make_conninfo(base, user=tenant.owner, password=databases.OWNER_PASSWORD)

    def _convert_servers(self, *servers: str) -> None:
        self._cluster.run_json(*self._list_rebuild_arguments(*servers))
        for summary in self._admin.list_items("/v1/operations", include_finished="true"):
            view = self._admin.send_request("GET", f"/v1/operations/{summary['id']}")
            for server in view["server_timelines"].keys() & set(servers):
                timeline = _parse_timeline(view["server_timelines"][server])
                for (stage, start), (_, end) in itertools.pairwise(timeline):
                    if stage == "converting":
                        self._conversions[server] = start, end

    def _rebuild_servers(self, traffic: TrafficPool) -> list[TimedMove]:
        if self._peer:  # The server has no tenant, so `rebuild` only runs the hook.
            return self._peer.follow_plan(self._plan, traffic, self._convert_servers)
        with self._probes.follow_moves(self._admin, self._options.probed_move_count):
            if self._options.drain:
                self._cluster.run_json("drain", *self._options.rebuilt_servers)
            else:
                self._convert_servers(*self._options.rebuilt_servers)
            wait_until(
                lambda: not self._admin.list_moves(), "the moves end", DELETION_TIMEOUT_SECONDS
            )
        views = self._admin.list_items("/v1/moves", include_finished="true")
        self._rollback_errors = [str(v["error"]) for v in views if v["phase"] != "succeeded"]
        return [
            _build_timed_move(view, self._probes.pause_seconds.get(view["id"]))
            for view in views
            if view["phase"] == "succeeded"
        ]

    def _finish_server(self, server: str) -> tuple[float, float]:
        """Waits until the retired copies are gone and the server is durable. Returns that span."""
        started_at = time.time()
        query = r"SELECT FROM pg_database WHERE datname ~ '[._]old$'"
        with psycopg.connect(self._servers.get_conninfo(server), autocommit=True) as connection:
            wait_until(
                lambda: not connection.execute(query).rowcount,
                f"{server} has no retired copy",
                DELETION_TIMEOUT_SECONDS,
            )
            connection.execute("CHECKPOINT")
            version = connection.info.server_version // 10_000
        self._servers.wait_for_replay(server)
        wait_until(
            lambda: set(self._servers.query_instances(server, "SHOW fsync")) == {"on"},
            f"every instance of {server} has fsync = on",
        )
        is_due = server in self._options.rebuilt_servers and (
            not self._peer or server in self._conversions
        )
        if is_due and not self._options.drain and version != self._options.new_version:
            sys.exit(f"{server} has {version=} after its rebuild")
        return started_at, time.time()

    def _check_tenants(
        self,
        expected: dict[str, list[str | None]],
        placements: dict[str, str],
        traffic: TrafficPool,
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

        with ThreadPoolExecutor(self._thread_count) as executor:
            results = zip(expected, executor.map(is_intact, expected), strict=True)
            damaged = [tenant for tenant, is_equal in results if not is_equal]
        if damaged or traffic.stale_read_count:
            sys.exit(f"this run has no rebuild time: {damaged=}, {traffic.stale_read_count=}")
