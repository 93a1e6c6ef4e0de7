import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.membership.failover import REPORTED_POSITIONS
from tenantshift.protocol import admin
from tenantshift.protocol.errors import (
    NotFoundError,
    PreconditionFailedError,
    RefusedError,
    TenantNotFoundError,
)
from tenantshift.protocol.types import CopyId
from tests.unit.orchestrator.region import simulate


@simulate
async def test_bulk_creation_stops_at_the_budget_and_can_be_repeated(region):
    specs = [
        admin.TenantSpec(name=f"n{index}", server="db-2", file_count=7) for index in range(130)
    ]
    await asyncio.sleep(2)
    free_file_count = 1000 - (await region.wait_for_server("db-2")).file_count
    results = await asyncio.gather(
        *(region.call("tenants.create_tenants", specs) for _ in range(2))
    )
    for result in results:
        assert len(result.tenants) == free_file_count // 10
        assert len(result.tenants) + len(result.errors) == len(specs)
    await region.wait_until_consistent()


@simulate
async def test_server_can_be_filled_to_its_tenant_limit(region):
    await region.call("servers.update_server", "db-2", admin.ServerUpdate(max_tenants=241))
    specs = [admin.TenantSpec(name=f"n{index}", server="db-2") for index in range(240)]
    assert (await region.call("tenants.create_tenants", specs)).errors == {}
    assert "extra" in (await region.create_tenant("extra", server="db-2")).errors


@simulate
async def test_first_report_that_counts_a_copy_names_it(region):
    reports = []
    reached = region.arm_failpoint(
        "server.after_creation_finished",
        lambda node: reports.append(node.member.build_report().usage),
    )
    await region.create_tenant("a", server="db-2")
    await reached
    assert reports[0].tenant_count == 2
    assert CopyId("a", 1) in reports[0].activated


@simulate
async def test_batch_with_the_largest_selectors_fits_its_transactions(region):
    labels = {f"{index:063}": "v" * 63 for index in range(64)}
    (member,) = region.get_nodes("db-2")
    member.server = replace(member.server, file_budget=2000)  # The checker reads this limit.
    update = admin.ServerUpdate(set_labels=labels, file_budget=2000)
    await region.call("servers.update_server", "db-2", update)
    specs = [admin.TenantSpec(name=f"{index:048}", selector=labels) for index in range(480)]
    calls = (region.call("tenants.create_tenants", specs[index::4]) for index in range(4))
    results = await asyncio.wait_for(asyncio.gather(*calls), 30)
    assert [result.errors for result in results] == [{}] * 4


@simulate
async def test_log_positions_of_removed_servers_are_dropped(region):
    await region.move_tenant("t1", "db-1", "db-2")
    await region.wait_for("servers.remove_server", "db-1")
    await region.write_value()
    await asyncio.sleep(5)
    positions = await region.call_with_core(
        lambda core: core.catalog.read_record(REPORTED_POSITIONS)
    )
    assert sorted(positions) == ["db-0", "db-2"]


@simulate
async def test_creation_that_the_server_refuses_is_compensated(region, monkeypatch):
    monkeypatch.setattr("tenantshift.catalog.admission._check_capacity", lambda *arguments: None)
    result = await region.create_tenant("large", server="db-2", file_count=2000)
    assert result.errors["large"].code == "file_budget_exceeded"
    await region.wait_until_consistent()
    (tenant,) = (await region.create_tenant("large", server="db-2")).tenants
    assert tenant.epoch == 2


@simulate
async def test_planner_places_a_tenant_by_its_selector(region):
    await region.call(
        "servers.update_server", "db-0", admin.ServerUpdate(set_labels={"disk": "ssd"})
    )
    (tenant,) = (await region.create_tenant("a", selector={"disk": "ssd"})).tenants
    assert tenant.server == "db-0"
    assert "b" in (await region.create_tenant("b", selector={"disk": "tape"})).errors


@simulate
async def test_creation_on_another_server_is_refused(region):
    assert (await region.create_tenant("t0", server="db-1")).errors["t0"].code == "conflict"
    assert (await region.create_tenant("a", server="db-9")).errors["a"].code == "not_found"


