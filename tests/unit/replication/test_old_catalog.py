"""A catalog that returns from an old disk promotes a member that had left `in_sync`."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tenantshift.protocol.membership import ForceStart
from tenantshift.replication import rules
from tests.simulation.disk import Volume
from tests.unit.replication.harness import CATALOG, SafetyViolationError, run_scenario
from tests.unit.replication.test_rules import exercise_members


async def promote_removed_member(server):
    primary, removed, remaining = server.get_roles()
    old_configuration = server.configuration
    server.isolate(removed)
    await server.write_record(primary, timeout_seconds=5.0)
    primary.kill()

    server.configuration = old_configuration
    server.promote(removed.name)
    server.configuration = replace(server.configuration, may_be_stale=True)
    removed.process.context.run(removed.replica.observe_assignment, server.build_reply())
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining], 5)
    primary.start()
    await server.wait_until_healthy()


@pytest.mark.parametrize("has_witnesses", [True, False])
def test_removed_member_declines_its_promotion(has_witnesses, monkeypatch):
    if not has_witnesses:
        monkeypatch.setattr(rules, "count_witnesses", lambda *_: 0)
    with contextlib.nullcontext() if has_witnesses else pytest.raises(SafetyViolationError):
        run_scenario(promote_removed_member)


@pytest.mark.parametrize("has_rule", [True, False])
@pytest.mark.parametrize("is_empty", [True, False])
def test_member_that_lost_its_disk_with_the_catalog_waits_for_all(is_empty, has_rule, monkeypatch):
    async def scenario(server):
        primary, removed, remaining = server.get_roles()
        old_configuration = server.configuration
        old_volume = remaining.volume.take_snapshot(server.random)
        server.isolate(removed)
        assert await server.write_record(primary, timeout_seconds=5.0)
        primary.kill()

        server.configuration, server.may_be_stale = old_configuration, True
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
        server.network.blocked_links.clear()
        primary.start()
        await server.wait_until_healthy()

    if not has_rule:
        monkeypatch.setattr(rules, "needs_every_peer", lambda *_: False)
    with contextlib.nullcontext() if has_rule else pytest.raises(SafetyViolationError):
        run_scenario(scenario)


def test_uncommitted_entry_of_one_member_does_not_block_a_promotion():
    async def scenario(server):
        primary, candidate, _ = server.get_roles()
        server.disconnect(primary.name, server.names)
        await server.write_record(primary)
        primary.restart()
        await asyncio.sleep(0.05)
        server.network.blocked_links.clear()
        server.promote(candidate.name)
        server.configuration = replace(server.configuration, may_be_stale=True)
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
        server.may_be_stale = True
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
        server.may_be_stale = True
        for member in standbys:
            member.restart()
        await asyncio.sleep(5)
        for member in standbys:
            request = ForceStart(member.replica.group.server)
            assert not await member.process.context.run(
                server.network.call, member.name, ForceStart("other"), 1
            )
            assert await member.process.context.run(server.network.call, member.name, request, 1)
        assert await server.measure_write_outage() < 5

    run_scenario(scenario)


def test_log_that_no_member_has_any_longer_is_not_required():
    async def scenario(server):
        primary, standby = server.get_roles()
        standby.kill()
        assert not await server.write_record(primary)
        server.may_be_stale = True
        server.disconnect(primary.name, [CATALOG])
        primary.restart()
        standby.start()
        await asyncio.sleep(2)
        primary.restart(Volume())
        server.network.blocked_links.clear()
        await server.wait_until_healthy()
        assert server.configuration.primary == standby.name

    run_scenario(scenario, member_count=2)
