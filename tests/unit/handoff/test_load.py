import pytest

from tenantshift.handoff.load import SMOOTHING_SECONDS, RateMeter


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
