"""An old catalog, disk or backup gives no false success, and overwrites nothing newer."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.core.retention import Retention
from tenantshift.orchestrator.recovery import backup
from tenantshift.orchestrator.recovery.accepted_rollback import accept_server_rollback
from tenantshift.orchestrator.recovery.forced_start import force_server_start
from tenantshift.protocol import admin
from tenantshift.protocol.errors import (
    PreconditionFailedError,
    RefusedError,
    TenantNotFoundError,
    TenantshiftError,
    UnavailableError,
)
from tests.simulation.scenario import ignore_product_errors
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import (
    accept_rollback,
    cut_over_unobserved,
    replace_disk,
    wait_for_problems,
)


@simulate
async def test_disk_from_before_a_recovery_does_not_overwrite_the_catalog(region):
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    region.restart_catalog(None)
    await region.wait_for_recovery()
    await region.call("tenants.delete_tenant", "t3")
    await region.move_tenant("t1", "db-1", "db-0")
    await asyncio.sleep(3)
    replace_disk(region, "db-0", snapshot)
    await accept_rollback(region, "db-0")

    await wait_for_problems(region, ("missing_copy", "t1"), ("kept_copy", "t3"))
    await region.wait_for("region_admin.get_region", moves_paused_reason=None)
    with pytest.raises(TenantNotFoundError):
        await region.call("tenants.get_tenant", "t3")

    # A later recovery must not turn the missing tenant into an unknown one.
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    await region.create_tenant("later", server="db-2")
    region.restart_catalog(catalog_snapshot)
    await region.wait_for_recovery()
    await region.wait_for_tenant("t1", server="db-0")
    await wait_for_problems(region, ("missing_copy", "t1"), ("kept_copy", "t3"))


@simulate
async def test_old_catalog_confirms_no_creation_or_move(region):
    snapshot = region.fleet.catalog.snapshot_disk()
    region.kill("db-1", "db-2")  # A witness of the deletion would start a recovery.
    await region.delete_without_witness("t3")
    region.kill("db-0")
    region.restart_catalog(snapshot)
    region.start("db-1", "db-2")
    await region.wait_for_server("db-1", healthy=True)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError, match="db-0 has not confirmed"):
        await region.create_tenant("t3")
    with pytest.raises(UnavailableError, match="db-0 has not confirmed"):
        await region.call(
            "operations.preview_operation", admin.MoveSpec(tenant="t3", target="db-0")
        )


@pytest.mark.parametrize(
    "change",
    [
        ("region_admin.update_region", admin.RegionUpdate(moves_paused=True)),
        ("region_admin.set_windows", admin.WindowsUpdate(windows=("01:00-02:00",))),
    ],
    ids=["pause", "windows"],
)
@simulate
async def test_catalog_that_has_lost_a_change_of_the_region_is_detected(region, change):
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call(*change)
    await asyncio.sleep(3)
    region.restart_catalog(snapshot)
    await region.wait_for_recovery()


@simulate
async def test_backup_does_not_undo_a_later_unpin_or_uncordon(region):
    await region.call("servers.cordon_servers", ["db-2"])
    for name in ("t1", "t3"):
        await region.call("tenants.update_tenant", name, admin.TenantUpdate(pinned=True))
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.call("servers.uncordon_servers", ["db-2"])
    await region.call("tenants.update_tenant", "t1", admin.TenantUpdate(pinned=False))
    await region.call("tenants.delete_tenant", "t3")
    await region.create_tenant("t3")
    await region.call_with_core(backup.restore_backup_page, page)
    assert (await region.call("servers.get_server", "db-2")).state == "active"
    for name in ("t1", "t3"):
        assert not (await region.call("tenants.get_tenant", name)).pinned


@simulate
async def test_backup_restores_lost_windows_but_not_cleared_ones(region):
    windows = ("01:00-02:00",)
    await region.call("region_admin.set_windows", admin.WindowsUpdate(windows=windows))
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.call("region_admin.set_windows", admin.WindowsUpdate(windows=()))
    await region.call_with_core(backup.restore_backup_page, page)
    assert (await region.call_with_core(backup.read_backup_page, None)).windows == ()

    region.restart_catalog(None)
    await region.wait_for_recovery()
    await region.call_with_core(backup.restore_backup_page, page)
    assert (await region.call("region_admin.get_region")).windows == windows


@simulate
async def test_backup_restores_windows_after_a_rollback_to_cleared_ones(region):
    windows = ("01:00-02:00",)
    await region.call("region_admin.set_windows", admin.WindowsUpdate(windows=()))
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call("region_admin.set_windows", admin.WindowsUpdate(windows=windows))
    page = await region.call_with_core(backup.read_backup_page, None)
    await asyncio.sleep(3)
    region.restart_catalog(snapshot)
    await region.wait_for_recovery()

    await region.call_with_core(backup.restore_backup_page, page)

    assert (await region.call("region_admin.get_region")).windows == windows


@pytest.mark.parametrize("source", ["old catalog", "old backup", "current backup"])
@simulate
async def test_repeated_deletion_spares_a_namesake_after_a_recovery(region, source):
    epoch = (await region.call("tenants.get_tenant", "t3")).epoch
    snapshot = region.fleet.catalog.snapshot_disk()
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.call("tenants.delete_tenant", "t3", epoch)
    await region.create_tenant("t3", server="db-0")
    if source == "current backup":
        page = await region.call_with_core(backup.read_backup_page, None)
    region.kill("db-0")
    region.restart_catalog(snapshot if source == "old catalog" else None)
    await asyncio.sleep(5)
    if source != "old catalog":
        await region.fleet.retry_admin_call(lambda api: backup.restore_backup_page(api.core, page))
    region.start("db-0")
    await region.wait_for_recovery()
    await region.wait_for_tenant("t3", server="db-0")

    with pytest.raises(RefusedError, match="cannot tell whether"):
        await region.call("tenants.delete_tenant", "t3", epoch)

    namesake = await region.call("tenants.get_tenant", "t3")
    await region.call("tenants.delete_tenant", "t3", namesake.epoch)
    with pytest.raises(TenantNotFoundError):
        await region.call("tenants.get_tenant", "t3")


@simulate
async def test_empty_catalog_does_not_deny_a_server_to_its_removal(region):
    region.kill("db-0")
    region.restart_catalog(None)
    await region.wait_for_server("db-1", healthy=True)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError, match="2 of 3"):
        await region.call("servers.remove_server", "db-0")


@simulate
async def test_history_has_the_time_of_a_handoff_that_no_orchestrator_saw(region):
    move, _ = await cut_over_unobserved(region, "db-0", "server.before_freeze")
    activated_at = region.fleet.catalog.environment.get_wall_time()
    region.kill("db-0")
    region.start("db-0")
    await asyncio.sleep(15)
    region.start("orchestrator")
    await region.wait_for_move(move, "succeeded")
    _, copy = (await region.call("tenants.get_tenant", "t0")).copies
    assert move.started_at < copy.live_from.timestamp() < activated_at


@simulate
async def test_history_lists_every_server_until_its_entries_expire(region):
    for index in range(34):
        source, target = ("db-0" if index == 0 else f"db-{2 - index % 2}"), f"db-{1 + index % 2}"
        await region.move_tenant("t0", source, target)
    copies = (await region.call("tenants.get_tenant", "t0")).copies
    assert [copy.server for copy in copies] == ["db-0", *["db-1", "db-2"] * 17]

    async def expire_history(core):
        settings = replace(core.settings, history_max_age_seconds=1)
        await Retention(core.environment, settings, core.catalog).delete_expired_records()

    await asyncio.sleep(5)
    await region.call_with_core(expire_history)
    assert (await region.call("tenants.get_tenant", "t0")).copies[1:] == copies[-32:]


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize(
    "restarts_orchestrators",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="assumption in docs/guarantees.md: force-start with old disks", strict=True
            ),
        ),
    ],
)
@simulate
async def test_forced_start_with_an_old_catalog_and_an_old_member_loses_no_write(
    region, replica_count, restarts_orchestrators
):
    members = sorted(region.get_nodes("db-0"), key=lambda n: n.member.build_report().is_serving)
    lagging, restored, primary = members
    await asyncio.sleep(3)
    catalog_snapshot, snapshot = region.fleet.catalog.snapshot_disk(), restored.snapshot_disk()
    lagging.kill()
    await region.write_value()
    await asyncio.sleep(3)
    region.kill("db-0", *["orchestrator"] * restarts_orchestrators)
    restored.replace_disk(snapshot)
    region.restart_catalog(catalog_snapshot)
    await asyncio.sleep(3)  # The orchestrators no longer answer from the previous catalog.
    region.start(lagging.name, restored.name, *["orchestrator"] * restarts_orchestrators)
    await asyncio.sleep(15)
    await ignore_product_errors(region.call_with_core(force_server_start, "db-0"))
    await asyncio.sleep(15)
    with pytest.raises(TenantshiftError):
        await region.fleet.read_row(("t0", "table", b"key"))
    primary.start()
    await region.check_value()


def test_pause_before_an_upgrade_has_only_fields_of_the_previous_release():
    for update in (
        admin.RegionUpdate(moves_paused=False),
        admin.RegionUpdate(moves_paused=True, reason="upgrade"),
    ):
        assert msgspec.to_builtins(update).keys() <= {"moves_paused", "reason"}


async def run_with_empty_catalog_and_disks(region, has_backup):
    """Return the snapshots of the real disks of db-1, which has run twice without them."""
    await region.write_value("t1")
    page = await region.call_with_core(backup.read_backup_page, None)
    nodes = region.get_nodes("db-1")
    region.kill("db-1")
    snapshots = [node.snapshot_disk() for node in nodes]
    for node in nodes:
        node.replace_disk(None)
    region.restart_catalog(None)
    region.kill("orchestrator")
    region.start("db-1", "orchestrator")
    await region.wait_for("servers.add_server", region.fleet.servers[1])
    await region.wait_for_server("db-1", healthy=True)
    if has_backup:
        await region.fleet.retry_admin_call(lambda api: backup.restore_backup_page(api.core, page))
        await wait_for_problems(region, ("missing_copy", "t1"))
    region.kill("db-1")
    region.start("db-1")
    await asyncio.sleep(15)
    return snapshots


@pytest.mark.parametrize("has_backup", [False, True])
@simulate
async def test_latest_disk_survives_a_run_with_an_empty_directory(region, has_backup):
    (snapshot,) = await run_with_empty_catalog_and_disks(region, has_backup)
    replace_disk(region, "db-1", snapshot)
    if has_backup:
        await accept_rollback(region, "db-1")
    await region.wait_for_tenant("t1", server="db-1")
    await region.check_value("t1")


@pytest.mark.parametrize("replica_count", [1, 3])
@simulate
async def test_running_orchestrator_refuses_an_empty_directory_after_a_catalog_loss(
    region, replica_count
):
    await region.write_value("t1")
    await asyncio.sleep(3)
    region.kill("db-1")
    snapshots = {node.name: node.snapshot_disk() for node in region.get_nodes("db-1")}
    region.restart_catalog(None)
    for name in snapshots:
        replace_disk(region, name, None)
    await asyncio.sleep(3)
    await region.wait_for("servers.add_server", region.fleet.servers[1])
    await asyncio.sleep(30)
    with pytest.raises(UnavailableError):
        await region.call("tenants.get_tenant", "t1")
    for name, snapshot in snapshots.items():
        replace_disk(region, name, snapshot)
    await region.wait_for_tenant("t1", server="db-1")
    await region.check_value("t1")


async def list_problem_kinds(region):
    return [problem.kind for problem in (await region.wait_for("region_admin.get_region")).problems]


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("restart_count", [0, 12])
@simulate
async def test_latest_disks_serve_after_a_run_with_empty_directories(
    region, replica_count, has_backup, restart_count
):
    """With `restart_count`, the real log can have the higher generation, and then leads."""
    for _ in range(restart_count):
        region.kill("db-1")
        region.start("db-1")
        await region.write_value("t1")
    snapshots = await run_with_empty_catalog_and_disks(region, has_backup)
    disks = dict(zip((node.name for node in region.get_nodes("db-1")), snapshots, strict=True))

    replace_disk(region, "db-1-1", disks.pop("db-1-1"))
    await asyncio.sleep(30)

    assert "member_log_foreign" in await list_problem_kinds(region)
    for name in ("db-1-2", "db-1-0"):
        replace_disk(region, name, disks[name])
        await asyncio.sleep(20)
    is_leading = (await region.wait_for_server("db-1")).healthy
    if not (has_backup and restart_count):  # There it depends on the order of the heartbeats.
        assert is_leading == bool(restart_count)
    if not is_leading:
        await region.call_with_core(accept_server_rollback, "db-1")
    await region.wait_for_tenant("t1", server="db-1")
    await region.check_value("t1")
    await region.wait_for_server("db-1", healthy=True)
    assert "member_log_foreign" not in await list_problem_kinds(region)


@simulate
async def test_rebuilt_catalog_reports_only_a_proven_recreation(region):
    await region.move_tenant("t0")
    await region.call("tenants.delete_tenant", "t3")
    await region.create_tenant("t3")
    region.restart_catalog(None)
    await region.wait_for_recovery()

    with pytest.raises(PreconditionFailedError):
        await region.call("tenants.delete_tenant", "t3", 1)
    with pytest.raises(RefusedError, match="repeat the request with epoch=2") as refusal:
        await region.call("tenants.delete_tenant", "t0", 1)
    assert not isinstance(refusal.value, PreconditionFailedError)
    await region.call("tenants.delete_tenant", "t0", 2)


@simulate
async def test_backup_does_not_restore_a_deleted_tenant_of_a_rebuilt_server(region):
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.call("tenants.delete_tenant", "t1")
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await region.wait_for("operations.get_operation", "rebuild", state="succeeded")
    await region.create_tenant("later", server="db-1")
    region.restart_catalog(None)
    await region.wait_for_recovery()
    await asyncio.sleep(5)  # Virtual time, in which each orchestrator starts its next session.

    # The recovery that the restore starts can end the session before the commit's reply.
    await region.fleet.retry_admin_call(lambda api: backup.restore_backup_page(api.core, page))

    await region.wait_for_recovery()
    assert "t1" not in await region.list_routes()
