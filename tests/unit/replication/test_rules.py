"""Each safety rule is necessary: a schedule passes with it, and fails without it."""

import asyncio

import pytest

from tenantshift.protocol.membership import ProposeInSync, ReadAssignment
from tenantshift.replication import rules
from tenantshift.replication.messages import FenceMember
from tenantshift.replication.rules import apply_in_sync_proposal
from tests.simulation.disk import Volume
from tests.unit.replication.harness import CATALOG, SafetyViolationError, run_scenario

MUTATIONS = {
    "expose_uncommitted_tail": (
        "get_commit_index",
        lambda indexes, generation_record_index: max(min(indexes), generation_record_index),
    ),
    "read_without_confirmation": ("get_confirmed_read_count", lambda count, _: count),
    "add_without_waiting": ("get_required_members", lambda in_sync, *_: set(in_sync)),
    "shrink_before_catalog": (
        "get_required_members",
        lambda in_sync, proposals, joining: {*(proposals[-1] if proposals else in_sync), *joining},
    ),
    "proposal_without_version": (
        "apply_in_sync_proposal",
        lambda current, _, *proposal: apply_in_sync_proposal(current, current, *proposal),
    ),
    "promote_without_comparison": ("needs_log_comparison", lambda *_: False),
    "compare_without_fencing": ("get_fenced_generation", lambda own_generation, _: own_generation),
    "longest_log_wins": ("is_log_current", lambda own, peer: own.index >= peer.index),
    "generation_from_disk": ("get_restart_generation", lambda _, disk_generation: disk_generation),
}


async def promote_member(server, member):
    if member.name in server.configuration.in_sync:
        server.promote(member.name)
        member.process.context.run(member.replica.observe_assignment, server.build_reply())


async def run_at_reply(server, request_type, action):
    """Call `action` just before the next reply to a request of `request_type`."""

    def observe_request(request):
        if isinstance(request, request_type):
            server.observe_request = lambda _: None
            action()

    server.observe_request = observe_request
    await server.wait_until(lambda: server.observe_request is not observe_request)


async def promote_without_commit(server, member):
    """Disconnect `member` between its fencing of the others and its generation record."""
    await promote_member(server, member)
    server.connect(member.name, server.names)
    await run_at_reply(server, ReadAssignment, lambda: server.disconnect(member.name, server.names))
    await asyncio.sleep(0.05)


async def exercise_members(server, members, seconds=10):
    """Write and read, so that the checker sees any lost or divergent record."""
    deadline = server.loop.time() + seconds
    while server.loop.time() < deadline:
        for member in members:
            await server.read_records(member, 0.3)
            await server.write_record(member)
        await asyncio.sleep(0.05)


async def promote_member_with_uncommitted_tail(server):
    primary, first, second = server.get_roles()
    server.disconnect(primary.name, [first.name, second.name])
    await server.write_record(primary)
    await promote_without_commit(server, primary)
    await exercise_members(server, [first, second])


async def read_from_deposed_primary(server):
    primary, first, _ = server.get_roles()
    primary.process.pause()
    server.isolate(primary)
    await exercise_members(server, [first], 5)
    primary.process.resume()
    await exercise_members(server, [primary])


async def lose_reply_to_addition(server):
    primary, first, second = server.get_roles()
    server.disconnect(second.name, server.names)
    await server.measure_write_outage()

    def lose_reply(request):
        if isinstance(request, ProposeInSync):
            server.disconnect(primary.name, [CATALOG, second.name])

    server.observe_request = lose_reply
    server.network.blocked_links.clear()
    await server.wait_until(lambda: second.name in server.configuration.in_sync)
    await server.write_record(primary)
    server.isolate(primary)
    await promote_member(server, second)
    await exercise_members(server, [second, first])


async def lose_request_for_removal(server):
    primary, first, second = server.get_roles()
    server.disconnect(primary.name, [CATALOG, second.name])
    await server.write_record(primary, 2.0)
    server.isolate(primary)
    await promote_member(server, second)
    await exercise_members(server, [second, first])


