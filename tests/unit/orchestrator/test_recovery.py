import asyncio

import pytest

from tenantshift.catalog.admission import AdmissionError
from tenantshift.orchestrator.recovery import backup, lost_server
from tenantshift.orchestrator.recovery.unexpected_copies import delete_unexpected_copy
from tenantshift.protocol import admin
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.protocol.recovery import LossDeclaration
from tenantshift.protocol.types import CopyId
from tests.unit.orchestrator.region import simulate


async def declare_lost(region, server):
    for node in region.get_nodes(server):
        if incarnation := node.member.incarnation:
            region.fleet.checker.ended_copies.update(incarnation.engine.store.ledger.state.copies)
    report = await region.call_with_core(lost_server.build_loss_report, server)
    names = [tenant.name for tenant in report.tenants]
    declaration = LossDeclaration(incarnation=report.incarnation, tenants=names)
    await region.call_with_core(lost_server.declare_server_lost, server, declaration)
    return names


async def wait_for_server_count(region, expected_count):
    await region.wait_for("region_admin.run_audit", server_count=expected_count)
    await region.wait_until_consistent()


@simulate
async def test_restart_with_the_latest_disk_needs_no_recovery(region):
    region.kill("db-2")
    region.restart_catalog(region.fleet.catalog.snapshot_disk())
    await asyncio.sleep(5)
    await region.move_tenant()
    with pytest.raises(UnavailableError, match="db-2 has not confirmed"):
        await region.call("servers.cordon_servers", ["db-2"])
    with pytest.raises(UnavailableError, match="db-2 has not confirmed"):
        await region.create_tenant("a", server="db-0")
    region.start("db-2")
    await region.wait_for("servers.cordon_servers", ["db-2"])
    assert (await region.call("region_admin.get_region")).moves_paused_reason is None


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("restarted", [(), ("orchestrator",), ("orchestrator", "db")], ids=str)
@pytest.mark.parametrize("disk", ["old", "empty"])
@simulate
async def test_lost_commits_are_rebuilt_from_the_servers(region, disk, restarted, replica_count):
    snapshot = region.fleet.catalog.snapshot_disk() if disk == "old" else None
    await region.move_tenant()
    await region.write_value()
    await region.create_tenant("created", server="db-2")
    await region.call("tenants.delete_tenant", "t2")
    update = admin.ServerUpdate(file_budget=900, set_labels={"platform": "new"})
    await region.call("servers.update_server", "db-1", update)
    await asyncio.sleep(3)
    expected_routes = await region.list_routes()

    region.kill(*restarted)
    region.restart_catalog(snapshot)
    region.start(*restarted)
    await asyncio.sleep(20)
    with pytest.raises(AdmissionError, match="the catalog was rebuilt"):
        await region.start_move("t3")
    await region.wait_for_recovery()

    assert await region.list_routes() == expected_routes
    await region.check_value()
    await region.wait_for_server("db-1", file_budget=900, labels={"platform": "new"})
    assert (await region.create_tenant("t2")).tenants[0].epoch == 2
    assert (await region.move_tenant("t0", "db-1", "db-0")).epoch == 3
    await region.wait_until_consistent()


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize(
    ("record", "expected_server"),
    [
        ("import_started", "db-0"),
        ("export_started", "db-0"),
        ("import_prepared", "db-0"),
        ("handoff_committed", "db-1"),
        ("import_activated", "db-1"),
        ("retired_copy_dropped", "db-1"),
    ],
)
@simulate
async def test_recovery_resolves_a_move_that_the_catalog_lost(
    region, disk, record, expected_server
):
    snapshot = region.fleet.catalog.snapshot_disk() if disk == "old" else None
    await region.kill_during_move(f"server.after_{record}", "catalog", "orchestrator", "db")
    # The servers must not finish the move by themselves.
    region.fleet.network.blocked_links |= {("db-0-0", "db-1-0"), ("db-1-0", "db-0-0")}
    region.restart_catalog(snapshot)
    region.start("orchestrator", "db")
    await region.wait_for_recovery()
    await region.wait_until_consistent()
    await region.wait_for_tenant("t0", server=expected_server)
    await region.check_value()
    assert (await region.move_tenant("t0", expected_server, "db-2")).epoch == 3


