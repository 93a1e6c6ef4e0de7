"""Servers store evidence of a change before it is acknowledged."""

import asyncio
import operator

import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.recovery import backup
from tenantshift.orchestrator.recovery.reconstruction import Reconstruction
from tenantshift.orchestrator.recovery.unexpected_copies import revive_unexpected_copy
from tenantshift.orchestrator.workflows import floor_pruning
from tenantshift.orchestrator.workflows.tenant import DeletionWitnessWorkflow
from tenantshift.protocol import admin
from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError
from tenantshift.protocol.types import CopyId
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_absent_servers import restore_backup
from tests.unit.orchestrator.test_old_disks import get_roles, replace_disk, wait_for_problems


async def send_request(region, method_path, *arguments, after_change=lambda: None):
    """Like `Region.call`, within the fence of the admin API."""

    async def run_request(api):
        count = api.core.leases.renewal_count
        async with api.request_fence.guard_request(admin.RequestAttempt(), count, lambda: None):
            await operator.attrgetter(method_path)(api)(*arguments)
            after_change()

    await region.fleet.call_admin(run_request)


@simulate
async def test_pause_outlasts_a_catalog_rollback_before_the_next_heartbeat(region):
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call("region_admin.update_region", admin.RegionUpdate(moves_paused=True))
    region.kill("orchestrator")
    region.restart_catalog(snapshot)
    region.start("orchestrator")
    await asyncio.sleep(30)
    assert (await region.wait_for("region_admin.get_region")).moves_paused_reason


@simulate
async def test_deleted_tenant_does_not_return_with_an_old_catalog_and_an_old_disk(region):
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.call("tenants.delete_tenant", "t3")
    region.kill("orchestrator")
    region.restart_catalog(catalog_snapshot)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await asyncio.sleep(30)
    assert "t3" not in await region.list_routes()


@pytest.mark.parametrize("namesake_servers", [["db-1"], ["db-2", "db-1"], ["db-1", "db-0"]])
@simulate
async def test_deletion_of_a_namesake_keeps_the_earlier_evidence(region, namesake_servers):
    """admin-5."""
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.call("tenants.delete_tenant", "t3")
    for server in namesake_servers:
        await region.create_tenant("t3", server=server)
        await region.call("tenants.delete_tenant", "t3")
    region.kill("orchestrator", "app")
    region.restart_catalog(None)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await asyncio.sleep(30)
    assert (await region.list_routes()).keys() & {"t1", "t3"} == {"t1"}


@simulate
async def test_retired_copy_of_a_deleted_tenant_does_not_block_a_drain(region):
    """The rebuild of db-1 and the loss of the catalog erase both records of the deletion."""
    await region.kill_during_move("server.after_import_activated", "db-0")
    await region.wait_for_tenant("t0", server="db-1")
    await region.call("tenants.delete_tenant", "t0")
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await region.wait_for_server("db-1", healthy=True, incarnation=2, state="active")
    region.restart_catalog(None)
    region.start("db-0")
    await region.wait_for_recovery()
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-0"]))
    await asyncio.sleep(60)
    assert get_roles(region, "db-0") == {}


@pytest.mark.parametrize(
    "change",
    [
        ("servers.cordon_servers", ["db-2"]),
        ("servers.update_server", "db-2", admin.ServerUpdate(set_labels={"tier": "gold"})),
        ("tenants.update_tenant", "t2", admin.TenantUpdate(pinned=True)),
        ("operations.submit_operation", "op", admin.MoveSpec(tenant="t2", target="db-1")),
    ],
    ids=operator.itemgetter(0),
)
@simulate
async def test_rollback_is_detected_although_the_changed_server_is_down(region, change):
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    region.kill("db-2")
    await send_request(region, *change)
    region.kill("orchestrator")
    region.restart_catalog(snapshot)
    region.start("orchestrator", "db-2")
    await region.wait_for_recovery()


