import statistics
from random import Random

import pytest

from tenantshift.concurrency.pacing import (
    MIN_LEVEL,
    PAUSE_PERIOD_SECONDS,
    PAUSE_SECONDS,
    PacingController,
    get_remaining_pause_seconds,
)

REQUESTS_PER_SECOND = 200
MIN_DELAY_SECONDS = 0.002
SEEDS = range(21)


class SimulatedMachine:
    """Servers whose requests all depend on the total level of the bulk work that is running."""

    def __init__(self, server_count=1, start_seconds=0.0):
        self.controllers = [PacingController(MIN_DELAY_SECONDS) for _ in range(server_count)]
        self.now = start_seconds
        self.latencies, self.levels = [], []

    def run_requests(self, get_latency_seconds, seconds, busy_indexes=(0,)):
        """Replaces `latencies` and `levels`, the bulk work of each moment."""
        self.latencies, self.levels = [], []
        for _ in range(round(seconds * REQUESTS_PER_SECOND)):
            self.now += 1 / REQUESTS_PER_SECOND
            total = sum(self.controllers[index].level for index in busy_indexes)
            self.levels.append(0 if get_remaining_pause_seconds(self.now) else total)
            for index, controller in enumerate(self.controllers):
                self.latencies.append(get_latency_seconds(self.levels[-1]))
                controller.observe_request(
                    self.now, self.latencies[-1], has_bulk_work=index in busy_indexes
                )

    def get_percentile(self, percent):
        return statistics.quantiles(self.latencies, n=100)[percent - 1]


@pytest.mark.parametrize(
    ("unix_time", "batch_seconds", "expected_seconds"),
    [(8.05, 0, 0.15), (8.2, 0.5, 0), (11.4, 0.5, 0), (11.6, 0.5, 0.6), (9, 1000, 0)],
)
def test_batch_that_would_overlap_a_pause_waits(unix_time, batch_seconds, expected_seconds):
    seconds = get_remaining_pause_seconds(unix_time, batch_seconds)
    assert seconds == pytest.approx(expected_seconds, abs=1e-9)


@pytest.mark.parametrize("base_seconds", [0.003, 0.03])
@pytest.mark.parametrize("idle_seconds", [0.1, 60])
def test_level_settles_where_most_requests_take_under_twice_the_base(base_seconds, idle_seconds):
    random, machine = Random(0), SimulatedMachine(start_seconds=1)

    def get_latency_seconds(level):
        return base_seconds * (1 + random.random() * level / 0.3)

    machine.run_requests(get_latency_seconds, idle_seconds, busy_indexes=())
    machine.run_requests(get_latency_seconds, 250)
    assert machine.get_percentile(96) <= 2 * base_seconds
    assert 0.2 < statistics.fmean(machine.levels) < 0.4


def test_allowed_delay_is_at_least_the_configured_one():
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.0001 + level * 0.01, 20, busy_indexes=())
    machine.run_requests(lambda level: 0.0001 + level * 0.01, 60)
    assert max(machine.levels[REQUESTS_PER_SECOND:]) == pytest.approx(
        MIN_DELAY_SECONDS / 0.01, rel=0.05
    )


def test_work_that_always_hurts_stays_at_the_minimum_and_never_raises_its_own_limit():
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.001, 20, busy_indexes=())
    machine.run_requests(lambda level: 0.02 if level else 0.001, 2)
    machine.run_requests(lambda level: 0.02 if level else 0.001, 300)
    assert max(machine.levels) == MIN_LEVEL


@pytest.mark.parametrize("start_seconds", [0, 1, 2, 3])
def test_noisy_neighbour_slows_the_work_only_until_the_next_pause(start_seconds):
    machine = SimulatedMachine(start_seconds=start_seconds)
    machine.run_requests(lambda level: 0.001, 60)
    machine.run_requests(lambda level: 0.02, PAUSE_PERIOD_SECONDS + PAUSE_SECONDS)
    machine.run_requests(lambda level: 0.02, 60)
    assert statistics.fmean(machine.levels) > 0.94


@pytest.mark.parametrize("slow_fraction", [0.05, 0.1, 0.2, 0.5])
def test_neighbour_that_delays_only_some_requests_does_not_collapse_the_level(slow_fraction):
    def measure_level(random):
        machine = SimulatedMachine()
        machine.run_requests(lambda level: 0.001, 60)
        machine.run_requests(lambda level: 0.02 if random.random() < slow_fraction else 0.001, 120)
        return statistics.fmean(machine.levels)

    assert min(measure_level(Random(seed)) for seed in SEEDS) > 0.7