@simulate
async def test_recovery_discards_an_unfinished_creation(region):
    reached = region.arm_failpoint("server.after_creation_started", lambda node: region.kill(""))
    creation = asyncio.create_task(region.create_tenant("a", file_count=3))
    await reached
    creation.cancel()
    region.restart_catalog(None)
    region.start("")
    await region.wait_for_recovery()
    await region.wait_until_consistent()
    assert "a" not in await region.list_routes()


@pytest.mark.parametrize(
    "step", ["after_recovery_fence", "after_recovery_placements", "before_finish_recovery"]
)
@pytest.mark.parametrize("fault", ["kill", "pause", "wipe catalog"])
@simulate
async def test_interrupted_recovery_starts_over(region, step, fault):
    actions = {
        "kill": lambda node: node.kill(),
        "pause": lambda node: node.process.pause(),
        "wipe catalog": lambda node: region.restart_catalog(None),
    }
    reached = region.arm_failpoint(f"orchestrator.{step}", actions[fault])
    region.restart_catalog(None)
    node = await reached
    await region.wait_for_recovery()
    await region.move_tenant()
    node.start()
    await asyncio.sleep(15)
    await region.wait_for_tenant("t0", server="db-1")
    await region.wait_until_consistent()


@simulate
async def test_servers_registered_again_in_an_empty_catalog_are_recovered(region):
    expected_routes = await region.list_routes()
    region.kill("db", "orchestrator")
    region.restart_catalog(None)
    region.start("orchestrator")
    for spec in region.fleet.servers:
        await region.wait_for("servers.add_server", spec)
    with pytest.raises(UnavailableError):
        await region.call("tenants.get_tenant", "t0")
    region.start("db")
    await region.wait_for_recovery()
    assert await region.list_routes() == expected_routes


@simulate
async def test_server_that_missed_a_recovery_causes_another(region):
    expected_routes = await region.list_routes()
    region.kill("db-2", "orchestrator")
    region.restart_catalog(None)
    region.start("orchestrator")
    await asyncio.sleep(20)
    await region.wait_for_tenant("t0")
    with pytest.raises(UnavailableError, match="2 of 3 servers"):
        await region.call("tenants.get_tenant", "t2")
    with pytest.raises(RefusedError, match=r"2 of 3 servers.*--forget-absent-servers"):
        await region.call("region_admin.update_region", admin.RegionUpdate(moves_paused=False))
    with pytest.raises(UnavailableError, match="2 of 3 servers"):
        await region.call("tenants.get_tenant", "t2")
    update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=True)
    await region.call("region_admin.update_region", update)
    await region.create_tenant("created", server="db-0")
    expected_routes["created"] = ("db-0", 1)
    region.start("db-2")
    await region.wait_for_recovery()
    assert await region.list_routes() == expected_routes


@simulate
async def test_old_catalog_does_not_call_a_refilled_server_drained(region):
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-1"]))
    await region.wait_for_server("db-1", state="drained")
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call("servers.uncordon_servers", ["db-1"])
    await region.move_tenant()
    region.kill("db-1")
    region.restart_catalog(snapshot)
    await asyncio.sleep(10)
    assert (await region.wait_for_server("db-1")).state != "drained"
    region.start("db-1")
    await region.wait_for_recovery()
    await region.wait_for_server("db-1", state="cordoned", tenant_count=1)


@simulate
async def test_old_catalog_accepts_the_empty_disk_of_a_new_incarnation(region):
    snapshot = region.fleet.catalog.snapshot_disk()
    reached = region.arm_failpoint("replication.before_promotion", lambda _: region.kill("catalog"))
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await reached
    region.restart_catalog(snapshot)
    await region.wait_for_recovery()
    await region.wait_for_server("db-1", healthy=True, incarnation=2)
    await region.wait_until_consistent()


@simulate
async def test_backup_restores_intent_but_not_old_routes(region):
    await region.call("servers.cordon_servers", ["db-2"])
    await region.call("tenants.update_tenant", "t1", admin.TenantUpdate(pinned=True))
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.move_tenant()
    await region.call("tenants.delete_tenant", "t3")
    expected_routes = await region.list_routes()
    region.restart_catalog(None)
    await region.fleet.retry_admin_call(lambda api: backup.restore_backup_page(api.core, page))
    await region.wait_for_recovery()
    assert await region.list_routes() == expected_routes
    await region.wait_for_server("db-2", state="cordoned")
    await region.wait_for_tenant("t1", pinned=True)
    await region.wait_until_consistent()


