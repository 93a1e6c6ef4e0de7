import numpy as np
import pytest

from tenantshift.handoff.load import LoadMeter
from tenantshift.orchestrator.operations.load_estimates import LoadEstimates
from tenantshift.protocol.types import TenantUsage

STATIONARY_TENANTS = [f"tenant-{index}" for index in range(20)]


def create_usages(rates, observed_seconds=60):
    return [TenantUsage(name, 1, 0, 0, rate, 0, observed_seconds) for name, rate in rates.items()]


def start_move():
    estimates = LoadEstimates()
    estimates.add_sample(create_usages(dict.fromkeys([*STATIONARY_TENANTS, "moved"], 10.0)), (), 0)
    estimates.remember_rate("moved", 10.0, now=0)
    return estimates


def test_moving_tenant_follows_the_load_trend_but_not_its_own_burst():
    rates = dict.fromkeys(STATIONARY_TENANTS, 15.0) | {"moved": 200.0, "tenant-0": 5000.0}
    sample = start_move().add_sample(create_usages(rates), {"moved"}, now=1)
    assert sample.estimate_moving_rate("moved", 200.0) == 15.0


@pytest.mark.parametrize(("observed_seconds", "expected_rate"), [(0, 10), (15, 20), (60, 50)])
def test_new_measurement_replaces_the_earlier_rate_gradually(observed_seconds, expected_rate):
    usages = create_usages({"moved": 50.0}, observed_seconds)
    assert start_move().add_sample(usages, (), now=70).estimate_rate(usages[0]) == expected_rate


def test_frequent_samples_of_steady_traffic_do_not_change_a_moving_tenants_rate():
    random, estimates = np.random.default_rng(0), LoadEstimates()
    meters = {f"tenant-{index}": LoadMeter(started_at=0) for index in range(100)}
    for now in np.arange(0.25, 120, 0.25):
        for meter in meters.values():
            meter.count += random.poisson(0.5)
        rates = {name: meter.compute_sustained_rate(now)[0] for name, meter in meters.items()}
        sample = estimates.add_sample(create_usages(rates), {"moved"}, now)
        if now == 60:
            estimates.remember_rate("moved", 70.0, now)
    assert sample.estimate_moving_rate("moved", 0) == pytest.approx(70, rel=0.07)
