"""Safety and progress when the catalog returns from an old disk."""

import asyncio
import contextlib
from functools import partial

import pytest
from msgspec.structs import replace

from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import ForceStart, GetWaitId, ReadAssignment
from tenantshift.protocol.types import EMPTY_LOG_POSITION
from tenantshift.replication import rules
from tests.simulation.disk import Volume
from tests.unit.replication.harness import CATALOG, SafetyViolationError, run_scenario
from tests.unit.replication.test_rules import (
    exercise_members,
    promote_member,
    promote_without_commit,
    run_at_reply,
)


async def force_start(simulation, member, **overrides):
    def call(request):
        return member.process.context.run(simulation.network.call, member.name, request, 5)

    fields = {"server": member.replica.group.server, "wait_id": await call(GetWaitId())}
    return await call(ForceStart(**fields | overrides))


async def commit_without_member(server, member):
    """Return the last configuration that has `member` in `in_sync`."""
    old_configuration = server.configuration
    server.isolate(member)
    assert await server.write_record(server.get_roles()[0], timeout_seconds=5.0)
    return old_configuration


async def promote_removed_member(server):
    primary, removed, remaining = server.get_roles()
    old_configuration = await commit_without_member(server, removed)
    primary.kill()

    server.restart_catalog(old_configuration)
    await promote_member(server, removed)
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining], 5)
    primary.start()


async def lose_disk_after_catalog(server, is_empty):
    primary, removed, remaining = server.get_roles()
    old_volume = remaining.volume.take_snapshot(server.random)
    old_configuration = await commit_without_member(server, removed)
    primary.kill()

    server.restart_catalog(old_configuration)
    remaining.restart(Volume() if is_empty else old_volume)
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining], 600)
    assert primary.name in remaining.get_report().problem

    # The only member with the write shows its log end, and fails again before it is promoted.
    server.disconnect(primary.name, [CATALOG])
    primary.start()
    await server.wait_until(lambda: remaining.get_report().problem is None)
    primary.kill()
    await exercise_members(server, [removed, remaining], 5)
    primary.start()


async def lose_disk_before_catalog(server, is_empty):
    primary, removed, remaining = server.get_roles()
    old_volume = remaining.volume.take_snapshot(server.random)
    old_configuration = await commit_without_member(server, removed)
    primary.process.pause()
    remaining.restart(Volume() if is_empty else old_volume)
    await asyncio.sleep(0.1)

    server.restart_catalog(old_configuration)
    await promote_member(server, removed)
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining], 60)
    assert primary.name in remaining.get_report().problem
    primary.process.resume()


async def restart_empty_member_beside_deposed_primary(server):
    deposed = server.get_roles()[0]
    old_configuration = server.configuration
    deposed.process.pause()
    server.isolate(deposed)
    await server.measure_write_outage()
    successor, emptied = (member for member in server.get_roles() if member is not deposed)
    server.isolate(successor)

    server.restart_catalog(old_configuration)
    emptied.restart(Volume())
    server.connect(deposed.name, [emptied.name, CATALOG])
    deposed.process.resume()
    await exercise_members(server, [deposed])


async def remove_successor_before_its_first_request(server):
    deposed, successor, standby = server.get_roles()
    old_configuration = server.configuration
    server.disconnect(CATALOG, [deposed.name, standby.name])
    await promote_member(server, successor)
    await run_at_reply(server, ReadAssignment, successor.process.pause)

    server.restart_catalog(old_configuration)
    server.connect(CATALOG, [deposed.name])
    await server.write_record(deposed, timeout_seconds=5.0)
    successor.process.resume()
    await exercise_members(server, [successor])


async def commit_entry_that_successor_replaced(server):
    deposed, successor, standby = server.get_roles()
    old_configuration = server.configuration
    server.disconnect(deposed.name, [successor.name, CATALOG])
    write = asyncio.create_task(server.write_record(deposed, timeout_seconds=20.0))
    await asyncio.sleep(1.8)  # The primary is now asking the catalog to remove `successor`.
    deposed.process.pause()
    server.isolate(deposed)
    await promote_member(server, successor)
    await exercise_members(server, [successor], 5)

    server.disconnect(CATALOG, [successor.name, standby.name])
    server.restart_catalog(old_configuration)
    server.connect(CATALOG, [deposed.name])
    deposed.process.resume()
    await write


