"""Prometheus gauges for a region's servers and operations. No label names a tenant."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from tenantshift.protocol.admin import OperationState, OperationView, RegionView, ServerView

# Metric name, `ServerView` field and help text.
_SERVER_GAUGES = (
    ("healthy", "healthy", "1 if the server can commit writes."),
    ("tenants", "tenant_count", "Tenants on the server."),
    ("files", "file_count", "Inodes in use."),
    ("reserved_files", "reserved_file_count", "Inodes reserved by moves and new tenants."),
    ("file_budget", "file_budget", "Limit on used plus reserved inodes."),
    ("size_bytes", "size_bytes", "Bytes of tenant data."),
    ("request_rate", "load", "Smoothed requests per second."),
    ("inbound_moves", "inbound_move_count", "Inbound move slots in use."),
    ("max_inbound_moves", "max_inbound_moves", "Limit on inbound moves."),
    ("outbound_moves", "outbound_move_count", "Outbound move slots in use."),
    ("max_outbound_moves", "max_outbound_moves", "Limit on outbound moves."),
    ("staged_inbound_moves", "staged_inbound_move_count", "Staged copies on the server."),
    ("staged_outbound_moves", "staged_outbound_move_count", "Tenants with a staged copy."),
)
_STANDBY_GAUGES = (
    ("live_standbys", "live_count", "Streaming PostgreSQL standbys."),
    ("required_standbys", "required_count", "PostgreSQL standbys of the complete server."),
)


@dataclass(frozen=True)
class FleetCollector(Collector):
    region: RegionView
    servers: Sequence[ServerView]
    operations: Sequence[OperationView]

    def collect(self) -> Iterator[GaugeMetricFamily]:
        yield from self._collect_servers()
        yield from self._collect_instances()
        yield from self._collect_operations()
        yield from self._collect_region()

    def _collect_instances(self) -> Iterator[GaugeMetricFamily]:
        standbys = [(server.name, server.standbys) for server in self.servers if server.standbys]
        for name, field, description in _STANDBY_GAUGES:
            samples = [([server], getattr(counts, field)) for server, counts in standbys]
            yield self._build_gauge(f"server_{name}", description, ["server"], samples)
        yield self._build_gauge(
            "server_major_version",
            "PostgreSQL's major version.",
            ["server"],
            [([item.name], item.major_version) for item in self.servers if item.major_version],
        )
        zones = Counter((server.name, zone) for server in self.servers for zone in server.zones)
        description = "Members or PostgreSQL instances in a zone."
        yield self._build_gauge("server_instances", description, ["server", "zone"], zones.items())

    def _collect_operations(self) -> Iterator[GaugeMetricFamily]:
        counts = Counter(operation.state for operation in self.operations)
        by_state = [([state], counts[state]) for state in OperationState]
        yield self._build_gauge("operations", "Retained operations.", ["state"], by_state)
        open_operations = [item for item in self.operations if not item.state.is_final]
        yield self._build_gauge(
            "operation_moves",
            "An open operation's moves: total, succeeded, running, staged and rolled back.",
            ["operation", "count"],
            [
                ([item.id, name], getattr(item, f"{name}_move_count"))
                for item in open_operations
                for name in ("total", "succeeded", "running", "staged", "rolled_back")
            ],
        )
        yield self._build_gauge(
            "operation_estimated_finish_timestamp_seconds",
            "Unix time at which an open operation is expected to finish.",
            ["operation"],
            [
                ([item.id], item.estimated_finish_at.timestamp())
                for item in open_operations
                if item.estimated_finish_at
            ],
        )

    def _collect_servers(self) -> Iterator[GaugeMetricFamily]:
        for name, field, description in _SERVER_GAUGES:
            samples = [([server.name], getattr(server, field)) for server in self.servers]
            yield self._build_gauge(f"server_{name}", description, ["server"], samples)
        yield self._build_gauge(
            "server_state",
            "1 for the server's current state.",
            ["server", "state"],
            [([server.name, server.state], 1) for server in self.servers],
        )
        yield self._build_gauge(
            "server_out_of_sync_members",
            "Members that cannot be promoted.",
            ["server"],
            [([server.name], len(server.members) - len(server.in_sync)) for server in self.servers],
        )

    def _collect_region(self) -> Iterator[GaugeMetricFamily]:
        for name, description, reason in (
            ("moves_paused", "1 while moves are paused.", self.region.moves_paused_reason),
            ("catalog_recovering", "1 while the catalog is rebuilt.", self.region.recovery_reason),
        ):
            yield self._build_gauge(name, description, [], [([], reason is not None)])
        yield self._build_gauge(
            "route_lag_seconds",
            "Age of the oldest route change that an app server has not applied.",
            ["app_server"],
            [([app.name], app.lag_seconds) for app in self.region.app_servers],
        )
        problem_counts = Counter(
            (problem.kind, problem.server or "", "critical" if problem.is_critical else "warning")
            for problem in self.region.problems
        )
        yield self._build_gauge(
            "problems",
            "Problems that `tenantshift status` lists.",
            ["kind", "server", "severity"],
            problem_counts.items() or [(("", "", "warning"), 0)],  # Sums then give 0.
        )
        if self.region.write_pause:
            yield self._build_gauge(
                "recent_write_pause_p99_seconds",
                "99th percentile of the write pause over recently finished moves.",
                [],
                [([], self.region.write_pause.p99_ms / 1000)],
            )

    def _build_gauge(
        self,
        name: str,
        description: str,
        label_names: list[str],
        samples: Iterable[tuple[Sequence[str], float]],
    ) -> GaugeMetricFamily:
        gauge = GaugeMetricFamily(
            f"tenantshift_{name}", description, labels=["region", *label_names]
        )
        for label_values, value in samples:
            gauge.add_metric([self.region.region, *label_values], value)
        return gauge
