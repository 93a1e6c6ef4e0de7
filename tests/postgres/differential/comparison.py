"""Moves a scenario's tenant under writes, and compares it with a database that never moves.

Nothing here imports the product's copy or verification code.
"""

import contextlib
import dataclasses
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg

from tenantshift.verification.polling import retry_while_unavailable, wait_until
from tenantshift.verification.postgres import PostgresServers
from tests.postgres.differential.database import (
    ScenarioDatabase,
    list_type_oids,
    open_connection,
    run_transaction,
)
from tests.postgres.differential.migrations import MigrationGenerator
from tests.postgres.differential.scenario import Scenario

SOURCE, TARGET, REFERENCE = "source", "target", "reference"
WRITER_COUNT = 2
IMPORT_POLL_INTERVAL_SECONDS = 0.05
DRAIN_TIMEOUT_SECONDS = 600
WRITE_INTERVAL_SECONDS = 0.01
MAX_WRITE_COUNT = 3000
MAX_MOVE_ATTEMPTS = 2
MIGRATION_PROBABILITY = 0.05
"""For each write, so that a writer's migrations are spread over some rounds."""
MAX_INTERRUPTION_DELAY_SECONDS = 1.5
MAX_DIFFERENCE_LENGTH = 400

_IMPORT_QUERY = """
SELECT FROM tenantshift.import_checkpoints WHERE database ~ %s AND checkpoint IS NOT NULL"""
_END_SESSIONS = """
SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
WHERE datname ~ %s AND starts_with(application_name, 'tenantshift-agent')"""


def build_fleet(source_version, target_version):
    versions = {SOURCE: source_version, TARGET: target_version, REFERENCE: source_version}
    return {
        "servers": [{"name": name, "postgres_version": value} for name, value in versions.items()],
        "server_defaults": {"driver": "postgres", "replica_count": 1},
        "rebalancer": {"enabled": False},
        "orchestrator_count": 1,
        "app_server_count": 1,
        "gateway": {"default_pool_mode": "transaction"},
    }


@dataclasses.dataclass
class ScenarioResult:
    seed: int
    strategy: str
    features: list[str]
    may_be_refused: bool
    is_moved: bool = False
    write_count: int = 0
    migration_count: int = 0
    interruption_count: int = 0
    reconnection_count: int = 0
    first_table_oid: int = 0
    refusals: list[str] = dataclasses.field(default_factory=list)
    differences: list[str] = dataclasses.field(default_factory=list)


def describe_difference(description, expected, actual):
    if isinstance(expected, list) and isinstance(actual, list):
        expected, actual = (
            [line for line in expected if line not in actual],
            [line for line in actual if line not in expected],
        )
    limit = MAX_DIFFERENCE_LENGTH
    return f"{description[:limit]}: expected {str(expected)[:limit]}, got {str(actual)[:limit]}"


class _FeatureWriter:
    """Writes to features that no other writer uses, so that a serial replay is equivalent."""

    def __init__(self, scenario, database, prefixes, may_disturb):
        self._may_disturb = may_disturb
        self._scenario, self._database, self._prefixes = scenario, database, prefixes
        self._rng = random.Random(f"{scenario.seed} {prefixes}")
        self._connection = database.connect_as()
        self._type_oids = list_type_oids(self._connection)
        self.writes = []
        self.reconnection_count = self.migration_count = 0
        self._migration_rng = random.Random(f"migrations {scenario.seed} {prefixes}")
        self._migrations = {
            prefix: MigrationGenerator(
                self._migration_rng, scenario.features[prefix], scenario.marker_path
            )
            for prefix in prefixes
        }

    def _call_with_reconnection(self, function):
        """A move may end a connection only between transactions, so a repetition is exact."""
        try:
            return function(self._connection)
        except psycopg.OperationalError:
            self.reconnection_count += 1
            self._connection = self._database.connect_as()
            self._type_oids = None
            return function(self._connection)

    def write_once(self):
        prefix = self._rng.choice(self._prefixes)
        has_migration = self.migration_count < self._scenario.migration_count
        may_migrate = has_migration and self._may_disturb.is_set()
        if may_migrate and self._migration_rng.random() < MIGRATION_PROBABILITY:
            self.migration_count += 1
            sql = self._migrations[prefix].generate_migration()
        else:
            sql = self._scenario.features[prefix].generate_write(self._rng)
        sql = self._scenario.expand_sql(prefix, sql)
        outcome = self._call_with_reconnection(lambda connection: run_transaction(connection, sql))
        self.writes.append((sql, outcome))

    def write_until(self, is_stopped):
        while len(self.writes) < MAX_WRITE_COUNT and not is_stopped.wait(WRITE_INTERVAL_SECONDS):
            self.write_once()

    def has_stale_type_oids(self):
        type_oids = self._call_with_reconnection(list_type_oids)
        return self._type_oids is not None and not self._type_oids <= type_oids

    def close(self):
        self._connection.close()


