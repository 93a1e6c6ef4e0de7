"""Safety and progress while the control plane is unreachable."""

import asyncio

import pytest

from tenantshift.replication import rules
from tenantshift.replication.messages import FenceMember
from tests.unit.replication.harness import CATALOG, SafetyViolationError, run_scenario
from tests.unit.replication.test_failover import FAULTS, write_records
from tests.unit.replication.test_rules import exercise_members, run_at_reply

DETECTION_SECONDS = 3.5  # A heartbeat's interval and timeout, and the revocation.


async def isolate_catalog(server):
    server.disconnect(CATALOG, server.names)
    await asyncio.sleep(DETECTION_SECONDS)


def repair_members(server):
    server.network.blocked_links.clear()
    for member in server.members:
        member.sync_seconds = 0.001
        member.process.resume()
        if not member.process.is_alive:
            member.start()


@pytest.mark.parametrize("role_index", range(3))
@pytest.mark.parametrize("fault", [*FAULTS, "hung_disk"])
def test_writes_resume_without_the_control_plane(fault, role_index):
    async def scenario(server):
        await isolate_catalog(server)
        await write_records(server, 5)
        member = server.get_roles()[role_index]
        if fault == "hung_disk":
            member.sync_seconds = 30
        else:
            FAULTS[fault](server, member)
        outage_seconds = await server.measure_write_outage()
        await asyncio.sleep(30)
        repair_members(server)
        await server.wait_until_healthy()
        return outage_seconds

    assert max(run_scenario(scenario, seed) for seed in range(5)) < 5.0


@pytest.mark.parametrize("member_count", [2, 3, 5])
@pytest.mark.parametrize("role_index", range(2))
@pytest.mark.parametrize("fault", ["restart", "empty_disk"])
def test_member_restarts_as_the_control_plane_fails(fault, role_index, member_count):
    async def scenario(server):
        await write_records(server, 5)
        server.disconnect(CATALOG, server.names)
        FAULTS[fault](server, server.get_roles()[role_index])
        return await server.measure_write_outage()

    assert max(run_scenario(scenario, seed, member_count) for seed in range(5)) < 5.0


@pytest.mark.parametrize("role_index", range(3))
def test_member_fails_soon_after_the_control_plane(role_index):
    async def scenario(server):
        await asyncio.sleep(server.random.random())
        server.disconnect(CATALOG, server.names)
        await asyncio.sleep(1.6)
        server.get_roles()[role_index].cut_power()
        return await server.measure_write_outage()

    assert max(run_scenario(scenario, seed) for seed in range(5)) < 5.0


@pytest.mark.parametrize("role_index", range(3))
def test_always_autonomous_server_survives_the_host_of_its_control_plane(role_index):
    async def scenario(server):
        outage_seconds = []
        for _ in range(2):
            await write_records(server, 5)
            server.disconnect(CATALOG, server.names)
            server.get_roles()[role_index].cut_power()
            outage_seconds.append(await server.measure_write_outage())
            repair_members(server)
            await server.wait_until_healthy()
        return max(outage_seconds)

    assert max(run_scenario(scenario, seed, is_always_autonomous=True) for seed in range(5)) < 5.0


def test_always_autonomous_server_restarts_a_member_while_another_is_down():
    async def scenario(server):
        primary, standby, _ = server.get_roles()
        standby.kill()
        await asyncio.sleep(2)
        primary.restart()
        assert await server.measure_write_outage() < 2.0

    run_scenario(scenario, is_always_autonomous=True)


def test_rolling_restart_needs_no_control_plane():
    async def scenario(server):
        await isolate_catalog(server)
        for member in server.members * 2:
            member.kill()
            assert await server.measure_write_outage() < 5.0
            member.start()
            await asyncio.sleep(8)

    run_scenario(scenario)


def test_outage_changes_no_role_and_the_catalog_is_trusted_again_afterwards():
    async def scenario(server):
        generation = server.configuration.generation
        server.disconnect(CATALOG, server.names)
        for _ in range(200):
            assert await server.write_record(server.get_roles()[0])
            await asyncio.sleep(0.05)
        server.network.blocked_links.clear()
        await asyncio.sleep(DETECTION_SECONDS)
        assert server.configuration.generation == generation
        primary, restarted, _ = server.get_roles()
        primary.kill()
        restarted.restart()
        assert await server.measure_write_outage() < 2.0

    run_scenario(scenario)