async def restart_member_after_fence_of_forgotten_promotion(server):
    primary, candidate, standby = server.get_roles()
    old_configuration = server.configuration
    old_volume = standby.volume.take_snapshot(server.random)
    server.isolate(candidate)
    candidate.process.pause()
    await promote_member(server, candidate)
    server.restart_catalog(old_configuration)
    await server.wait_until(lambda: not server.may_be_stale())

    server.connect(candidate.name, [standby.name, CATALOG])
    primary.process.pause()
    server.disconnect(standby.name, [CATALOG])
    candidate.process.resume()
    await run_at_reply(server, ReadAssignment, candidate.process.pause)
    server.connect(standby.name, [CATALOG])
    standby.restart(old_volume)
    primary.process.resume()
    assert await server.write_record(primary, timeout_seconds=0.8)
    candidate.process.resume()
    await exercise_members(server, [candidate])


async def force_start_beside_old_disk(server, is_promoted=False):
    """A declined promotion by a restarted catalog leaves a member in `in_sync` without the log."""
    primary, removed, remaining = server.get_roles()
    old_volume = remaining.volume.take_snapshot(server.random)
    await commit_without_member(server, removed)
    primary.kill()
    if is_promoted:
        server.restart_catalog()
        server.promote(removed.name)

    server.restart_catalog()
    remaining.restart(old_volume)
    removed.restart()
    server.network.blocked_links.clear()
    await asyncio.sleep(5)
    for member in (removed, remaining):
        with contextlib.suppress(RefusedError):
            await force_start(server, member)
    await exercise_members(server, [removed, remaining])
    assert "force-start" not in remaining.get_report().problem
    primary.start()


MUTATIONS = {
    "can_skip_absent_members": lambda *_: True,
    "may_be_stale": lambda *_: False,
    "is_witness": lambda candidate_end, log: candidate_end >= log.end,
    "needs_every_peer": lambda _: False,
    "has_quorum": lambda *_: True,
    "counts_towards_commit": lambda *_: True,
    "is_promotion_current": lambda *_: True,
}


@pytest.mark.parametrize(
    ("rule", "schedule"),
    [
        ("may_be_stale", promote_removed_member),
        ("has_quorum", promote_removed_member),
        ("can_skip_absent_members", force_start_beside_old_disk),
        ("can_skip_absent_members", partial(force_start_beside_old_disk, is_promoted=True)),
        ("is_witness", partial(lose_disk_after_catalog, is_empty=True)),
        ("is_witness", partial(lose_disk_after_catalog, is_empty=False)),
        ("is_witness", partial(lose_disk_before_catalog, is_empty=True)),
        ("is_witness", partial(lose_disk_before_catalog, is_empty=False)),
        ("needs_every_peer", restart_empty_member_beside_deposed_primary),
        ("has_quorum", remove_successor_before_its_first_request),
        ("counts_towards_commit", commit_entry_that_successor_replaced),
        ("is_promotion_current", restart_member_after_fence_of_forgotten_promotion),
    ],
)
def test_schedule_fails_only_without_the_rule(rule, schedule, monkeypatch):
    async def run_with_rule(server):
        await schedule(server)
        server.network.blocked_links.clear()
        await server.wait_until_healthy()

    async def run_without_rule(server):
        monkeypatch.setattr(rules, rule, MUTATIONS[rule])
        await schedule(server)

    run_scenario(run_with_rule)
    with pytest.raises(SafetyViolationError):
        run_scenario(run_without_rule)


def test_primary_replaces_a_different_configuration_of_the_same_version():
    async def scenario(server):
        expected = replace(server.configuration, version=server.configuration.version + 1)
        server.configuration = replace(server.configuration, in_sync=server.names[:2])
        await server.wait_until(lambda: server.configuration == expected)

    run_scenario(scenario)


def test_primary_steps_down_if_its_promotion_is_repeated_with_a_removed_member():
    async def scenario(server):
        primary, removed, _ = server.get_roles()
        repeated = replace(server.configuration, version=100)
        server.isolate(removed)
        assert await server.write_record(primary, timeout_seconds=5.0)
        server.restart_catalog(repeated)
        await server.wait_until(lambda: not server.may_be_stale())
        assert server.configuration.generation > repeated.generation
        assert removed.name not in server.configuration.in_sync

    run_scenario(scenario)