@simulate
async def test_change_that_the_catalog_has_lost_is_not_acknowledged(region):
    snapshot = region.fleet.catalog.snapshot_disk()
    with pytest.raises(OutcomeUnknownError):
        await send_request(
            region,
            "servers.cordon_servers",
            ["db-2"],
            after_change=lambda: region.restart_catalog(snapshot),
        )


@simulate
async def test_unwitnessed_change_takes_effect_and_has_an_unknown_outcome(region):
    """history-10: a rollback of the catalog could undo it unnoticed."""
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    pause = ("region_admin.update_region", admin.RegionUpdate(moves_paused=True))
    region.kill("db-")
    with pytest.raises(OutcomeUnknownError, match="no server has witnessed"):
        await send_request(region, *pause)
    assert (await region.call("region_admin.get_region")).moves_paused_reason

    region.start("db-1")
    await region.fleet.wait_until_passing(lambda: send_request(region, *pause))
    region.kill("orchestrator")
    region.restart_catalog(snapshot)
    region.start("orchestrator", "db-")
    await region.wait_for_recovery()


@simulate
async def test_restored_copy_of_a_deleted_tenant_is_kept_and_can_be_revived(region):
    await region.write_value()
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.call("tenants.delete_tenant", "t0")
    region.kill("orchestrator", "app")
    region.restart_catalog(None)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator", "app")
    await region.wait_for_recovery()

    await wait_for_problems(region, ("kept_copy", "t0"))
    await region.call_with_core(revive_unexpected_copy, "db-0", CopyId("t0", 1))
    region.restart_catalog(None)
    await region.wait_for_recovery()
    await region.wait_for_tenant("t0", server="db-0")
    await region.check_value()


async def create_namesake_after_catalog_loss(region):
    """Forget db-1 and db-2, so that acme gets epoch 1 again on db-0."""
    region.kill("db-1", "db-2")
    region.restart_catalog(None)
    region.start("db-0")
    await asyncio.sleep(30)
    update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=True)
    await region.wait_for("region_admin.update_region", update)
    await region.create_tenant("acme", server="db-0")


@simulate
async def test_forgotten_servers_deletion_does_not_remove_a_later_namesake(region):
    await region.create_tenant("acme", server="db-1")
    region.kill("db-0")  # As a witness, it would keep the epoch from recurring.
    await region.call("tenants.delete_tenant", "acme")
    await create_namesake_after_catalog_loss(region)

    region.start("db-1", "db-2")
    await region.wait_for_recovery()
    assert (await region.list_routes()).get("acme") == ("db-0", 1)
    region.restart_catalog(None)
    await region.wait_for_recovery()
    assert (await region.list_routes()).get("acme") == ("db-0", 1)


@simulate
async def test_deletion_after_a_move_does_not_remove_a_later_namesake(region):
    """tools-6: neither the deleted epoch nor the backup's tombstone proves a copy obsolete."""
    await region.create_tenant("acme", server="db-1")
    await region.move_tenant("acme", "db-1", "db-2")
    region.kill("db-0")
    await region.call("tenants.delete_tenant", "acme")
    page = await region.call_with_core(backup.read_backup_page, None)
    await create_namesake_after_catalog_loss(region)
    region.kill("db-0")
    region.restart_catalog(None)
    await asyncio.sleep(10)
    await restore_backup(region, page)
    region.start("db-")
    await asyncio.sleep(60)
    assert (await region.list_routes()).get("acme") == ("db-0", 1)


@simulate
async def test_unwitnessed_deletion_is_stored_once_another_server_answers(region):
    """recovery-2."""
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    region.kill("db-1", "db-2")
    for _ in range(2):
        await region.delete_without_witness("t3")
    region.start("db-1", "db-2")
    await region.wait_for("tenants.delete_tenant", "t3")
    region.kill("orchestrator")
    region.restart_catalog(catalog_snapshot)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await asyncio.sleep(30)
    assert "t3" not in await region.list_routes()


