"""Each condition that needs an operator is among the region's problems, until it ends."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.orchestrator.core.heartbeats import ReceivedHeartbeat
from tenantshift.protocol import admin
from tenantshift.protocol.errors import MoveWaitingError, UnavailableError
from tenantshift.protocol.server_problems import iterate_server_problems
from tests.simulation.operations.region import simulate_region
from tests.simulation.operations.test_failed_moves import DRAIN, fail_copies


async def get_problems(region):
    view = await region.call_admin(lambda api: api.region_admin.get_region())
    assert all(problem.next_step for problem in view.problems)
    return {problem.kind: problem for problem in view.problems}


@simulate_region([1, 0])
async def test_waiting_move_names_its_condition_and_never_times_out(region):
    with fail_copies(lambda move: True, error_type=MoveWaitingError):
        operation_id = await region.submit_operation(DRAIN)
        await asyncio.sleep(5)
        assert "injected failure" in (await get_problems(region))["move_stalled"].message
        await asyncio.sleep(300)
        (move,) = await region.list_moves()
        assert "injected failure" in move.waiting_for
        view = await region.get_operation(operation_id)
        assert "injected failure" in view.blocked_reason
        assert (await get_problems(region)).keys() == {"move_stalled"}
    await region.wait_for_state(operation_id, "succeeded")
    await asyncio.sleep(2)
    assert await get_problems(region) == {}


@simulate_region([1, 0])
async def test_repeated_rollbacks_and_their_blocked_operation_are_problems(region):
    with fail_copies(lambda move: True, "tenant"):
        operation_id = await region.submit_operation(DRAIN)
        await asyncio.sleep(15)
        problems = await get_problems(region)
    assert problems.keys() == {"operation_blocked", "repeated_rollbacks"}
    assert all("tenant t0-0" in problem.message for problem in problems.values())
    await region.wait_for_state(operation_id, "succeeded")
    assert await get_problems(region) == {}


@simulate_region([1, 0])
async def test_failed_hook_stays_a_problem_after_its_rebuild_is_cancelled(region):
    region.failing_hooks.add("convert")
    spec = admin.RebuildSpec(servers=["db-0"], hook="convert")
    view = await region.run_operation(spec, "paused")
    assert f"resume {view.id}" in (await get_problems(region))["conversion_failed"].next_step
    await region.control_operation(view.id, "cancel")
    await asyncio.sleep(5)
    assert "rebuild db-0" in (await get_problems(region))["conversion_failed"].next_step
    region.failing_hooks.clear()
    await region.run_operation(spec)
    assert await get_problems(region) == {}


@simulate_region([1, 1, 0])
async def test_hook_that_runs_much_longer_than_the_earlier_ones_is_a_problem(region):
    region.hook_durations = [30, 200]
    spec = admin.RebuildSpec(servers=["db-0", "db-1"], hook="convert")
    operation_id = await region.submit_operation(spec)
    await asyncio.sleep(110)
    assert len(region.hook_calls) == 2
    assert await get_problems(region) == {}
    await asyncio.sleep(40)
    assert (await get_problems(region))["hook_slow"].server == region.hook_calls[1][1]
    await asyncio.sleep(100)
    await region.wait_for_state(operation_id, "succeeded")
    assert await get_problems(region) == {}


@simulate_region([1, 0])
async def test_converting_server_is_a_problem_only_while_a_member_does_not_run(region):
    region.hook_durations = [40]
    await region.submit_operation(admin.RebuildSpec(servers=["db-0"], hook="convert"))
    await asyncio.sleep(10)
    assert len(region.hook_calls) == 1
    with mock.patch.object(ReceivedHeartbeat, "is_ready", return_value=False):
        view = await region.call_admin(lambda api: api.region_admin.get_region())
    assert {problem.server for problem in view.problems} == {"db-1"}
    region.members[0].kill()
    await asyncio.sleep(10)
    assert (await get_problems(region))["server_unavailable"].server == "db-0"
    region.members[0].start()
    await asyncio.sleep(100)


@simulate_region([1, 0])
async def test_first_hook_is_a_problem_after_ten_minutes(region):
    region.hook_durations = [700]
    await region.submit_operation(admin.RebuildSpec(servers=["db-0"], health_hook="health"))
    await asyncio.sleep(590)
    assert await get_problems(region) == {}
    await asyncio.sleep(60)
    assert "health hook of db-0" in (await get_problems(region))["hook_slow"].message
    await asyncio.sleep(100)


@simulate_region([1, 0])
async def test_failed_health_hook_is_a_problem(region):
    region.failing_hooks.add("health")
    await region.run_operation(admin.RebuildSpec(servers=["db-0"], health_hook="health"), "paused")
    assert (await get_problems(region)).keys() == {"health_hook_failed"}


@simulate_region([1, 0], file_count=200)
async def test_nearly_full_budget_and_dead_server_are_problems(region):
    file_count = (await region.get_server_fields("file_count"))[0]
    await region.update_server("db-0", file_budget=file_count + 5)
    assert (await get_problems(region)).keys() == {"file_budget_nearly_full"}
    view = await region.call_admin(lambda api: api.servers.get_server("db-0"))
    (exceeded,) = iterate_server_problems(replace(view, file_count=view.file_budget + 1))
    assert (exceeded.kind, exceeded.is_critical) == ("file_budget_exceeded", True)
    region.members[0].kill()
    await asyncio.sleep(5)
    assert (await get_problems(region))["server_unavailable"].is_critical
    region.members[0].start()
    await asyncio.sleep(10)


@simulate_region([1, 0])
async def test_retry_loop_with_a_little_progress_is_reported_and_rolled_back(region):
    async def copy_and_fail(driver, move, report_progress):
        report_progress(100)
        raise UnavailableError("injected failure")

    with mock.patch.object(StandinDriver, "copy_until_caught_up", copy_and_fail):
        operation_id = await region.submit_operation(DRAIN)
        await asyncio.sleep(15)
        problem = (await get_problems(region))["move_stalled"]
        assert "injected failure" in problem.message
        assert problem.next_step.startswith("remove that cause")
        await asyncio.sleep(60)
        assert (await region.list_moves())[0].phase == "rolled_back"
    await region.wait_for_state(operation_id, "succeeded")