def test_removal_by_a_lost_catalog_boot_does_not_shorten_a_commit():
    async def scenario(server):
        primary, standby, isolated = server.get_roles()
        server.disconnect(primary.name, [isolated.name, CATALOG])
        lost = replace(server.configuration, version=100, in_sync=(primary.name, standby.name))
        primary.process.context.run(primary.replica.group.observe_configuration, lost)
        assert not await server.write_record(primary, timeout_seconds=1.0)

    run_scenario(scenario)


def test_generation_is_not_reused_after_the_catalog_and_its_primary_lose_it():
    async def scenario(server):
        primary, *standbys = server.get_roles()
        old_configuration = server.configuration
        old_volume = primary.volume.take_snapshot(server.random)
        await promote_without_commit(server, primary)
        lost_generation = server.configuration.generation

        server.restart_catalog(old_configuration)
        primary.restart(old_volume)
        for member in standbys:
            member.restart()
        server.network.blocked_links.clear()
        await server.wait_until_healthy()
        assert server.configuration.generation > lost_generation

    run_scenario(scenario)


def test_candidate_does_not_wait_for_a_hung_disk_if_another_member_can_lead():
    async def scenario(server):
        _, removed, hung = server.get_roles()
        old_configuration = await commit_without_member(server, removed)
        hung.sync_seconds = 600
        server.restart_catalog(old_configuration)
        await promote_member(server, removed)
        server.network.blocked_links.clear()
        assert await server.measure_write_outage() < 10.0

    run_scenario(scenario)


def test_uncommitted_entry_of_one_member_does_not_block_a_promotion():
    async def scenario(server):
        primary, candidate, _ = server.get_roles()
        server.disconnect(primary.name, server.names)
        await server.write_record(primary)
        primary.cut_power()
        primary.start()
        await asyncio.sleep(0.05)
        server.network.blocked_links.clear()
        server.restart_catalog()
        server.promote(candidate.name)
        candidate.process.context.run(candidate.replica.observe_assignment, server.build_reply())
        await server.wait_until(lambda: candidate.get_report().is_serving, timeout_seconds=0.3)

    run_scenario(scenario)


def test_member_outside_in_sync_is_promoted_if_a_lost_catalog_requires_its_log():
    async def scenario(server):
        primary, first, second = server.get_roles()
        server.isolate(primary)
        assert not await server.write_record(primary)
        server.promote(first.name)
        server.configuration = replace(server.configuration, in_sync=(first.name, second.name))
        server.restart_catalog()
        for member in server.members:
            member.restart()
        server.network.blocked_links.clear()
        await server.wait_until_healthy()
        assert server.configuration.primary == primary.name

    run_scenario(scenario)


def test_forced_start_resumes_two_members_after_a_power_loss():
    async def scenario(server):
        primary, *standbys = server.get_roles()
        assert await server.write_record(primary)
        primary.kill()
        server.restart_catalog()
        for member in standbys:
            member.restart()
        await asyncio.sleep(5)
        for member in standbys:
            assert not await force_start(server, member, server="other")
            assert not await force_start(server, member, wait_id=(0, 0))
            assert await force_start(server, member)
        assert await server.measure_write_outage() < 5

    run_scenario(scenario)


def test_log_that_no_member_has_any_longer_is_not_required():
    async def scenario(server):
        primary, standby = server.get_roles()
        standby.kill()
        assert not await server.write_record(primary)
        server.restart_catalog()
        server.disconnect(primary.name, [CATALOG])
        primary.restart()
        standby.start()
        await asyncio.sleep(2)
        primary.restart(Volume())
        server.network.blocked_links.clear()
        await server.wait_until_healthy()
        assert server.configuration.primary == standby.name

    run_scenario(scenario, member_count=2)


def test_restarted_members_elect_a_primary_after_a_promotion_of_a_lost_boot():
    async def scenario(server):
        candidate = server.get_roles()[1]
        lost = rules.apply_promotion(
            server.configuration, server.names, candidate.name, EMPTY_LOG_POSITION, "lost"
        )
        for member in server.members:
            member.assignment = replace(member.assignment, configuration=lost)
            member.restart()
        assert await server.measure_write_outage() < 5.0

    run_scenario(scenario)
