"""Every member of db-0 is restored from a backup."""

import asyncio

import pytest

from tenantshift.handoff import service
from tenantshift.orchestrator.recovery.accepted_rollback import accept_server_rollback
from tenantshift.orchestrator.recovery.repair import RepairWorkflow
from tenantshift.protocol.errors import NotPrimaryError, RefusedError
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_catalogs import run_with_empty_catalog_and_disks
from tests.unit.orchestrator.test_old_disks import get_roles


async def restore_members(region, restarts_catalog):
    """Return the members, which are stopped. Their disks have a row of t0, and lack one of t3."""
    await region.write_value()
    await asyncio.sleep(3)
    nodes = region.get_nodes("db-0")
    snapshots = [node.snapshot_disk() for node in nodes]
    restarted_names = ["db-0", *["catalog"] * restarts_catalog]
    region.kill(*restarted_names)
    region.start(*restarted_names)
    await asyncio.sleep(10)
    await region.fleet.call_rows(lambda rows: rows.put_row("t3", "other", b"key", b""))
    await asyncio.sleep(3)
    region.kill("db-0")
    for node, snapshot in zip(nodes, snapshots, strict=True):
        node.replace_disk(snapshot)
    return nodes


async def restore_members_after_move(region):
    """Return the members, whose disks are from before t0 left."""
    await region.write_value()
    await asyncio.sleep(3)
    nodes = region.get_nodes("db-0")
    snapshots = [node.snapshot_disk() for node in nodes]
    await region.move_tenant()
    await asyncio.sleep(3)
    region.kill("db-0")
    for node, snapshot in zip(nodes, snapshots, strict=True):
        node.replace_disk(snapshot)
    region.start("db-0")
    await asyncio.sleep(15)
    return nodes


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("restarts_catalog", [False, True])
@simulate
async def test_rollback_is_accepted_once_every_member_runs(region, replica_count, restarts_catalog):
    _, *others = await restore_members(region, restarts_catalog)
    region.start(*(node.name for node in others))
    await asyncio.sleep(15)
    with pytest.raises(RefusedError):
        await region.call_with_core(accept_server_rollback, "db-0")
    region.start("db-0")
    await asyncio.sleep(15)
    await region.wait_for_server("db-0", healthy=False)

    await region.call_with_core(accept_server_rollback, "db-0")

    await region.wait_for_server("db-0", healthy=True)
    await region.check_value()
    await region.move_tenant()
    await region.wait_until_consistent()


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize("has_backup", [False, True])
@simulate
async def test_real_disks_replace_empty_directories_together(region, replica_count, has_backup):
    """recovery-8"""
    snapshots = await run_with_empty_catalog_and_disks(region, has_backup)
    region.kill("db-1")
    for node, snapshot in zip(region.get_nodes("db-1"), snapshots, strict=True):
        node.replace_disk(snapshot)
    region.start("db-1")
    await asyncio.sleep(15)

    await region.call_with_core(accept_server_rollback, "db-1")

    await region.wait_for_tenant("t1", server="db-1")
    await region.check_value("t1")


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_departed_tenant_is_fenced_before_the_members_serve(
    region, replica_count, monkeypatch
):
    nodes = await restore_members_after_move(region)

    with monkeypatch.context() as patch:
        patch.setattr(RepairWorkflow, "run_step", lambda *_: asyncio.sleep(1))
        await region.call_with_core(accept_server_rollback, "db-0")
        await region.write_value("t3")
        await asyncio.sleep(3)
        assert get_roles(region, "db-0") == {1: "fenced"}

    await asyncio.sleep(15)
    region.kill("orchestrator")  # A later failover needs no control plane.
    await asyncio.sleep(10)
    next(node for node in nodes if node.member.build_report().is_serving).kill()
    await region.write_value("t3")


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_restarted_member_does_not_skip_the_check_during_an_outage(
    region, replica_count, monkeypatch
):
    """The orchestrators fail between the promotion and its check of the ledger."""
    nodes = await restore_members_after_move(region)
    check_ledger = service.check_ledger

    async def check_without_orchestrators(*arguments):
        region.kill("orchestrator")
        return await check_ledger(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(service, "check_ledger", check_without_orchestrators)
        await region.call_with_core(accept_server_rollback, "db-0")
        await asyncio.sleep(15)
        for node in [*nodes, *nodes]:
            node.kill()
            await asyncio.sleep(10)
            node.start()
            await asyncio.sleep(10)
            for member in nodes:
                with pytest.raises(NotPrimaryError):
                    member.member.incarnation.service.check_accepts_rows("t0")

    region.start("orchestrator")
    await region.write_value("t3")
    await asyncio.sleep(3)
    assert get_roles(region, "db-0") == {1: "fenced"}