class DifferentialFleet:
    """`cluster` runs `build_fleet`."""

    def __init__(self, cluster, source_version, servers=None):
        self._cluster = cluster
        self._servers = servers or PostgresServers(cluster)
        self._source_version = source_version
        self._marker_directory = cluster.directory / "markers"
        self._marker_directory.mkdir()
        self._marker_directory.chmod(0o777)
        self._restart_lock = threading.Lock()

    def check_staged_seeds(self, seeds):
        """Move all tenants in one drain, which stages them. No other seed may run meanwhile."""
        path = f"/v1/operations/{uuid.uuid4().hex}"
        spec = {"kind": "drain", "servers": [SOURCE]}
        barrier = threading.Barrier(len(seeds), lambda: self._send_request("PUT", path, spec))

        def run_drain(scenario):
            barrier.wait(DRAIN_TIMEOUT_SECONDS)
            wait_until(has_drain_stopped, f"{path} ends", DRAIN_TIMEOUT_SECONDS)
            if self._send_request("GET", f"/v1/tenants/{scenario.tenant}")["server"] == TARGET:
                return None
            return self._send_request("GET", path)["blocked_reason"] or "the drain has left it"

        def has_drain_stopped():
            """A refused tenant blocks the drain until it is deleted."""
            operation = self._send_request("GET", path)
            is_refused = "the database cannot move" in (operation["blocked_reason"] or "")
            has_moves = self._cluster.create_admin_client().list_moves()
            return operation["state"] in ("succeeded", "failed") or (is_refused and not has_moves)

        wait_until(lambda: not self._list_databases(TARGET), "the target is empty", 120)
        self._cluster.run_json("cordon", REFERENCE)
        try:
            with ThreadPoolExecutor(len(seeds)) as executor:
                results = list(
                    executor.map(lambda s: self.check_seed(s, run_move=run_drain), seeds)
                )
        finally:
            self._cluster.run_json("uncordon", SOURCE)
        moves = self._cluster.create_admin_client().list_items("/v1/moves", include_finished="true")
        staged = {m["tenant"] for m in moves for item in m["timeline"] if item["event"] == "staged"}
        for result in results:
            if result.is_moved and f"seed{result.seed}" not in staged:
                result.differences.append("the drain has not staged the copy")
        return results

    def _list_databases(self, server):
        with open_connection(self._servers.get_conninfo(server)) as connection:
            return connection.execute("SELECT FROM pg_database WHERE datname ~ '^seed'").fetchall()

    def check_seed(self, seed, generators=None, alter_tenant=None, run_move=None):
        """`alter_tenant` is called with the moved database before the comparison."""
        scenario = Scenario(seed, self._source_version, self._marker_directory, generators)
        result = ScenarioResult(
            seed, scenario.strategy, list(scenario.features), scenario.may_be_refused
        )
        tenant = ScenarioDatabase(scenario, self._servers.get_conninfo(SOURCE))
        reference = ScenarioDatabase(scenario, self._servers.get_conninfo(REFERENCE))
        tenant.create_database()
        reference.create_database()
        self._adopt_tenant(scenario, tenant)
        writes = self._move_under_writes(scenario, tenant, result, run_move)
        if result.is_moved:
            tenant.superuser_conninfo = self._servers.get_conninfo(TARGET)
            result.first_table_oid = tenant.find_first_table_oid()
        if alter_tenant:
            alter_tenant(tenant)
        result.differences += self._list_differences(scenario, tenant, reference, writes)
        self._cluster.run_json("tenant", "delete", scenario.tenant, "--yes")
        with open_connection(reference.superuser_conninfo) as connection:
            connection.execute(f"DROP DATABASE {scenario.tenant} WITH (FORCE)")
        return result

    def _send_request(self, *arguments):
        admin = self._cluster.create_admin_client()
        return retry_while_unavailable(lambda: admin.send_request(*arguments))

    def _adopt_tenant(self, scenario, tenant):
        self._cluster.run_json("tenant", "adopt", "--server", SOURCE, scenario.tenant)
        # Other scenarios' logins could use its grants to PUBLIC, which would refuse its move.
        self._send_request("POST", f"/v1/tenants/{scenario.tenant}/roles", {"exclude": ["public"]})

        def is_routed():
            url = self._send_request("GET", f"/v1/tenants/{scenario.tenant}")["connection_url"]
            tenant.client_conninfo = url or ""
            with contextlib.suppress(psycopg.OperationalError):
                return url and tenant.connect_as().close() is None

        wait_until(is_routed, f"the gateway routes {scenario.tenant}")
        tenant.observe_roles()  # A role with access through PUBLIC is known only by its logins.

    def _run_move(self, scenario):
        """Return None if the move succeeded, and otherwise the reason."""
        path = f"/v1/operations/{uuid.uuid4().hex}"
        spec = {"tenant": scenario.tenant, "target": TARGET, "strategy": scenario.strategy}
        self._send_request("PUT", path, {"kind": "move", **spec})
        return self._wait_for_operation(path)

    def _wait_for_operation(self, path):
        def find_ended_operation():
            operation = self._send_request("GET", path)
            return operation if operation["state"] in ("succeeded", "failed") else None

        operation = wait_until(find_ended_operation, f"{path} ends", DRAIN_TIMEOUT_SECONDS)
        return None if operation["state"] == "succeeded" else operation["blocked_reason"]

    def _interrupt_move(self, scenario, result, is_stopped, may_disturb):
        """Set `may_disturb`. Each interruption then waits for a session of the move."""
        if scenario.migration_count and not scenario.is_disturbed_early:
            with open_connection(self._servers.get_conninfo(TARGET)) as connection:
                while not connection.execute(_IMPORT_QUERY, [rf"^{scenario.tenant}\M"]).rowcount:
                    if is_stopped.wait(IMPORT_POLL_INTERVAL_SECONDS):
                        return
        may_disturb.set()
        rng = random.Random(f"interruptions {scenario.seed}")
        for interruption in scenario.interruptions:
            server, kind = interruption.split()
            if is_stopped.wait(rng.random() * MAX_INTERRUPTION_DELAY_SECONDS):
                return
            if kind == "agent":
                with self._restart_lock:
                    for index in range(2):
                        self._cluster.get_process(f"{server}-{index}").kill()
                    self._cluster.start()
                result.interruption_count += 1
                continue
            with open_connection(self._servers.get_conninfo(server)) as connection:
                while not is_stopped.wait(WRITE_INTERVAL_SECONDS):
                    if connection.execute(_END_SESSIONS, [rf"^{scenario.tenant}\M"]).fetchone()[0]:
                        result.interruption_count += 1
                        break

    def _move_under_writes(self, scenario, tenant, result, run_move):
        prefixes = [name for name, item in scenario.features.items() if item.generate_write]
        shares = filter(None, (prefixes[index::WRITER_COUNT] for index in range(WRITER_COUNT)))
        may_disturb = threading.Event()
        writers = [_FeatureWriter(scenario, tenant, share, may_disturb) for share in shares]
        is_stopped, is_attempted = threading.Event(), threading.Event()
        if not scenario.has_maintenance:
            is_attempted.set()
        with ThreadPoolExecutor(WRITER_COUNT + 2) as executor:
            futures = [executor.submit(writer.write_until, is_stopped) for writer in writers]
            interruptions = executor.submit(
                self._interrupt_move, scenario, result, is_stopped, may_disturb
            )
            maintenance = executor.submit(tenant.rewrite_tables, is_attempted)
            max_attempts = 1 if run_move else MAX_MOVE_ATTEMPTS
            try:
                while not result.is_moved and len(result.refusals) < max_attempts:
                    if refusal := (run_move or self._run_move)(scenario):
                        result.refusals.append(refusal)
                    result.is_moved = refusal is None
                    is_attempted.set()
            finally:
                is_attempted.set()
                is_stopped.set()
        maintenance.result()
        interruptions.result()
        for writer, future in zip(writers, futures, strict=True):
            with contextlib.closing(writer):
                future.result()
                writer.write_once()
                if writer.has_stale_type_oids():
                    result.differences.append("type OIDs changed under an open client connection")
            result.reconnection_count += writer.reconnection_count
            result.migration_count += writer.migration_count
            result.write_count += len(writer.writes)
        return [write for writer in writers for write in writer.writes]

    def _list_differences(self, scenario, tenant, reference, writes):
        differences = []
        if scenario.marker_path.exists():
            differences.append(f"tenant code ran as superuser: {scenario.marker_path.read_text()}")
        with reference.connect_as() as connection:
            for sql, actual in writes:
                if (expected := run_transaction(connection, sql)) != actual:
                    differences.append(describe_difference(f"write {sql}", expected, actual))
        expected, actual = reference.observe_behaviour(), tenant.observe_behaviour()
        differences += [
            describe_difference(name, expected.get(name), actual.get(name))
            for name in sorted(expected.keys() | actual.keys())
            if expected.get(name) != actual.get(name)
        ]
        return differences + [f"{name} fails amcheck" for name in tenant.list_corrupt_indexes()]
