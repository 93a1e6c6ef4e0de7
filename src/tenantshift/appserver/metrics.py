"""The Prometheus metrics of an app server."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator

from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from tenantshift.protocol.data import RowOperation
from tenantshift.router import Router

_DURATION_BOUNDS_SECONDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 2.5)


class AppServerMetrics(Collector):
    """Counts with plain integers, because the client library takes a lock for each update."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._request_counts: Counter[tuple[RowOperation, str]] = Counter()
        self._duration_counts = [0] * (len(_DURATION_BOUNDS_SECONDS) + 1)
        self._total_seconds = 0.0

    def record_request(self, operation: RowOperation, code: str, duration_seconds: float) -> None:
        self._request_counts[operation, code] += 1
        self._duration_counts[bisect.bisect_left(_DURATION_BOUNDS_SECONDS, duration_seconds)] += 1
        self._total_seconds += duration_seconds

    def collect(self) -> Iterator[Metric]:
        requests = CounterMetricFamily(
            "tenantshift_app_requests", "Row requests by outcome", labels=["method", "code"]
        )
        for (operation, code), count in self._request_counts.items():
            requests.add_metric((operation.name, code), count)
        yield requests
        bounds = [*map(str, _DURATION_BOUNDS_SECONDS), "+Inf"]
        yield HistogramMetricFamily(
            "tenantshift_app_request_duration_seconds",
            "Duration of row requests, retries included",
            buckets=list(zip(bounds, itertools.accumulate(self._duration_counts), strict=True)),
            sum_value=self._total_seconds,
        )
        router = self._router
        for family, name, description, value in (
            (GaugeMetricFamily, "cached_routes", "Routes in the cache", len(router.cache)),
            (GaugeMetricFamily, "route_revision", "Applied feed revision", router.applied_revision),
            (CounterMetricFamily, "lookups", "Tenants looked up", router.lookups.lookup_count),
            (CounterMetricFamily, "redirects", "Redirects followed", router.redirect_count),
            (CounterMetricFamily, "retries", "Attempts repeated", router.retry_count),
        ):
            yield family(f"tenantshift_app_{name}", description, value)
