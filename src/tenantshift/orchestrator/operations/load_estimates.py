"""Carries a tenant's measured load across its move, which restarts the measurement."""

import heapq
import statistics
from collections import OrderedDict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, replace

from tenantshift.protocol.types import LOAD_WINDOW_SECONDS, TenantUsage

MAX_RATE_AGE_SECONDS = 300.0
# The trend of the whole fleet's load is taken from its busiest tenants, which are measured best.
_REFERENCE_TENANT_COUNT = 64
_MIN_REFERENCE_TENANT_COUNT = 10


@dataclass(frozen=True, slots=True, eq=False)
class _Reference:
    """The rates of the busiest tenants in one sample."""

    rates: Mapping[str, float]


@dataclass(frozen=True, slots=True)
class _EarlierRate:
    request_rate: float
    reference: _Reference
    expires_at: float


class LoadEstimates:
    """Lost on restart, after which the servers' own measurements are used."""

    def __init__(self) -> None:
        self._earlier_rates: OrderedDict[str, _EarlierRate] = OrderedDict()
        self._sampled_rates: dict[str, float] = {}
        self._reference = _Reference({})

    def remember_rate(self, tenant: str, planned_rate: float, now: float) -> None:
        """Record the rate of a tenant whose move starts. The last sample overrides the plan's."""
        rate = self._sampled_rates.get(tenant, planned_rate)
        self._earlier_rates[tenant] = _EarlierRate(
            rate, self._reference, now + MAX_RATE_AGE_SECONDS
        )
        self._earlier_rates.move_to_end(tenant)
        self._forget_expired_rates(now)

    def renew_rate(self, tenant: str, measured_rate: float, now: float) -> None:
        """Keep a rate until after a staged move's cutover. One from before its copy is better."""
        earlier = self._earlier_rates.get(tenant)
        self.remember_rate(tenant, measured_rate, now)
        if earlier is not None:
            self._earlier_rates[tenant] = replace(earlier, expires_at=now + MAX_RATE_AGE_SECONDS)

    def add_sample(
        self, usages: Iterable[TenantUsage], moving_tenants: Collection[str], now: float
    ) -> "LoadSample":
        """`moving_tenants` have an open move, during which their measured rates are ignored."""
        self._forget_expired_rates(now)
        stationary = [usage for usage in usages if usage.tenant not in moving_tenants]
        settled_rates = {
            usage.tenant: usage.request_rate
            for usage in stationary
            if usage.tenant not in self._earlier_rates
            or usage.observed_seconds >= LOAD_WINDOW_SECONDS / 2
        }
        sample = LoadSample(self._earlier_rates, settled_rates)
        self._sampled_rates = {usage.tenant: sample.estimate_rate(usage) for usage in stationary}
        busiest = heapq.nlargest(_REFERENCE_TENANT_COUNT, settled_rates, settled_rates.__getitem__)
        self._reference = _Reference({t: settled_rates[t] for t in busiest if settled_rates[t]})
        return sample

    def _forget_expired_rates(self, now: float) -> None:
        while self._earlier_rates and next(iter(self._earlier_rates.values())).expires_at < now:
            self._earlier_rates.popitem(last=False)


class LoadSample:
    """The load estimates of one planning snapshot."""

    def __init__(
        self, earlier_rates: Mapping[str, _EarlierRate], settled_rates: Mapping[str, float]
    ) -> None:
        self._earlier_rates = earlier_rates
        self._settled_rates = settled_rates
        self._trends: dict[_Reference, float] = {}

    def estimate_rate(self, usage: TenantUsage) -> float:
        """Fill the part of the window that the tenant's server has not observed."""
        missing_fraction = 1 - usage.observed_seconds / LOAD_WINDOW_SECONDS
        if missing_fraction <= 0 or usage.tenant not in self._earlier_rates:
            return usage.request_rate
        earlier_rate = self.estimate_moving_rate(usage.tenant, usage.request_rate)
        return usage.request_rate + missing_fraction * (earlier_rate - usage.request_rate)

    def estimate_moving_rate(self, tenant: str, default_rate: float) -> float:
        """Return the rate before the tenant's move, scaled by the other tenants' trend since."""
        earlier = self._earlier_rates.get(tenant)
        if earlier is None:
            return default_rate
        return earlier.request_rate * self._compute_trend(earlier.reference)

    def _compute_trend(self, reference: _Reference) -> float:
        if reference not in self._trends:
            ratios = [
                self._settled_rates[tenant] / rate
                for tenant, rate in reference.rates.items()
                if tenant in self._settled_rates
            ]
            has_enough = len(ratios) >= _MIN_REFERENCE_TENANT_COUNT
            self._trends[reference] = statistics.median(ratios) if has_enough else 1.0
        return self._trends[reference]