@pytest.mark.parametrize("side", ["before", "after"])
@simulate
async def test_creation_and_deletion_survive_their_orchestrator(region, side):
    reached = region.arm_failpoint(f"orchestrator.{side}_finish_creation", lambda n: n.kill())
    await region.wait_for("tenants.create_tenants", [admin.TenantSpec(name="a")], errors={})
    (await reached).start()
    await region.write_value("a")
    reached = region.arm_failpoint(f"orchestrator.{side}_finish_deletion", lambda n: n.kill())
    await region.wait_for("tenants.delete_tenant", "a")
    await reached
    assert "a" not in await region.list_routes()
    await region.wait_until_consistent()


@simulate
async def test_deletion_cancels_a_move_and_the_name_continues_its_epochs(region):
    move = await region.kill_during_move("server.after_import_started", "db-1")
    await region.call("tenants.delete_tenant", "t0")
    with pytest.raises(TenantNotFoundError):
        await region.call("tenants.get_tenant", "t0")
    (tenant,) = (await region.create_tenant("t0", server="db-0")).tenants
    assert tenant.epoch == move.epoch + 1
    with pytest.raises(PreconditionFailedError):
        await region.call("tenants.delete_tenant", "t0", move.source_epoch)
    region.start("db-1")
    await region.wait_until_consistent()


@simulate
async def test_pinned_tenant_moves_only_after_it_is_unpinned(region):
    await region.call("tenants.update_tenant", "t0", admin.TenantUpdate(pinned=True))
    with pytest.raises(RefusedError):
        await region.start_move()
    await region.call("tenants.update_tenant", "t0", admin.TenantUpdate(pinned=False))
    await region.move_tenant()


@simulate
async def test_tenant_pages_follow_the_cursor(region):
    first = await region.call("tenants.list_tenants", admin.TenantQuery(server="db-0", limit=1))
    query = admin.TenantQuery(server="db-0", after=first.next_cursor)
    last = await region.call("tenants.list_tenants", query)
    assert [tenant.name for tenant in first.items + last.items] == ["t0", "t3"]
    assert last.next_cursor is None


@simulate
async def test_budget_below_the_unreported_usage_is_refused_by_the_server(region):
    await asyncio.sleep(2)
    reported = (await region.wait_for_server("db-0")).file_count
    await region.write_value()
    for budget in (reported - 1, reported):
        with pytest.raises(RefusedError):
            await region.call(
                "servers.update_server", "db-0", admin.ServerUpdate(file_budget=budget)
            )
    await region.wait_for_server("db-0", file_budget=1000, file_count=reported + 1)


@simulate
async def test_limits_reach_a_server_when_it_returns(region):
    region.kill("db-0")
    view = await region.call("servers.update_server", "db-0", admin.ServerUpdate(file_budget=500))
    assert view.file_budget == 1000
    region.start("db-0")
    await region.wait_for_server("db-0", file_budget=500)


@simulate
async def test_cordon_with_an_unknown_name_changes_no_server(region):
    with pytest.raises(NotFoundError):
        await region.call("servers.cordon_servers", ["db-0", "db-9"])
    assert (await region.wait_for_server("db-0")).state == "active"


@simulate
async def test_uncordon_unseals_a_drained_server(region):
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-1"]))
    await region.wait_for_server("db-1", state="drained")
    await region.call("servers.uncordon_servers", ["db-1"])
    await region.move_tenant()


@simulate
async def test_drained_server_is_sealed_again_after_it_is_reimaged(region):
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-1"]))
    await region.wait_for_server("db-1", state="drained")
    region.kill("db-1")
    region.get_nodes("db-1")[0].replace_disk(None)
    region.start("db-1")
    await region.wait_for_server("db-1", state="drained", incarnation=2)
    await region.wait_until_consistent()


@simulate
async def test_removal_needs_an_empty_server_and_resolved_moves(region):
    with pytest.raises(RefusedError):
        await region.call("servers.remove_server", "db-1")
    await region.move_tenant("t1", "db-1", "db-2")
    move = await region.kill_during_move("server.after_import_started", "db-1")
    with pytest.raises(RefusedError):
        await region.call("servers.remove_server", "db-1")
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for("servers.remove_server", "db-1")
    await region.wait_for_move(move, "rolled_back")

    region.start("db-1")
    await asyncio.sleep(5)
    assert len(await region.call("servers.list_servers")) == 2
    await region.call("servers.add_server", region.fleet.servers[1])
    await region.wait_for_server("db-1", healthy=True, incarnation=2)
    await region.move_tenant()
    await region.wait_until_consistent()
