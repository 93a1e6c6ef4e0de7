"""A host returns with an empty disk, for its member, its catalog or both."""

import asyncio

import pytest

from tenantshift.dbserver.jobs.messages import GetManifest
from tenantshift.protocol import admin
from tenantshift.protocol.errors import UnavailableError
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import Fleet


def test_reimaged_host_with_the_catalog_and_a_member_loses_no_write():
    async def reimage_host(fleet):
        row_id = ("t0", "notes", b"key")
        members = [node for node in fleet.members if node.server is fleet.servers[0]]
        removed, emptied, primary = sorted(
            members, key=lambda n: n.member.build_report().is_serving
        )
        reconnect = FaultInjector(fleet).isolate_node(removed)
        await fleet.wait_until_passing(
            lambda: fleet.call_rows(lambda rows: rows.put_row(*row_id, b"value"))
        )
        for node in fleet.nodes:
            if node is not removed:
                node.kill()
        for node in (fleet.catalog, emptied):
            node.replace_disk(None)
        for node in (fleet.catalog, *fleet.orchestrators, *fleet.app_servers, emptied):
            node.start()
        await fleet.retry_admin_call(lambda api: api.servers.add_server(fleet.servers[0]))  # `up`
        await asyncio.sleep(3)
        for node in fleet.members:
            if node not in members:
                node.start()
        reconnect()
        await asyncio.sleep(20)
        primary.start()
        await fleet.wait_until_passing(fleet.check_servers_ready)
        row = await fleet.wait_until_passing(
            lambda: fleet.call_rows(lambda rows: rows.get_row(*row_id))
        )
        assert row.value == b"value"

    Fleet(0, replica_count=3).run_scenario(reimage_host)


def test_tenants_of_a_stopped_server_are_not_denied_after_it_is_added_again():
    async def run_scenario(fleet):
        await asyncio.sleep(5)
        for node in (fleet.members[0], fleet.catalog):
            node.kill()
        fleet.catalog.replace_disk(None)
        fleet.catalog.start()
        await asyncio.sleep(20)
        await fleet.call_admin(lambda api: api.servers.add_server(fleet.servers[0]))
        await asyncio.sleep(1)
        with pytest.raises(UnavailableError, match="2 of 3 servers"):
            await fleet.call_admin(lambda api: api.tenants.get_tenant("t0"))

    Fleet(0, replica_count=1).run_scenario(run_scenario)


def test_primary_that_lacks_files_is_not_healthy():
    async def run_scenario(fleet):
        emptied, intact, send_request = *fleet.members[:2], fleet.network.call

        def fail_repairs(address, request, timeout_seconds):
            is_repair = isinstance(request, GetManifest)
            return send_request("absent" if is_repair else address, request, timeout_seconds)

        spec = admin.TenantSpec(name="seeded", server="db-0", file_count=2, size_bytes=600)
        await fleet.call_admin(lambda api: api.tenants.create_tenants([spec]))
        fleet.network.call = fail_repairs
        emptied.kill()
        emptied.replace_disk(None)
        emptied.start()
        await asyncio.sleep(5)
        for node in (intact, emptied):
            node.kill()
            node.start()
        await asyncio.sleep(2)
        view = await fleet.call_admin(lambda api: api.servers.get_server("db-0"))
        assert view.primary == emptied.name
        assert not view.members[0].healthy

    Fleet(0, replica_count=2).run_scenario(run_scenario)