def test_limit_falls_again_when_the_neighbour_has_gone():
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.05, 60)
    machine.run_requests(lambda level: 0.002 + level * 0.01, 35)
    machine.run_requests(lambda level: 0.002 + level * 0.01, 20)
    assert machine.get_percentile(96) <= 0.004


def test_stall_during_one_pause_raises_the_limit_only_until_the_next():
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.002 + level * 0.01, 60)
    machine.run_requests(lambda level: 0.5, PAUSE_SECONDS)
    machine.run_requests(lambda level: 0.002 + level * 0.01, PAUSE_PERIOD_SECONDS + 2)
    machine.run_requests(lambda level: 0.002 + level * 0.01, 10)
    assert machine.get_percentile(96) <= 0.004


def test_noise_that_exists_without_bulk_work_does_not_shrink_the_level():
    def measure_level(random):
        machine = SimulatedMachine()
        machine.run_requests(lambda level: 0.002 * random.lognormvariate(0, 1), 20, ())
        machine.run_requests(lambda level: 0.002 * random.lognormvariate(0, 1), 120)
        return statistics.fmean(machine.levels)

    assert min(measure_level(Random(seed)) for seed in SEEDS) > 0.5


def test_latency_does_not_escalate_when_servers_use_a_disk_in_turn():
    machine = SimulatedMachine(server_count=2)
    machine.run_requests(lambda level: 0.001, 2, busy_indexes=())
    for busy_index in [0, 1] * 2:
        machine.run_requests(lambda level: 0.001 + level * 0.02, 60, [busy_index])
        assert machine.get_percentile(99) < 0.0035


def test_levels_of_servers_that_share_a_disk_converge():
    machine = SimulatedMachine(server_count=2)
    machine.run_requests(lambda level: 0, 20, busy_indexes=())
    small, large = machine.controllers
    small.level, large.level = 0.03, 0.24
    machine.run_requests(lambda level: level * 0.01, 20, busy_indexes=(0, 1))
    assert small.level == pytest.approx(large.level, rel=0.1)


def test_server_that_starts_with_bulk_work_ignores_one_slow_request():
    machine, latencies = SimulatedMachine(start_seconds=1), iter([0.5])
    machine.run_requests(lambda level: next(latencies, 0.01), 0.25)
    assert machine.controllers[0].allowed_delay_seconds == pytest.approx(0.01)


def test_requests_that_one_stall_delayed_cause_one_decrease():
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.001, 21)
    (controller,) = machine.controllers
    for index in range(50):
        latency_seconds = 0.5 - index / 101
        controller.observe_request(21 + index / 100, latency_seconds, has_bulk_work=True)
    assert controller.level == 0.75


def test_level_still_adapts_after_the_clock_steps_back():
    machine = SimulatedMachine(start_seconds=10_000)
    machine.run_requests(lambda level: 0.02 if level else 0.001, 20, busy_indexes=())
    machine.run_requests(lambda level: 0.02 if level else 0.001, 10)
    machine.now = 0
    machine.run_requests(lambda level: 0.001, 10)
    assert machine.controllers[0].level == 1


@pytest.mark.parametrize(("is_cause", "expected_level"), [(False, 1), (True, MIN_LEVEL)])
def test_slow_probes_lower_the_level_only_if_they_are_fast_in_pauses(is_cause, expected_level):
    machine = SimulatedMachine()
    machine.run_requests(lambda level: 0.001, 20)
    (controller,) = machine.controllers
    for index in range(1000, 2000):
        is_fast = is_cause and get_remaining_pause_seconds(index / 50)
        controller.observe_probe(index / 50, 0.001 if is_fast else 0.01, weight=2)
    assert controller.level == expected_level


@pytest.mark.parametrize("requests_per_second", [125, 250, 500])
def test_stalls_delay_few_requests_at_any_request_rate(requests_per_second):
    random, controller = Random(0), PacingController(MIN_DELAY_SECONDS)
    latencies, stall_ends_at = [], 0
    for index in range(300 * requests_per_second):
        now = index / requests_per_second
        if get_remaining_pause_seconds(now):
            stall_ends_at = 0
        elif random.random() < 10 * controller.level / requests_per_second:
            stall_ends_at = now + 0.012
        latencies.append(0.001 + max(0, stall_ends_at - now))
        controller.observe_request(now, latencies[-1], has_bulk_work=True)
    assert statistics.fmean(latency > 0.001 + MIN_DELAY_SECONDS for latency in latencies) < 0.035
