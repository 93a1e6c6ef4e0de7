"""The catch-up policy, against a model of a closed-loop writer, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from tenantshift.postgres.transfer.catch_up import CatchUp
from tenantshift.postgres.transfer.write_throttle import TenantThrottle
from tenantshift.protocol.errors import CutoverBlockedError
from tenantshift.protocol.types import CopyId, Strategy
from tests.simulation.loop import VirtualLoop

COPY_RATE = 50_000  # rows per second
TICK_SECONDS = 0.01


class TenantModel:
    """Stands for the rounds, their stream and the gateways."""

    def __init__(self, write_rate, fixed_seconds=0.03, gateway_count=1):
        self._write_rate = write_rate
        self._fixed_seconds = fixed_seconds
        self._gateway_count = gateway_count
        self._slowdown, self._expires_at = 1.0, 0.0
        self.stream = SimpleNamespace(is_started=True, change_count=10 * write_rate)
        self.rows, self.round_count = SimpleNamespace(row_count=0), 0
        self.recopied_keyless_tables = []
        self.last_round_seconds = 10.0
        self.idle_seconds = 0.0
        self.slowdowns = [1.0]

    def get_idle_seconds(self):
        return self.idle_seconds

    def get_slowdown(self):
        return self._slowdown if asyncio.get_running_loop().time() < self._expires_at else 1.0

    async def throttle_writes(self, copy, slowdown, duration_seconds, includes_reads):
        if self._gateway_count:
            self._expires_at = asyncio.get_running_loop().time() + duration_seconds
            self._slowdown = slowdown
            self.slowdowns.append(slowdown)
        return self._gateway_count

    async def copy_changes(self):
        backlog_count = self.stream.change_count - self.rows.row_count
        self.rows.row_count = self.stream.change_count
        self.round_count += 1
        self.last_round_seconds = self._fixed_seconds + backlog_count / COPY_RATE
        for _ in range(round(self.last_round_seconds / TICK_SECONDS)):
            await asyncio.sleep(TICK_SECONDS)
            self.stream.change_count += TICK_SECONDS * self._write_rate / self.get_slowdown()


def catch_up(model, may_cut_over=True, attempt_count=1):
    """Returns the slowdown at the end, and the error."""

    async def run_attempts():
        move = SimpleNamespace(max_write_pause_ms=5000, strategy=Strategy.STREAM)
        throttle, error = TenantThrottle(model, CopyId("acme", 1)), None
        policy = CatchUp(move, model, model, throttle, None, lambda: may_cut_over)
        await policy.copy_changes()
        for _ in range(attempt_count):
            model.slowdowns = [1.0]
            try:
                await policy.shorten_rounds()
            except CutoverBlockedError as raised:
                error = raised
        return model.get_slowdown(), error

    return VirtualLoop().run_until_complete(run_attempts())


@pytest.mark.parametrize("load", [0, 0.3, 0.7])
def test_tenant_that_writes_slower_than_the_copy_is_not_throttled(load):
    model = TenantModel(load * COPY_RATE)
    assert catch_up(model) == (1, None)
    assert model.slowdowns == [1]
    assert model.last_round_seconds < 0.5


@pytest.mark.parametrize("load", [1, 2, 8])
def test_faster_tenant_keeps_half_of_the_copys_rate(load):
    model = TenantModel(load * COPY_RATE)
    slowdown, error = catch_up(model)
    assert error is None
    assert model.last_round_seconds < 0.5
    assert load < slowdown <= max(model.slowdowns) <= 2 * load


@pytest.mark.parametrize(
    ("idle_seconds", "attempt_count", "expected_count"), [(3, 1, 1), (9, 1, 2), (0, 2, 2)]
)
def test_freeze_directly_follows_a_recent_verifying_round_with_few_rows(
    idle_seconds, attempt_count, expected_count
):
    model = TenantModel(10, fixed_seconds=0.1)
    model.idle_seconds = idle_seconds
    assert catch_up(model, attempt_count=attempt_count) == (1, None)
    assert model.round_count == expected_count


@pytest.mark.parametrize(("fixed_seconds", "is_blocked"), [(0.2, False), (1.5, True)])
def test_tenant_without_a_slot_is_throttled_unless_its_scan_is_long(fixed_seconds, is_blocked):
    model = TenantModel(2 * COPY_RATE, fixed_seconds)
    model.stream.is_started, model.stream.obstacle = False, "a transaction is open"
    slowdown, error = catch_up(model)
    assert (slowdown == 1, isinstance(error, CutoverBlockedError)) == (is_blocked, is_blocked)


def test_move_that_may_not_cut_over_does_not_throttle():
    model = TenantModel(2 * COPY_RATE)
    assert catch_up(model, may_cut_over=False) == (1, None)
    assert model.slowdowns == [1]


def test_rounds_that_are_long_for_another_reason_cause_no_throttling():
    model = TenantModel(100, fixed_seconds=30)
    assert isinstance(catch_up(model)[1], CutoverBlockedError)
    assert model.slowdowns == [1]


def test_tenant_without_a_gateway_blocks_its_cutover():
    assert isinstance(catch_up(TenantModel(COPY_RATE, gateway_count=0))[1], CutoverBlockedError)


def test_throttle_that_does_not_help_ends_and_is_not_repeated_at_once():
    model = TenantModel(COPY_RATE, fixed_seconds=6)
    slowdown, error = catch_up(model, attempt_count=2)
    assert (slowdown, model.slowdowns) == (1, [1])
    assert isinstance(error, CutoverBlockedError)
