import statistics

import pytest

from tenantshift.planner.cutover_limit import CutoverLimit

STEP_SECONDS = 0.01


def simulate_cutovers(durations, parallel_count, max_count=8):
    """Return the running count at each step. More than `parallel_count` runs share the server."""
    limit, queued, remaining, counts = CutoverLimit(max_count), list(enumerate(durations)), {}, []
    while queued:
        while queued and limit.allows_start(remaining, len(counts) * STEP_SECONDS):
            remaining.update([queued.pop(0)])
        counts.append(len(remaining))
        progress = STEP_SECONDS * min(parallel_count / len(remaining), 1)
        remaining = {key: left - progress for key, left in remaining.items() if left > progress}
    return counts


@pytest.mark.parametrize(("parallel_count", "expected"), [(2, 3), (4, 5), (100, 8)])
def test_limit_rises_until_the_runs_slow_each_other(parallel_count, expected):
    counts = simulate_cutovers([1 + index % 3 / 20 for index in range(300)], parallel_count)
    assert statistics.mean(counts) == pytest.approx(expected, abs=1)


def test_limit_recovers_if_later_tenants_are_slower_by_themselves():
    assert simulate_cutovers([1] * 50 + [3] * 50, 100)[-100] == 8


@pytest.mark.parametrize("max_count", [1, 3])
def test_configured_limit_holds(max_count):
    assert max(simulate_cutovers([1] * 20, 100, max_count)) == max_count


def test_long_run_does_not_delay_the_others():
    counts = simulate_cutovers([1, 1, 3600, *[1] * 10], 100, max_count=1)
    assert len(counts) * STEP_SECONDS < 30
