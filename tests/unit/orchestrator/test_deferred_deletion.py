"""Deleting a retired copy holds no move slot, and a rebuild that erases it does not wait for it."""

import asyncio

import pytest

from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.orchestrator.operations import conversion
from tenantshift.protocol import admin
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import accept_rollback, replace_disk


@pytest.fixture
def deletions(monkeypatch):
    """Deletions are blocked while `is_blocked` is set. `copies` has the finished ones."""

    class Deletions:
        is_blocked, copies = False, []

    async def delete_when_allowed(driver, entry):
        while Deletions.is_blocked:
            await asyncio.sleep(0.1)
        await delete_copy(driver, entry)
        Deletions.copies.append(str(entry.copy))

    delete_copy = StandinDriver.delete_copy
    monkeypatch.setattr(StandinDriver, "delete_copy", delete_when_allowed)
    return Deletions


async def submit_rebuild(region):
    await region.call("operations.submit_operation", "op", admin.RebuildSpec(servers=["db-0"]))


@simulate
async def test_slot_is_released_at_the_confirmation_and_the_files_at_the_deletion(
    region, deletions
):
    update = admin.ServerUpdate(max_outbound_moves=1)
    before = await region.call("servers.update_server", "db-0", update)
    deletions.is_blocked = True
    await region.call("operations.submit_operation", "op", admin.DrainSpec(servers=["db-0"]))
    await region.wait_for_server("db-0", tenant_count=0, outbound_move_count=0)
    await asyncio.sleep(10)
    await region.wait_for_server("db-0", state="draining", file_count=before.file_count)
    deletions.is_blocked = False
    await region.wait_for_server("db-0", state="drained")
    assert sorted(deletions.copies) == ["t0.1", "t3.1"]


@simulate
async def test_rebuild_erases_confirmed_copies_without_waiting_for_their_deletion(
    region, deletions
):
    await region.write_value()
    await submit_rebuild(region)
    await region.wait_for("operations.get_operation", "op", state="succeeded")
    await region.wait_until_consistent()
    await region.check_value()
    assert not {"t0.1", "t3.1"}.intersection(deletions.copies)


@simulate
async def test_rebuild_does_not_seal_before_the_target_has_confirmed(region):
    reached = region.arm_failpoint(
        "orchestrator.after_publish", lambda _: region.kill("db-1", "db-2")
    )
    await submit_rebuild(region)
    await reached
    await asyncio.sleep(30)
    await region.wait_for_server("db-0", state="draining", incarnation=1)
    assert len(region.get_nodes("db-0")[0].list_copy_directories()) == 2


@pytest.mark.parametrize("end", ["cancel", "lose_catalog", "keep_disk"])
@simulate
async def test_deferred_deletions_run_if_nothing_erases_the_copies(
    region, deletions, monkeypatch, end
):
    monkeypatch.setattr(conversion, "is_erased_by", lambda *_: False)
    if end == "keep_disk":
        await submit_rebuild(region)
        await region.wait_for_server("db-0", incarnation=2)
    else:
        await region.call("tenants.update_tenant", "t3", admin.TenantUpdate(pinned=True))
        await submit_rebuild(region)
        await region.wait_for_server("db-0", tenant_count=1, outbound_move_count=0)
        assert (await region.call("region_admin.run_audit")).mismatches == []
        assert deletions.copies == []
        if end == "cancel":
            await region.call("operations.control_operation", "op", "cancel")
        else:
            region.restart_catalog(None)
            await region.wait_for_recovery()
        await asyncio.sleep(5)
    assert "t0.1" in deletions.copies
    await region.wait_until_consistent()


@simulate
async def test_move_with_a_deferred_deletion_ends_if_its_target_has_lost_the_tenant(region):
    """Rollback seed 550367. The catalog misses the deferral, and then the target is restored."""
    await region.call("servers.cordon_servers", ["db-2"])
    await region.call("tenants.update_tenant", "t3", admin.TenantUpdate(pinned=True))
    backup = region.get_nodes("db-1")[0].snapshot_disk()
    failpoint = "server.after_retired_copy_dropped"
    reached = region.arm_failpoint(failpoint, lambda _: region.kill("orchestrator"))
    await submit_rebuild(region)
    await reached
    replace_disk(region, "db-1", backup)
    region.start("orchestrator")
    await accept_rollback(region, "db-1")
    await region.wait_for("moves.list_moves", admin.MoveQuery(), items=[])


@simulate
async def test_repair_ends_on_a_server_with_deferred_deletions(region):
    """Rollback seed 520449."""

    async def check_repair_ended(core):
        assert core.fleet.get_server("db-0").repair_requested_at is None

    await region.call("tenants.update_tenant", "t3", admin.TenantUpdate(pinned=True))
    await submit_rebuild(region)
    await region.wait_for_server("db-0", tenant_count=1, outbound_move_count=0)
    region.kill("db-0")
    region.start("db-0")
    await asyncio.sleep(10)
    await region.call_with_core(check_repair_ended)
