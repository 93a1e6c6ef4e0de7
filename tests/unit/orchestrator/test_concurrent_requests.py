"""An admin request checks its conditions in the transaction that acts on them."""

import asyncio
from unittest import mock

import pytest

from tenantshift.catalog.client import suspend_guards
from tenantshift.orchestrator.consistency import attempts
from tenantshift.orchestrator.consistency.revisions import RequestScope
from tenantshift.orchestrator.recovery import lost_server
from tenantshift.protocol import admin
from tenantshift.protocol.commands import GetCatalogVersion
from tenantshift.protocol.errors import RefusedError, StaleRevisionError, UnavailableError
from tenantshift.protocol.recovery import LossDeclaration
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import (
    accept_rollback,
    get_roles,
    replace_disk,
    wait_for_problems,
)


@simulate
async def test_request_whose_client_leaves_during_its_handler_changes_nothing(region):
    client_errors = []

    def check_client():
        if client_errors:
            raise client_errors[0]

    async def cordon_late(api):
        renewal_count = api.core.leases.renewal_count
        attempt = admin.RequestAttempt()
        async with api.request_fence.guard_request(attempt, renewal_count, check_client):
            await api.servers.cordon_servers(["db-0"])
            client_errors.append(UnavailableError("the client has left"))
            await api.servers.cordon_servers(["db-1"])

    with pytest.raises(UnavailableError, match="has left"):
        await region.fleet.call_admin(cordon_late)
    servers = await region.call("servers.list_servers")
    assert [server.state for server in servers] == ["cordoned", "active", "active"]


@simulate
async def test_refused_fill_uncordons_no_server(region):
    await region.call("servers.cordon_servers", ["db-0", "db-1"])
    region.kill("db-1")
    region.restart_catalog(region.fleet.catalog.snapshot_disk())
    await region.wait_for_server("db-0", healthy=True)
    spec = admin.FillSpec(servers=["db-0", "db-1"])
    with pytest.raises(UnavailableError, match="db-1 has not confirmed"):
        await region.call("operations.submit_operation", "fill", spec)
    assert (await region.call("servers.get_server", "db-0")).state == "cordoned"


@simulate
async def test_release_and_deletion_report_each_other(region):
    await region.call("tenants.delete_tenant", "t0")
    with pytest.raises(RefusedError, match="deleted before its release"):
        await region.call("tenants.release_tenant", CopyId("t0", 1), 1)
    await region.call("tenants.release_tenant", CopyId("t1", 1), 1)
    with pytest.raises(RefusedError, match="still exists"):
        await region.call("tenants.delete_tenant", "t1")


@simulate
async def test_release_keeps_the_prepared_copy_of_an_old_disk(region):
    (target,), snapshots = region.get_nodes("db-1"), []
    reached = region.arm_failpoint(
        "server.after_import_prepared", lambda node: snapshots.append(target.snapshot_disk())
    )
    move = await region.move_tenant()
    await reached
    region.kill("db-1")
    await region.call("tenants._start_deletion", CopyId("t0", move.epoch), "db-1", True)
    replace_disk(region, "db-1", snapshots[0])
    await accept_rollback(region, "db-1")
    await wait_for_problems(region, ("missing_copy", "t0"))
    assert get_roles(region, "db-1") == {move.epoch: "prepared"}


@simulate
async def test_server_whose_heartbeats_serve_is_not_declared_lost(region, monkeypatch):
    call = ServerClient.call

    async def fail_probe(client, endpoint, request, *arguments):
        if isinstance(request, GetCatalogVersion):
            raise UnavailableError("injected failure")
        return await call(client, endpoint, request, *arguments)

    monkeypatch.setattr(ServerClient, "call", fail_probe)
    declaration = LossDeclaration(incarnation=1, tenants=["t1"])
    with pytest.raises(RefusedError, match="is serving"):
        await region.call_with_core(lost_server.declare_server_lost, "db-1", declaration)


@simulate
async def test_tenant_that_arrives_during_a_loss_declaration_is_kept(region, monkeypatch):
    async def create_tenant_and_deny(core, server):
        await region.create_tenant("late", server="db-1")
        return False

    monkeypatch.setattr(lost_server, "_is_serving", create_tenant_and_deny)
    declaration = LossDeclaration(incarnation=1, tenants=["t1"])
    with pytest.raises(RefusedError, match="has changed"):
        await region.call_with_core(lost_server.declare_server_lost, "db-1", declaration)


def guard_request(api, subject, if_match=None):
    scope, count = RequestScope([subject], if_match), api.core.leases.renewal_count
    return api.request_fence.guard_request(admin.RequestAttempt(), count, lambda: None, scope)


async def accept_request(api, subject, if_match=None):
    async with guard_request(api, subject, if_match) as etag:
        return etag


@simulate
async def test_etag_does_not_recur_after_a_catalog_rollback(region):
    disk = region.fleet.catalog.snapshot_disk()
    lost_etag = await region.fleet.call_admin(lambda api: accept_request(api, "a"))
    region.restart_catalog(disk)
    await asyncio.sleep(30)
    assert await region.fleet.call_admin(lambda api: accept_request(api, "a")) != lost_etag
    with pytest.raises(StaleRevisionError):
        await region.fleet.call_admin(lambda api: accept_request(api, "a", lost_etag))


@simulate
async def test_conditional_request_stops_once_a_later_one_has_its_subject(region):
    async def cordon_slowly(api):
        async with guard_request(api, "a", await api.request_fence.read_etag()):
            for server, subject in (("db-0", "b"), ("db-1", "a")):
                with suspend_guards():
                    await accept_request(api, subject)
                await api.servers.cordon_servers([server])

    with pytest.raises(UnavailableError, match="later request"):
        await region.fleet.call_admin(cordon_slowly)
    servers = await region.call("servers.list_servers")
    assert [server.state for server in servers] == ["cordoned", "active", "active"]


@simulate
async def test_server_refuses_a_change_that_was_overtaken_after_its_last_check(region):
    async def send_both_changes(api):
        request = GetCatalogVersion(server="db-0", incarnation=1)

        async def pause_after_check(core):
            with mock.patch.object(attempts, "check_request_is_current", mock.AsyncMock()):
                await attempts.send_change(core, request, "t0")

        with mock.patch.object(attempts, "check_request_is_current", pause_after_check):
            await attempts.send_change(api.core, request, "t1")
            with pytest.raises(UnavailableError, match="overtaken"):
                await attempts.send_change(api.core, request, "t0")

    await region.fleet.call_admin(send_both_changes)
