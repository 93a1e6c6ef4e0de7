"""The Prometheus metrics of a gateway."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tenantshift.gateway.control.plane import GatewayControl
from tenantshift.gateway.control.predecessors import Predecessors
from tenantshift.gateway.interface import DataPlane

_PREFIX = "tenantshift_gateway_"


class GatewayMetrics(Collector):
    def __init__(
        self, control: GatewayControl, data_plane: DataPlane, predecessors: Predecessors
    ) -> None:
        self._predecessors = predecessors
        self._control = control
        self._data_plane = data_plane

    def collect(self) -> Iterator[Metric]:
        counts, routes = self._data_plane.get_statistics(), self._control.routes.values()
        self._predecessors.refresh_addresses()
        draining_count = len(self._predecessors.addresses)
        slowdowns = counts.write_slowdowns.values()
        gauge, counter = GaugeMetricFamily, CounterMetricFamily
        for family, name, description, value in (
            (gauge, "clients", "Connected clients", counts.client_count),
            (gauge, "waiting_clients", "Clients that are queued", counts.waiting_client_count),
            (gauge, "tenants", "Tenants that the gateway follows", len(routes)),
            (gauge, "paused_tenants", "Tenants in a cutover", sum(r.is_paused for r in routes)),
            (gauge, "servers", "Servers that the gateway follows", len(self._control.watches)),
            (gauge, "draining_processes", "Replaced processes with clients", draining_count),
            (gauge, "throttled_tenants", "Tenants whose writes are slowed", len(slowdowns)),
            (gauge, "max_write_slowdown", "The greatest factor", max(slowdowns, default=1)),
            (counter, "logins", "Admitted logins", counts.login_count),
            (counter, "failed_logins", "Logins that failed", counts.failed_login_count),
            (counter, "opened_backends", "Logins to servers", counts.opened_backend_count),
            (counter, "queue_waits", "Waits for a backend", counts.queue_wait_count),
            (counter, "queue_wait_seconds", "Time of those waits", counts.queue_wait_seconds),
            (counter, "throttled_writes", "Delayed replies", counts.throttled_transaction_count),
            (counter, "throttle_seconds", "Time of those delays", counts.throttle_delay_seconds),
            (counter, "resets", "Resets of a backend for another client", counts.reset_count),
            (counter, "cancel_requests", "Cancel requests", counts.cancel_request_count),
            (counter, "ended_sessions", "Sessions ended by an error", counts.ended_session_count),
        ):
            yield family(_PREFIX + name, description, value)
        for name, description, by_server in (
            ("backends", "Connections to a server", counts.backend_counts),
            ("idle_backends", "Connections that no client uses", counts.idle_backend_counts),
            ("backend_limit", "The gateway's part of a server's budget", counts.backend_limits),
            ("queued_clients", "Clients that wait for a backend", counts.queued_client_counts),
        ):
            metric = gauge(_PREFIX + name, description, labels=["server"])
            for server, count in by_server.items():
                metric.add_metric([server], count)
            yield metric