@pytest.mark.parametrize("evidence", ["witness", "backup"])
@simulate
async def test_deleted_tenant_does_not_return_with_a_disk_from_before_its_move(
    region, evidence, monkeypatch
):
    """tools-6. A release leaves the same records."""
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.move_tenant()
    await region.call("tenants.delete_tenant", "t0")
    page = await region.call_with_core(backup.read_backup_page, None)
    if evidence != "witness":  # As if the witnesses had lost their disks.
        add_inventory = Reconstruction.add_inventory
        monkeypatch.setattr(
            Reconstruction,
            "add_inventory",
            lambda rebuilt, name, found: add_inventory(rebuilt, name, replace(found, deletions={})),
        )
    region.kill("db-0")
    region.restart_catalog(None)
    await asyncio.sleep(30)
    if evidence == "backup":
        await restore_backup(region, page)
    replace_disk(region, "db-0", snapshot)
    await asyncio.sleep(30)
    assert "t0" not in await region.list_routes()
    await wait_for_problems(region, ("kept_copy", "t0"))


@simulate
async def test_removal_waits_until_another_server_has_the_deletions(region):
    region.kill("db-0", "db-1")
    await region.delete_without_witness("t2")
    await asyncio.sleep(10)
    with pytest.raises(UnavailableError, match="deletions that db-2 knows"):
        await region.call("servers.remove_server", "db-2")
    region.start("db-0")
    await region.wait_for("servers.remove_server", "db-2")


async def rebuild_server(region, name):
    await region.call("operations.submit_operation", name, admin.RebuildSpec(servers=[name]))
    await region.wait_for_server(name, healthy=True, incarnation=2, state="active")


@pytest.mark.parametrize("erasure", ["rebuild", "pruning"])
@simulate
async def test_deleted_tenant_does_not_return_after_its_witnesses_were_erased(
    region, erasure, monkeypatch
):
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.move_tenant()
    region.kill("db-0")
    await region.wait_for("tenants.delete_tenant", "t0")
    monkeypatch.setattr(floor_pruning, "RETAINED_FLOOR_COUNT", 0 if erasure == "pruning" else 8192)
    for name in ("db-1", "db-2") if erasure == "rebuild" else ():
        await rebuild_server(region, name)
    await asyncio.sleep(2 * floor_pruning.PRUNING_INTERVAL_SECONDS + 10)
    region.restart_catalog(None)
    replace_disk(region, "db-0", snapshot)
    await asyncio.sleep(60)
    assert "t0" not in await region.list_routes()
    await wait_for_problems(region, ("kept_copy", "t0"))


@simulate
async def test_only_witness_gets_its_deletions_back_after_its_rebuild(region):
    await region.move_tenant("t2", "db-2", "db-1")
    await region.wait_for("servers.remove_server", "db-2")
    region.kill("db-2")
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.call("tenants.delete_tenant", "t0")
    await rebuild_server(region, "db-1")
    await asyncio.sleep(30)
    region.kill("orchestrator", "app")
    region.restart_catalog(None)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await asyncio.sleep(60)
    assert "t3" in await region.list_routes()
    assert "t0" not in await region.list_routes()


@simulate
async def test_retired_copy_does_not_block_a_drain_after_a_deletion_without_a_witness(
    region, monkeypatch
):
    """The conversion of the only server that knows the deletion waits for another server."""
    monkeypatch.setattr(DeletionWitnessWorkflow, "run_step", lambda *_: asyncio.sleep(1))
    await region.call("tenants.delete_tenant", "t1")  # The rebuild will have no target for it.
    await region.kill_during_move("server.after_import_activated", "db-0", "db-2")
    await region.wait_for_tenant("t0", server="db-1")
    await region.delete_without_witness("t0")
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await asyncio.sleep(60)
    await region.wait_for_server("db-1", incarnation=1, state="rebuilding")
    region.start("db-2")
    await region.wait_for_server("db-1", healthy=True, incarnation=2, state="active")
    region.restart_catalog(None)
    region.start("db-0")
    await region.wait_for_recovery()
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-0"]))
    await asyncio.sleep(60)
    assert get_roles(region, "db-0") == {}
