"""Availability of the replicated log under single failures, in virtual time."""

import asyncio

import pytest

from tenantshift.protocol.errors import InvalidRequestError, NotPrimaryError, UnavailableError
from tenantshift.replication.latency_monitor import STABLE_SECONDS
from tenantshift.replication.messages import ConfirmGeneration, ProbeMember
from tests.simulation.disk import Volume
from tests.unit.replication.harness import CATALOG, WAL_BYTES, run_scenario

FAULTS = {
    "kill": lambda server, member: member.kill(),
    "restart": lambda server, member: member.restart(),
    "empty_disk": lambda server, member: member.restart(Volume()),
    "pause": lambda server, member: member.process.pause(),
    "isolate": lambda server, member: server.isolate(member),
    "isolate_from_peers": lambda server, member: server.disconnect(member.name, server.names),
}


async def write_records(server, count):
    for _ in range(count):
        assert await server.write_record(server.get_roles()[0], 1.0, padding_bytes=200)


async def measure_outage(server, inject_fault, idle_seconds=0):
    await write_records(server, 5)
    await asyncio.sleep(idle_seconds + server.random.random())
    inject_fault()
    return await server.measure_write_outage()


@pytest.mark.parametrize("role_index", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_writes_resume_within_two_seconds(fault, role_index):
    async def scenario(server):
        member = server.get_roles()[role_index]
        return await measure_outage(server, lambda: FAULTS[fault](server, member))

    assert max(run_scenario(scenario, seed) for seed in range(10)) < 2.0


@pytest.mark.parametrize("role_index", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_idle_server_accepts_a_write_within_three_seconds_of_a_fault(fault, role_index):
    async def scenario(server):
        member = server.get_roles()[role_index]
        return await measure_outage(server, lambda: FAULTS[fault](server, member), idle_seconds=5)

    assert max(run_scenario(scenario, seed) for seed in range(10)) < 3.0


def test_idle_primary_confirms_once_a_second_and_is_not_probed():
    async def scenario(server):
        await asyncio.sleep(5)
        request_types = []
        server.observe_request = lambda request: request_types.append(type(request))
        await asyncio.sleep(10)
        assert request_types.count(ConfirmGeneration) == 20
        await write_records(server, 1)
        await asyncio.sleep(5)
        assert ProbeMember not in request_types

    run_scenario(scenario)


@pytest.mark.parametrize("role_index", range(3))
def test_writes_resume_when_one_disk_hangs(role_index):
    async def scenario(server):
        member = server.get_roles()[role_index]
        return await measure_outage(server, lambda: setattr(member, "sync_seconds", 600))

    assert max(run_scenario(scenario, seed) for seed in range(10)) < 4.0


def test_failover_completes_when_every_sync_is_slower_than_a_request_timeout():
    async def scenario(server):
        primary, successor, _ = server.get_roles()
        for member in server.members:
            member.sync_seconds = 5.0
        primary.kill()
        await server.wait_until(lambda: successor.get_report().is_serving, timeout_seconds=15)

    run_scenario(scenario)


@pytest.mark.parametrize("role_index", [1, 2])
def test_hung_disk_of_a_standby_does_not_block_the_failover_of_a_restarted_primary(role_index):
    async def scenario(server):
        server.get_roles()[role_index].sync_seconds = 600
        server.get_roles()[0].restart()
        return await server.measure_write_outage()

    assert max(run_scenario(scenario, seed) for seed in range(10)) < 5.0


def test_standbys_replace_a_primary_that_cannot_shrink_the_in_sync_set():
    async def scenario(server):
        primary, standby, _ = server.get_roles()
        server.disconnect(primary.name, [standby.name, CATALOG])
        assert await server.measure_write_outage() < 7.0

    run_scenario(scenario)


def test_slow_disks_and_short_pauses_change_no_role():
    async def pause_repeatedly(server, member):
        while True:
            member.process.pause()
            await asyncio.sleep(server.random.uniform(0, 0.8))
            member.process.resume()
            await asyncio.sleep(server.random.uniform(0.1, 0.5))

    async def scenario(server):
        expected = server.configuration
        tasks = [asyncio.create_task(pause_repeatedly(server, m)) for m in server.members]
        for sync_seconds in (0.001, 0.2, 5.0):
            for member in server.members:
                member.sync_seconds = sync_seconds
            for _ in range(10):
                assert await server.write_record(server.get_roles()[0], timeout_seconds=30)
        assert server.configuration == expected
        assert not any(task.done() for task in tasks)

    for seed in range(10):
        run_scenario(scenario, seed)


def test_pausing_the_whole_machine_changes_no_role():
    async def scenario(server):
        expected = server.configuration
        await asyncio.sleep(server.random.random())
        for member in server.members:
            member.process.pause()
        await asyncio.sleep(60)
        for member in server.members:
            member.process.resume()
        await asyncio.sleep(5)
        assert server.configuration == expected

    for seed in range(10):
        run_scenario(scenario, seed)


def test_commits_need_no_control_plane():
    async def scenario(server):
        server.disconnect(CATALOG, server.names)
        await asyncio.sleep(60)
        await write_records(server, 5)
        assert await server.read_records(server.get_roles()[0])

    run_scenario(scenario)


def test_one_member_of_three_refuses_requests():
    async def scenario(server):
        primary, *standbys = server.get_roles()
        for standby in standbys:
            standby.kill()
            await asyncio.sleep(5)
        assert len(server.configuration.in_sync) == 2
        with pytest.raises(NotPrimaryError):
            primary.replica.append_record(b"refused")
        assert not await server.read_records(primary)

    run_scenario(scenario)


@pytest.mark.parametrize(("missed_count", "snapshot_count"), [(5, 0), (500, 1)])
def test_returning_standby_needs_a_snapshot_only_after_a_long_absence(missed_count, snapshot_count):
    async def scenario(server):
        standby = server.get_roles()[1]
        standby.kill()
        await asyncio.sleep(2)
        await write_records(server, missed_count)
        await asyncio.sleep(1)
        standby.start()
        await server.wait_until_healthy()
        assert standby.state_machine.snapshot_count == snapshot_count
        assert standby.state_machine.records == server.applied_records

    run_scenario(scenario)


def test_lagging_member_is_swapped_for_a_dead_primary():
    async def scenario(server):
        primary, standby, lagging = server.get_roles()
        lagging.kill()
        await server.measure_write_outage()
        await write_records(server, 500)
        primary.kill()
        lagging.start()
        await server.measure_write_outage()
        assert server.configuration.in_sync == (standby.name, lagging.name)
        assert await server.read_records(standby)

    run_scenario(scenario)


def test_member_without_files_is_out_of_sync_until_it_has_them():
    async def scenario(server):
        standby = server.get_roles()[1]
        standby.state_machine.has_files = False
        await asyncio.sleep(10)
        assert standby.name not in server.configuration.in_sync
        standby.state_machine.has_files = True
        await server.wait_until_healthy()

    run_scenario(scenario)


def test_last_standby_acknowledges_no_write_until_it_has_its_files():
    async def scenario(server):
        primary, standby = server.get_roles()
        standby.restart(Volume())
        await asyncio.sleep(0.0001)
        standby.state_machine.has_files = False
        assert not await server.write_record(primary, timeout_seconds=10)
        standby.state_machine.has_files = True
        await server.measure_write_outage()

    run_scenario(scenario, member_count=2)


def test_oversized_record_and_full_queue_are_refused():
    async def scenario(server):
        replica = server.members[0].replica
        with pytest.raises(InvalidRequestError):
            replica.append_record(bytes(WAL_BYTES))
        commits = []
        with pytest.raises(UnavailableError):
            while True:
                commits.append(replica.append_record(bytes(WAL_BYTES // 8)))
        await asyncio.gather(*commits)
        assert len(server.applied_records) == len(commits) > 8

    run_scenario(scenario, member_count=1)


@pytest.mark.parametrize("role_index", range(2))
def test_member_with_a_full_disk_leaves_before_its_wal_fills(role_index):
    async def scenario(server):
        member = server.get_roles()[role_index]
        member.state_machine.is_disk_full = True
        while member.get_report().problem is None:
            await write_records(server, 1)
        await server.wait_until(lambda: member.name not in server.configuration.in_sync, 5)
        await write_records(server, 200)
        member.state_machine.is_disk_full = False
        await server.wait_until_healthy()
        await server.wait_until(lambda: member.get_report().problem is None)

    run_scenario(scenario)


def test_single_member_with_a_full_disk_still_commits_decisions():
    async def scenario(server):
        (member,) = server.members
        member.state_machine.is_disk_full = True
        with pytest.raises(UnavailableError, match="No space left"):
            while True:
                await member.replica.append_record(bytes(200))
        await member.replica.append_record(b"decision", may_use_reserve=True)
        member.state_machine.is_disk_full = False
        assert await server.measure_write_outage() < 2.0

    run_scenario(scenario, member_count=1)


def test_member_replaces_a_dead_in_sync_member_only_with_its_files():
    async def scenario(server):
        primary, _, lagging = server.get_roles()
        lagging.kill()
        await server.measure_write_outage()
        primary.cut_power()
        lagging.start()
        await asyncio.sleep(0.1)
        lagging.state_machine.has_files = False
        await asyncio.sleep(20)
        assert lagging.name not in server.configuration.in_sync
        lagging.state_machine.has_files = True
        assert await server.measure_write_outage() < 5.0

    run_scenario(scenario)


def test_restarted_standby_is_repairing_until_it_has_applied_its_backlog():
    async def scenario(server):
        primary, restarted, isolated = server.get_roles()
        server.disconnect(CATALOG, [primary.name])
        server.isolate(isolated)
        assert not await server.write_record(primary)
        restarted.restart()
        await server.wait_until(lambda: restarted.get_report().is_ready)
        assert restarted.get_report().is_repairing
        server.network.blocked_links.clear()
        await server.wait_until(lambda: not restarted.get_report().is_repairing)

    run_scenario(scenario)


def test_restarted_primary_without_files_commits_nothing_and_is_replaced():
    async def scenario(server):
        emptied = server.get_roles()[1]
        emptied.restart(Volume())
        await asyncio.sleep(0.0001)
        emptied.state_machine.has_files = False
        await server.wait_until(lambda: emptied.get_report().committed.index > 0)
        await asyncio.sleep(0.1)
        server.restart_catalog()  # It may have left `in_sync` by now.
        server.promote(emptied.name)
        await server.wait_until(lambda: emptied.get_report().is_serving)
        assert not await server.write_record(emptied)
        assert await server.measure_write_outage() < 5.0
        assert server.configuration.primary != emptied.name

    run_scenario(scenario)


async def write_steadily(server, seconds):
    deadline = server.loop.time() + seconds
    while server.loop.time() < deadline:
        await write_records(server, 1)
        await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("fault", "role_index", "expected_seconds"),
    [
        ("kill", 0, 0.25),
        ("kill", 1, 0.25),
        ("pause", 0, 1.0),
        ("pause", 1, 0.25),
        ("isolate", 0, 1.0),
        ("isolate", 1, 0.25),
        ("slow_disk", 1, 0.25),
    ],
)
def test_server_without_jitter_resumes_quickly(fault, role_index, expected_seconds):
    async def scenario(server):
        await write_steadily(server, STABLE_SECONDS + 1 + server.random.random())
        member = server.get_roles()[role_index]
        if fault == "slow_disk":
            member.sync_seconds = 2.0
        else:
            FAULTS[fault](server, member)
        return await server.measure_write_outage()

    assert max(run_scenario(scenario, seed) for seed in range(5)) < expected_seconds


@pytest.mark.parametrize("fault", ["pause", "slow_disk"])
def test_slow_syncs_of_a_move_keep_the_short_timeout(fault):
    async def scenario(server):
        expected, (_, standby, other) = server.configuration, server.get_roles()
        for _ in range(6):
            await write_steadily(server, 2)
            other.sync_seconds = 0.13
            await write_records(server, 1)
            other.sync_seconds = 0.001
        assert server.configuration == expected
        if fault == "pause":
            standby.process.pause()
        standby.sync_seconds = 2.0
        return await server.measure_write_outage()

    assert max(run_scenario(scenario, seed) for seed in range(5)) < 0.25


def test_standby_with_a_slow_disk_does_not_rejoin_at_the_next_tick():
    async def scenario(server):
        await write_steadily(server, STABLE_SECONDS + 1 + server.random.random())
        server.get_roles()[1].sync_seconds = 2.0
        return max([await server.measure_write_outage() for _ in range(1000)])

    assert max(run_scenario(scenario, seed) for seed in range(10)) < 0.25


def test_paused_standby_delays_reads_only_briefly():
    async def scenario(server):
        await asyncio.sleep(STABLE_SECONDS + 1)
        primary, standby, _ = server.get_roles()
        standby.process.pause()
        assert await server.read_records(primary, timeout_seconds=0.25)

    run_scenario(scenario)


@pytest.mark.parametrize("role_index", range(2))
def test_jitter_restores_the_long_timeouts(role_index):
    async def scenario(server):
        expected, member = server.configuration, server.get_roles()[role_index]
        await write_steadily(server, STABLE_SECONDS + 1)
        for pause_seconds in (0.14, 0.8, 0.8) if role_index else (0.4, 1.2, 1.2):
            member.process.pause()
            server.loop.call_later(pause_seconds, member.process.resume)
            assert await server.write_record(server.get_roles()[0], timeout_seconds=2.0)
            await write_steadily(server, 5)
        assert server.configuration == expected

    for seed in range(5):
        run_scenario(scenario, seed)


@pytest.mark.xfail(reason="journal 32", raises=AssertionError)
def test_first_stall_of_a_busy_primary_changes_no_role():
    async def scenario(server):
        await write_steadily(server, STABLE_SECONDS + 1)
        primary = server.get_roles()[0]
        primary.process.pause()
        await asyncio.sleep(1.0)
        primary.process.resume()
        await asyncio.sleep(5)
        assert server.configuration.primary == primary.name

    run_scenario(scenario)
