"""Moves are admitted by the version, disk space, slots and connections that servers report."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.member import Member
from tenantshift.protocol import admin
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ServerResources, StandbyCount
from tenantshift.protocol.types import DriverName
from tests.simulation.operations.region import simulate_region
from tests.simulation.operations.test_failed_moves import DRAIN

ENABLED = {"rebalancer_enabled": True}


@contextlib.asynccontextmanager
async def report_fields(field, values_by_server):
    """Replaces `field` in the heartbeats of the given servers."""
    original = Member.build_report

    def build_report(member):
        report, server = original(member), member._settings.server
        if server not in values_by_server:
            return report
        return replace(report, **{field: values_by_server[server]})

    with mock.patch.object(Member, "build_report", build_report):
        await asyncio.sleep(2)
        yield


def report_standbys(*live_counts):
    """Each server should have 2 standbys, and has its quorum."""
    resources = [ServerResources(standbys=StandbyCount(count, 2, True)) for count in live_counts]
    return report_fields("resources", {f"db-{i}": value for i, value in enumerate(resources)})


def report_versions(*versions):
    resources = [ServerResources(major_version=version) for version in versions]
    return report_fields("resources", {f"db-{i}": value for i, value in enumerate(resources)})


def count_concurrent_moves(moves, end_event):
    spans = [
        (move.started_at, next(e.time for e in move.timeline if e.event == end_event))
        for move in moves
    ]
    return max(sum(start <= time < end for start, end in spans) for time, _ in spans)


@simulate_region([6, 0, 6])
async def test_drain_uses_only_the_same_or_a_newer_version(region):
    async with report_versions(17, 15, 18):
        plan = await region.call_admin(lambda api: api.operations.preview_operation(DRAIN))
        assert {move.target for move in plan.moves} == {"db-2"}
        await region.run_operation(DRAIN)
    assert await region.get_server_fields("tenant_count") == [0, 0, 12]


@simulate_region([4, 0], file_count=50)
async def test_downgrade_takes_a_flag(region):
    async with report_versions(17, 15):
        for spec in (admin.RebuildSpec(servers=["db-0"]), DRAIN):
            view = await region.run_operation(spec, "blocked")
            assert "--allow-downgrade" in view.blocked_reason
            await region.control_operation(view.id, "cancel")
        assert await region.list_moves() == []
        await region.run_operation(admin.RebuildSpec(servers=["db-0"], allow_downgrade=True))
    assert await region.get_server_fields("tenant_count") == [2, 2]


@simulate_region([30, 0, 0], file_count=50, orchestrator_settings=ENABLED)
async def test_rebalancing_never_downgrades(region):
    async with report_versions(17, 15, 17):
        await asyncio.sleep(200)
        await region.run_operation(admin.RebalanceSpec())
        counts = await region.get_server_fields("tenant_count")
    assert counts[1] == 0
    assert counts[2] >= 10


@simulate_region([0, 0, 0])
async def test_tenants_go_only_where_the_disk_has_space(region):
    specs = [
        admin.TenantSpec(name=f"t{index}", server="db-0", file_count=2, size_bytes=50_000)
        for index in range(6)
    ]
    await region.call_admin(lambda api: api.tenants.create_tenants(specs))
    resources = dict.fromkeys(["db-1", "db-2"], ServerResources(free_bytes=40_000))
    async with report_fields("resources", resources):
        with pytest.raises(RefusedError, match="does not fit on the disk of server db-1"):
            await region.submit_operation(admin.MoveSpec(tenant="t0", target="db-1"))
        view = await region.run_operation(DRAIN, "blocked")
        assert "disk space" in view.blocked_reason
        del resources["db-2"]
        view = await region.wait_for_state(view.id, "succeeded")
    assert view.rolled_back_move_count == 0
    assert await region.get_server_fields("tenant_count") == [0, 0, 6]


@simulate_region([30, 0, 0])
async def test_moves_stay_within_the_free_connections(region):
    async with report_fields("resources", {"db-0": ServerResources(max_moves=3)}):
        await region.run_operation(DRAIN)
    assert count_concurrent_moves(await region.list_moves(), "published") == 3


@simulate_region([30, 0, 0])
async def test_streams_stay_within_the_free_replication_slots(region):
    async with report_fields("resources", {"db-0": ServerResources(max_streams=2)}):
        with mock.patch("tenantshift.catalog.admission.MAX_DUMP_SIZE_BYTES", -1):
            await region.run_operation(DRAIN)
    moves = await region.list_moves()
    assert {move.strategy for move in moves} == {"stream"}
    assert count_concurrent_moves(moves, "handed_off") == 2


@simulate_region([3, 0])
async def test_source_without_replication_slots_uses_dump(region):
    async with report_fields("resources", {"db-0": ServerResources(max_streams=0)}):
        with mock.patch("tenantshift.catalog.admission.MAX_DUMP_SIZE_BYTES", -1):
            await region.run_operation(DRAIN)
    assert {move.strategy for move in await region.list_moves()} == {"dump"}


@simulate_region([6, 0, 0])
async def test_move_waits_for_a_blocked_target_or_takes_another(region):
    problem = Problem(
        kind="standby_absent", message="a standby is absent", next_step="", blocks_imports=True
    )
    problems = dict.fromkeys(["db-1", "db-2"], (problem,))
    async with report_fields("problems", problems):
        view = await region.run_operation(DRAIN, "blocked")
        assert view.blocked_reason == problem.message
        del problems["db-2"]
        await region.wait_for_state(view.id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [0, 0, 6]


async def measure_peak_moves(region, spec, core_count):
    """Return the most moves that ran at once. All simulated members have the same host."""
    resources = dict.fromkeys(
        (s.name for s in region.servers), ServerResources(core_count=core_count)
    )
    async with report_fields("resources", resources):
        await region.run_operation(spec)
    changes = []
    for move in await region.list_moves():
        view = await region.call_admin(lambda api, move=move: api.moves.get_move(move.id))
        for previous, entry in itertools.pairwise(view.timeline):
            if previous.event == "copying":
                changes += [(previous.time, 1), (entry.time, -1)]
    return max(itertools.accumulate(change for _, change in sorted(changes)))


DRAIN_OF_FOUR = admin.DrainSpec(servers=["db-0", "db-1", "db-2", "db-3"])


@simulate_region([15] * 4 + [1] * 4)
async def test_servers_on_one_host_share_four_moves_for_each_core(region):
    assert await measure_peak_moves(region, DRAIN_OF_FOUR, core_count=5) == 20


@simulate_region([8] * 4 + [0] * 4, orchestrator_settings={"max_moves_per_host": 3})
async def test_configured_host_limit_holds_for_staged_copies_and_their_cutovers(region):
    traits = replace(DRIVERS[DriverName.STANDIN], can_stage=True)
    with mock.patch.dict(DRIVERS, {DriverName.STANDIN: traits}):
        assert 3 <= await measure_peak_moves(region, DRAIN_OF_FOUR, core_count=64) <= 2 * 3
