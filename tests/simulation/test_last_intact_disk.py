"""One member has undetected corrupt files, a second loses its disk, and the third is down."""

import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.serving import exports
from tenantshift.orchestrator.recovery.forced_start import force_server_start
from tenantshift.protocol import admin
from tenantshift.protocol.types import Strategy
from tests.simulation.checker import ViolationError
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import TENANT_NAMES, Fleet
from tests.simulation.scenario import (
    check_convergence,
    ignore_product_errors,
    send_requests,
    submit_operation,
)


async def damage_two_disks(fleet):
    random, injector = fleet.random, FaultInjector(fleet)
    members = [node for node in fleet.members if node.server is fleet.servers[0]]
    corrupted, emptied, intact = random.sample(members, 3)
    traffic = asyncio.create_task(send_requests(fleet, TENANT_NAMES, 200))
    await asyncio.sleep(random.uniform(2, 4))
    for path in corrupted.list_copy_directories():
        corrupted.volume.corrupt_file(random, f"tenants/{path}")
    await asyncio.sleep(random.uniform(0, 0.2))
    intact.cut_power()
    emptied.cut_power()
    traffic.cancel()
    emptied.replace_disk(None)
    emptied.start()
    for node in random.choices([corrupted, corrupted, emptied, intact], k=4):
        await asyncio.sleep(random.uniform(0, 3))
        start_node = injector.cut_power(node)
        await asyncio.sleep(random.uniform(0, 1))
        start_node()
    intact.start()
    await check_convergence(fleet)


@pytest.mark.parametrize(
    "seed",
    [*range(20), *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(20, 1000))],
)
def test_server_recovers_from_its_last_intact_disk(seed):
    fleet = Fleet(seed, replica_count=3)
    fleet.storage_limits = replace(fleet.storage_limits, flush_interval_seconds=2)
    fleet.run_scenario(damage_two_disks)


@pytest.mark.parametrize(
    ("flush_threshold_bytes", "is_moving"), [(1, False), (1 << 24, False), (1 << 24, True)]
)
def test_write_that_a_restart_commits_is_not_flushed_into_a_corrupt_file(
    flush_threshold_bytes, is_moving, monkeypatch
):
    def corrupt_table(node):
        table = node.volume.find_inode("tenants/damaged.1/notes")
        table.change((0, bytes(len(table.contents))))

    async def commit_without_intact_member(fleet):
        members = fleet.members[:3]
        emptied, intact, primary = sorted(members, key=lambda n: n.member.build_report().is_serving)
        spec = admin.TenantSpec(name="damaged", server="db-0")
        await fleet.call_admin(lambda api: api.tenants.create_tenants([spec]))
        await fleet.write_row(("damaged", "notes", b"acknowledged"))
        if is_moving:
            monkeypatch.setattr(exports, "_MAX_UNDUMPED_BYTES", 0)
            fleet.network.blocked_links |= {
                (a.name, b.name) for a in members for b in fleet.members[3:]
            }
            move = admin.MoveSpec(tenant="damaged", target="db-1", strategy=Strategy.DUMP)
            await submit_operation(fleet, move)
        await asyncio.sleep(3)
        intact.kill()
        emptied.kill()
        await ignore_product_errors(fleet.write_row(("damaged", "notes", b"unacknowledged")))
        corrupt_table(primary)
        emptied.replace_disk(None)
        emptied.start()
        await asyncio.sleep(2)
        primary.kill()
        primary.start()
        await asyncio.sleep(10)
        corrupt_table(primary)
        # The log no longer has the write after this, so the intact member needs a snapshot.
        await primary.process.create_task(primary.member.incarnation.engine.write_checkpoint())
        primary.kill()
        primary.start()
        intact.start()
        await fleet.wait_until_passing(lambda: fleet.write_row(("damaged", "notes", b"later")))

    fleet = Fleet(0, replica_count=3)
    fleet.storage_limits = replace(
        fleet.storage_limits, flush_interval_seconds=2, flush_threshold_bytes=flush_threshold_bytes
    )
    fleet.run_scenario(commit_without_intact_member)


@pytest.mark.parametrize("replica_count", [2, 3])
def test_forced_start_lets_an_operator_delete_a_tenant_that_no_member_has_intact(replica_count):
    async def lose_table(fleet):
        spec = admin.TenantSpec(name="damaged", server="db-0", file_count=1, size_bytes=600)
        await fleet.call_admin(lambda api: api.tenants.create_tenants([spec]))
        members = fleet.members[:replica_count]
        *standbys, primary = sorted(members, key=lambda n: n.member.build_report().is_serving)
        primary.volume.corrupt_file(fleet.random, "tenants/damaged.1")
        for node in standbys:
            node.kill()
            node.replace_disk(None)
            node.start()
        await asyncio.sleep(30)
        assert not (await fleet.call_admin(lambda api: api.servers.get_server("db-0"))).healthy

        await fleet.call_admin(lambda api: force_server_start(api.core, "db-0"))
        await fleet.wait_until_passing(lambda: fleet.write_row(("t0", "notes", b"key")))
        await fleet.retry_admin_call(lambda api: api.tenants.delete_tenant("damaged"))
        await check_convergence(fleet)

    Fleet(0, replica_count=replica_count).run_scenario(lose_table)


@pytest.mark.parametrize("seed", range(4))
def test_damaged_last_frame_and_a_lost_disk_lose_no_write(seed):
    """The third member has left `in_sync`, so only the damaged frame has the last write."""

    async def damage_last_frame(fleet):
        members = fleet.members[:3]
        absent, emptied, damaged = sorted(members, key=lambda n: n.member.build_report().is_serving)
        spec = admin.TenantSpec(name="damaged", server="db-0")
        await fleet.call_admin(lambda api: api.tenants.create_tenants([spec]))
        absent.cut_power()
        await fleet.wait_until_passing(lambda: fleet.write_row(("damaged", "notes", b"earlier")))
        row = ("damaged", "notes", b"the last write")
        await fleet.write_row(row)
        damaged.cut_power()
        emptied.cut_power()
        emptied.replace_disk(None)
        wal = damaged.volume.find_inode("wal")
        wal.change((wal.contents.index(b"the last write"), b"X"))
        wal.sync(wal.get_change_count())
        for node in members:
            node.start()
        await fleet.wait_until_passing(lambda: fleet.read_row(row))

    Fleet(seed, replica_count=3).run_scenario(damage_last_frame)


@pytest.mark.xfail(reason="lost-table", strict=True, raises=ViolationError)
def test_other_tenants_write_although_no_member_has_one_table():
    async def lose_table(fleet):
        spec = admin.TenantSpec(name="damaged", server="db-0", file_count=1, size_bytes=600)
        other_spec = admin.TenantSpec(name="other", server="db-0")
        await fleet.call_admin(lambda api: api.tenants.create_tenants([spec, other_spec]))
        standby, primary = sorted(
            fleet.members[:2], key=lambda node: node.member.build_report().is_serving
        )
        primary.volume.corrupt_file(fleet.random, "tenants/damaged.1")
        standby.kill()
        standby.replace_disk(None)
        standby.start()
        await fleet.wait_until_passing(lambda: fleet.write_row(("other", "notes", b"key")))

    Fleet(0, replica_count=2).run_scenario(lose_table)