@simulate
async def test_recovery_waits_for_a_server_until_it_is_declared_lost(region):
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.kill_during_move("server.after_handoff_committed", "db-1", "catalog")
    region.restart_catalog(snapshot)
    await asyncio.sleep(60)
    assert "waiting for db-1" in (await region.call("region_admin.get_region")).recovery_reason
    await declare_lost(region, "db-1")
    await region.wait_for_recovery()
    await wait_for_server_count(region, 2)
    assert await region.list_routes() == {"t0": ("db-0", 3), "t2": ("db-2", 1), "t3": ("db-0", 1)}
    await region.check_value()


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(
    ("lost", "record", "expected_route"),
    [
        (["db-1"], "import_started", ("db-0", 1)),
        (["db-1"], "handoff_committed", ("db-0", 3)),
        (["db-0"], "export_started", None),
        (["db-0"], "import_prepared", ("db-1", 3)),
        (["db-0"], "import_activated", ("db-1", 2)),
        (["db-0", "db-1"], "import_activated", None),
    ],
)
@simulate
async def test_move_of_a_lost_server_continues_from_the_surviving_copy(
    region, lost, record, expected_route, replica_count
):
    await region.kill_during_move(f"server.after_{record}", *lost)
    for server in lost:
        await declare_lost(region, server)
    await wait_for_server_count(region, 3 - len(lost))
    assert (await region.list_routes()).get("t0") == expected_route
    if expected_route:
        await region.check_value()
        await region.write_value()


@simulate
async def test_published_move_is_reversed_if_the_retired_copy_still_exists(region):
    move = await region.kill_during_move("orchestrator.before_publish", "db-0")
    await region.wait_for_move(move, "published")
    region.kill("db-1")
    assert await declare_lost(region, "db-1") == ["t0", "t1"]
    await asyncio.sleep(5)
    region.start("db-0")
    await wait_for_server_count(region, 2)
    await region.wait_for_tenant("t0", server="db-0", epoch=3)
    await region.check_value()


@simulate
async def test_serving_server_or_unlisted_tenant_is_never_declared_lost(region):
    with pytest.raises(RefusedError, match="is serving"):
        await declare_lost(region, "db-0")
    region.kill("db-0")
    declaration = LossDeclaration(incarnation=1, tenants=["t0"])
    with pytest.raises(RefusedError, match="has changed"):
        await region.call_with_core(lost_server.declare_server_lost, "db-0", declaration)


async def lose_source_and_catalog_after_handoff(region):
    await region.kill_during_move("server.after_handoff_committed", "")
    region.get_nodes("db-0")[0].replace_disk(None)
    region.restart_catalog(None)
    region.start("")
    await region.wait_for("servers.add_server", region.fleet.servers[0])
    await region.wait_for_recovery(forget_absent_servers=True)  # The disk of db-0 is lost.
    await asyncio.sleep(10)


@simulate
async def test_recovery_keeps_a_prepared_import_that_is_the_only_copy(region):
    await lose_source_and_catalog_after_handoff(region)
    (mismatch,) = (await region.call("region_admin.run_audit")).mismatches
    assert (mismatch.server, mismatch.tenant, mismatch.kind) == ("db-1", "t0", "unexpected_copy")


@simulate
async def test_operator_deletes_an_unexpected_copy(region):
    await lose_source_and_catalog_after_handoff(region)
    await region.call_with_core(delete_unexpected_copy, "db-1", CopyId("t0", 2))
    assert (await region.call("region_admin.run_audit")).mismatches == []
    with pytest.raises(NotFoundError):
        await region.call_with_core(delete_unexpected_copy, "db-1", CopyId("t0", 2))


@simulate
async def test_copy_that_is_in_use_is_never_deleted(region):
    move = await region.kill_during_move("server.after_handoff_committed", "db-0")
    with pytest.raises(RefusedError, match="open workflow"):
        await region.call_with_core(delete_unexpected_copy, "db-1", CopyId("t0", 2))
    region.start("db-0")
    await region.wait_for_move(move, "succeeded")
    with pytest.raises(RefusedError, match="live copy"):
        await region.call_with_core(delete_unexpected_copy, "db-1", CopyId("t0", 2))
    await region.check_value()