def test_members_that_have_all_restarted_wait_for_the_catalog():
    async def scenario(server):
        await isolate_catalog(server)
        addresses = {name: name for name in server.names}
        for member in server.members:
            member.restart()
        await asyncio.sleep(0.5)
        for member in server.members:
            member.replica.group.addresses.update(addresses)
        await asyncio.sleep(30)
        assert not any(member.get_report().is_serving for member in server.members)
        server.network.blocked_links.clear()
        await server.wait_until_healthy()

    run_scenario(scenario)


async def promote_removed_member(server):
    """The catalog and `removed` never learn of the removal, and the only witness forgets it."""
    primary, removed, remaining = server.get_roles()
    old_volume = remaining.volume.take_snapshot(server.random)
    await isolate_catalog(server)
    server.isolate(removed)
    await server.write_record(primary, timeout_seconds=5.0)
    primary.kill()
    remaining.restart(old_volume)
    removed.restart()
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining])


async def remove_member_that_cannot_store_the_revocation(server):
    primary, removed, remaining = server.get_roles()
    old_volume = remaining.volume.take_snapshot(server.random)
    removed.sync_seconds = 600
    await isolate_catalog(server)
    removed.kill()
    await server.write_record(primary, timeout_seconds=5.0)
    primary.kill()
    removed.sync_seconds = 0.001
    removed.start()
    remaining.restart(old_volume)
    server.network.blocked_links.clear()
    await exercise_members(server, [removed, remaining])


async def restart_member_beside_deposed_primary(server, is_autonomous=True):
    deposed, *standbys = server.get_roles()
    old_volumes = {member: member.volume.take_snapshot(server.random) for member in standbys}
    if is_autonomous:
        await isolate_catalog(server)
    server.disconnect(CATALOG, server.names)
    deposed.process.pause()
    server.isolate(deposed)
    await exercise_members(server, standbys)
    successor, restarted = (member for member in server.get_roles() if member is not deposed)
    server.isolate(successor)
    restarted.restart(old_volumes[restarted])
    server.connect(restarted.name, [CATALOG])
    await asyncio.sleep(0.1)
    server.connect(deposed.name, [restarted.name, CATALOG])
    deposed.process.resume()
    await exercise_members(server, [deposed])


async def elect_without_revocation(server):
    await restart_member_beside_deposed_primary(server, is_autonomous=False)


async def lose_fence_during_self_promotion(server):
    primary, candidate, standby = server.get_roles()
    old_volume = standby.volume.take_snapshot(server.random)
    server.disconnect(candidate.name, [primary.name])
    await server.wait_until(lambda: candidate.name not in server.configuration.in_sync)
    server.disconnect(candidate.name, [CATALOG])
    server.disconnect(standby.name, [CATALOG])
    election = candidate.replica._election
    election.suspects = [primary.name]

    server.disconnect(primary.name, [standby.name])
    candidate.process.context.run(election._promote_itself)
    await run_at_reply(server, FenceMember, candidate.process.pause)
    standby.cut_power()  # Unlike a reset, this leaves its reply in the candidate's socket.
    standby.volume = old_volume
    standby.start()
    server.connect(standby.name, [primary.name, CATALOG])
    assert await server.write_record(primary, timeout_seconds=0.7)
    server.connect(candidate.name, [primary.name])
    candidate.process.resume()
    await exercise_members(server, [candidate])


MUTATIONS = {
    "is_revocation_complete": lambda *_: True,
    "apply_revocation": lambda configuration, _: configuration,
    "can_grant_autonomy": lambda *_: True,
    "is_restart_generation_valid": lambda *_: True,
    "can_lead_without_catalog": lambda *_: True,
}


@pytest.mark.parametrize(
    ("removed_rules", "schedule"),
    [
        (["apply_revocation", "is_restart_generation_valid"], promote_removed_member),
        (["can_grant_autonomy"], remove_member_that_cannot_store_the_revocation),
        (["is_restart_generation_valid"], restart_member_beside_deposed_primary),
        (["can_lead_without_catalog"], elect_without_revocation),
        (["is_revocation_complete"], lose_fence_during_self_promotion),
    ],
)
def test_schedule_fails_only_without_the_rules(removed_rules, schedule, monkeypatch):
    async def run_with_rule(server):
        await schedule(server)
        repair_members(server)
        await server.wait_until_healthy()

    async def run_without_rule(server):
        for rule in removed_rules:
            monkeypatch.setattr(rules, rule, MUTATIONS[rule])
        await schedule(server)

    run_scenario(run_with_rule)
    with pytest.raises(SafetyViolationError):
        run_scenario(run_without_rule)
