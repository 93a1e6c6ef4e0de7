import numpy as np
import pytest

from tenantshift.handoff.load import SMOOTHING_SECONDS, LoadMeter, RateMeter


@pytest.mark.parametrize("interval_seconds", [1, 7, 100])
def test_steady_rate_is_exact_from_the_first_sample(interval_seconds):
    meter = RateMeter(started_at=0)
    for index in range(1, 5):
        meter.count += 50 * interval_seconds
        assert meter.compute_rate(index * interval_seconds) == pytest.approx(50)


def test_rate_decays_without_events():
    meter = RateMeter(started_at=0)
    meter.count += 50_000
    assert meter.compute_rate(1000) == pytest.approx(50)
    assert meter.compute_rate(1000 + 5 * SMOOTHING_SECONDS) < 1


def measure_sustained_rate(counts_per_second):
    meter = LoadMeter(started_at=0)
    for now, count in enumerate(counts_per_second, start=1):
        meter.count += count
        meter.compute_rate(now)
    return meter.compute_sustained_rate(len(counts_per_second))[0]


@pytest.mark.parametrize("seconds_since_burst", [0, 3, 20, 50])
@pytest.mark.parametrize("burst_seconds", [1, 10])
def test_single_burst_is_not_sustained_load(burst_seconds, seconds_since_burst):
    counts = [3] * 100 + [200] * burst_seconds + [3] * seconds_since_burst
    assert measure_sustained_rate(counts) == pytest.approx(3)


@pytest.mark.parametrize(
    ("counts", "expected_rate"),
    [
        pytest.param([200] + [3] * 4, 3, id="retries after a cutover"),
        pytest.param([0] * 100 + [200] * 5 + [0] * 10, 0, id="ended burst of an idle tenant"),
        pytest.param([0] * 100 + [130] * 5, 10, id="first traffic"),
        pytest.param(([0] * 14 + [150]) * 10, 10, id="periodic bursts"),
        pytest.param([3] * 100 + [100] * 25, 40, id="lasting rise"),
        pytest.param([100] * 100 + [3] * 70, 3, id="lasting fall"),
    ],
)
def test_sustained_rate_follows_the_traffic(counts, expected_rate):
    assert measure_sustained_rate(counts) == pytest.approx(expected_rate, rel=0.2)


@pytest.mark.parametrize("rate", [0.2, 1, 10])
def test_sustained_rate_of_random_arrivals_is_unbiased(rate):
    samples = np.random.default_rng(0).poisson(rate, (1000, 70)).tolist()
    assert np.mean([*map(measure_sustained_rate, samples)]) == pytest.approx(rate, rel=0.03)
