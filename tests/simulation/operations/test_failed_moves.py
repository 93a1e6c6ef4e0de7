"""One policy handles every rollback, according to its cause."""

import asyncio
import contextlib
from collections import Counter
from unittest import mock

from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.protocol import errors
from tenantshift.protocol.admin import DrainSpec, FillSpec, MoveSpec, RebuildSpec
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.types import Strategy
from tests.simulation.operations.region import simulate_region

DRAIN = DrainSpec(servers=["db-0"])


@contextlib.contextmanager
def fail_copies(is_failing, cause=None, error_type=RefusedError):
    """Makes the source's driver raise for each move for which `is_failing(move)` holds."""
    original = StandinDriver.copy_until_caught_up

    async def copy_or_fail(driver, move, report_progress):
        if is_failing(move):
            error = error_type("injected failure")
            error.cause = cause and errors.FailureCause(cause)
            raise error
        await original(driver, move, report_progress)

    with mock.patch.object(StandinDriver, "copy_until_caught_up", copy_or_fail):
        yield


async def count_rollbacks(region, field):
    moves = await region.list_moves()
    return Counter(getattr(move, field) for move in moves if move.phase == "rolled_back")


@simulate_region([100, 0, 0])
async def test_all_tenants_avoid_a_target_whose_copies_time_out(region):
    with fail_copies(lambda move: move.target.name == "db-1", error_type=UnavailableError):
        operation_id = await region.submit_operation(DRAIN)
        await asyncio.sleep(150)
        view = await region.get_operation(operation_id)
    assert (view.state, view.succeeded_move_count) == ("succeeded", 100)
    assert view.rolled_back_move_count <= 16


@simulate_region([100, 0, 0])
async def test_one_wave_of_rollbacks_identifies_a_failing_target(region):
    with fail_copies(lambda move: move.target.name == "db-1", "target"):
        view = await region.run_operation(DRAIN)
    assert 0 < view.rolled_back_move_count <= 8
    assert set(await count_rollbacks(region, "failure_cause")) == {"target"}


@simulate_region([3, 0])
async def test_strategy_failure_switches_the_strategy_at_once(region):
    with fail_copies(lambda move: move.strategy is Strategy.DUMP, "strategy"):
        await region.run_operation(DRAIN)
    assert await count_rollbacks(region, "strategy") == {"dump": 3}


@simulate_region([1, 0])
async def test_second_failure_of_unknown_cause_tries_stream(region):
    with fail_copies(lambda move: move.strategy is Strategy.DUMP):
        await region.run_operation(DRAIN)
    assert await count_rollbacks(region, "strategy") == {"dump": 2}


@simulate_region([1, 0, 0, 0])
async def test_tenant_tries_each_target_once(region):
    with fail_copies(lambda move: move.target.name != "db-3"):
        await region.run_operation(DRAIN)
    assert await count_rollbacks(region, "target") == {"db-1": 1, "db-2": 1}


@simulate_region([10] * 4)
async def test_unmovable_tenant_blocks_only_its_own_server(region):
    spec = RebuildSpec(servers=["db-0", "db-1", "db-2"], max_unavailable=2)
    with fail_copies(lambda move: move.tenant == "t0-3", "tenant"):
        operation_id = await region.submit_operation(spec)
        await asyncio.sleep(300)
        view = await region.wait_for_state(operation_id, "blocked")
    assert "tenant t0-3" in view.blocked_reason
    assert "injected failure" in view.blocked_reason
    assert view.rolled_back_move_count <= 15
    assert await region.get_server_fields("incarnation") == [1, 2, 2, 1]
    assert (await region.get_server_fields("tenant_count"))[0] == 1
    await asyncio.sleep(60)
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([200, 0, 0])
async def test_failing_source_is_retried_at_a_bounded_rate(region):
    with fail_copies(lambda move: True, "source"):
        operation_id = await region.submit_operation(DRAIN)
        await asyncio.sleep(200)
        view = await region.wait_for_state(operation_id, "blocked")
    assert "from server db-0" in view.blocked_reason
    assert view.rolled_back_move_count <= 10 * 16
    await region.run_operation(MoveSpec(tenant="t0-0", target="db-1"))
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([12, 0], file_count=50)
async def test_fill_replaces_unmovable_tenants_with_others(region):
    with fail_copies(lambda move: int(move.tenant[3:]) % 3 == 0, "tenant"):
        await region.run_operation(FillSpec(servers=["db-1"]))
    assert await region.get_server_fields("tenant_count") == [6, 6]


@simulate_region([4, 0], file_count=50)
async def test_fill_whose_moves_all_fail_is_blocked_until_they_succeed(region):
    with fail_copies(lambda move: True, "tenant"):
        operation_id = await region.submit_operation(FillSpec(servers=["db-1"]))
        await asyncio.sleep(200)
        view = await region.wait_for_state(operation_id, "blocked")
    assert "injected failure" in view.blocked_reason
    await asyncio.sleep(60)
    await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [2, 2]
