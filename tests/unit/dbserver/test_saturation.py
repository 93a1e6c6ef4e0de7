from tenantshift.dbserver.jobs.saturation import MIN_LEVEL_CAP, SaturationGuard

BASE_SECONDS = 0.01
EXTRA_SECONDS = 0.003


class BusyPrimary:
    def __init__(self, samples_per_second=400):
        self.guard = SaturationGuard()
        self._interval_seconds = 1 / samples_per_second
        self._time = 0.0

    def serve_requests(self, seconds, get_latency):
        """Returns the latencies. `get_latency` takes the level cap."""
        latencies = []
        for _ in range(round(seconds / self._interval_seconds)):
            self._time += self._interval_seconds
            latencies.append(get_latency(self.guard.level_cap))
            self.guard.observe_request(self._time, latencies[-1], 1.0, EXTRA_SECONDS)
        return sorted(latencies)


def test_cap_holds_the_median_near_twice_the_base():
    primary = BusyPrimary()
    primary.serve_requests(10, lambda _: BASE_SECONDS)
    latencies = primary.serve_requests(40, lambda cap: BASE_SECONDS * (1 + 8 * cap))
    assert 1.5 * BASE_SECONDS < latencies[len(latencies) // 2] < 2 * BASE_SECONDS + EXTRA_SECONDS


def test_latency_with_another_cause_lowers_the_cap_only_for_a_while():
    primary = BusyPrimary()
    primary.serve_requests(10, lambda _: BASE_SECONDS)
    primary.serve_requests(10, lambda _: 10 * BASE_SECONDS)
    assert primary.guard.level_cap == MIN_LEVEL_CAP
    primary.serve_requests(70, lambda _: 10 * BASE_SECONDS)
    assert primary.guard.level_cap == 1


def test_server_with_few_requests_has_no_cap():
    primary = BusyPrimary(samples_per_second=100)
    primary.serve_requests(10, lambda _: BASE_SECONDS)
    primary.serve_requests(10, lambda _: 10 * BASE_SECONDS)
    assert primary.guard.level_cap == 1