async def delay_proposal(server):
    primary, first, second = server.get_roles()
    delayed = server.configuration
    server.disconnect(primary.name, [second.name])
    await asyncio.sleep(3)
    await server.write_record(primary)
    server.isolate(primary)
    server.configuration = rules.apply_in_sync_proposal(
        server.configuration, delayed, server.names, None
    )
    await promote_member(server, second)
    await exercise_members(server, [second, first])


async def promote_member_with_old_disk(server):
    primary, first, second = server.get_roles()
    old_volume = first.volume.take_snapshot(server.random)
    await server.write_record(primary)
    primary.cut_power()
    first.restart(old_volume)
    await asyncio.sleep(0.1)
    await promote_member(server, first)
    await exercise_members(server, [first, second])


async def commit_between_comparison_and_generation_record(server):
    primary, first, second = server.get_roles()
    old_volume = first.volume.take_snapshot(server.random)
    server.disconnect(primary.name, [CATALOG, second.name])
    write = asyncio.create_task(server.write_record(primary, 4.0))
    await asyncio.sleep(0.05)
    server.disconnect(primary.name, [first.name])
    primary.process.pause()
    first.restart(old_volume)
    await asyncio.sleep(0.05)

    server.disconnect(second.name, [CATALOG])
    await promote_member(server, first)
    await run_at_reply(server, FenceMember, first.process.pause)
    server.connect(primary.name, [second.name])
    primary.process.resume()
    await write
    primary.kill()
    first.process.resume()
    await exercise_members(server, [first, second])


async def promote_member_with_long_uncommitted_log(server):
    primary, first, second = server.get_roles()
    for _ in range(4):  # Each promotion appends a generation record that cannot commit.
        await promote_without_commit(server, primary)
    primary.kill()
    server.network.blocked_links.clear()
    await promote_member(server, first)
    await server.measure_write_outage()
    old_volume = primary.volume.take_snapshot(server.random)
    primary.start()
    await server.wait_until_healthy()
    server.disconnect(CATALOG, [first.name, second.name])
    first.kill()
    primary.restart(old_volume)
    await asyncio.sleep(0.1)
    await promote_member(server, primary)
    await exercise_members(server, [primary, second])


async def restart_standby_beside_deposed_primary(server):
    primary, first, second = server.get_roles()
    second.kill()
    await server.measure_write_outage()
    old_volume = first.volume.take_snapshot(server.random)
    primary.process.pause()
    server.isolate(primary)
    second.start()
    await exercise_members(server, [first])
    await promote_member(server, second)
    second.kill()
    first.restart(old_volume)
    await asyncio.sleep(0.05)
    server.connect(primary.name, [first.name])
    primary.process.resume()
    await exercise_members(server, [primary])


SCHEDULES = {
    "expose_uncommitted_tail": promote_member_with_uncommitted_tail,
    "read_without_confirmation": read_from_deposed_primary,
    "add_without_waiting": lose_reply_to_addition,
    "shrink_before_catalog": lose_request_for_removal,
    "proposal_without_version": delay_proposal,
    "promote_without_comparison": promote_member_with_old_disk,
    "compare_without_fencing": commit_between_comparison_and_generation_record,
    "longest_log_wins": promote_member_with_long_uncommitted_log,
    "generation_from_disk": restart_standby_beside_deposed_primary,
}


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_schedule_fails_only_without_the_rule(mutation, monkeypatch):
    run_scenario(SCHEDULES[mutation])
    monkeypatch.setattr(rules, *MUTATIONS[mutation])
    with pytest.raises(SafetyViolationError):
        run_scenario(SCHEDULES[mutation])


def test_acknowledgement_from_before_a_lost_disk_commits_nothing(monkeypatch):
    async def commit_without_second_copy(server):
        primary, emptied, isolated = server.get_roles()
        server.isolate(isolated)
        write = asyncio.create_task(server.write_record(primary, timeout_seconds=5.0))

        def replace_disk():
            emptied.restart(Volume())
            primary.process.pause()

        await run_at_reply(server, ProposeInSync, replace_disk)
        emptied.state_machine.has_files = False
        primary.process.resume()
        return await write

    assert not run_scenario(commit_without_second_copy)
    monkeypatch.setattr(rules, "keeps_acknowledgements", lambda *_: True)
    assert run_scenario(commit_without_second_copy)
