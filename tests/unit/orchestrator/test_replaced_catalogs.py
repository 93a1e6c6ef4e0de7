"""A catalog's disk returns after an empty catalog has numbered a server's incarnations again."""

import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.catalog.keys import SERVERS
from tenantshift.dbserver.member import Member
from tenantshift.orchestrator.core import context as core
from tenantshift.protocol import admin
from tests.unit.orchestrator.region import simulate


def withhold_identity_from_standbys(monkeypatch):
    """As if no standby of db-1 sent a heartbeat after the server's confirmation."""
    receive_assignment = Member._receive_assignment

    def receive_without_identity(member, reply):
        if not member.build_report().is_serving:
            reply = replace(reply, assignment=replace(reply.assignment, catalog=None))
        receive_assignment(member, reply)

    monkeypatch.setattr(Member, "_receive_assignment", receive_without_identity)


def step_identity_clock_back(monkeypatch):
    generate_id = core.generate_id
    monkeypatch.setattr(
        core, "generate_id", lambda prefix, time, random: generate_id(prefix, time - 3600, random)
    )


def withhold_identity_after_clock_step(monkeypatch):
    withhold_identity_from_standbys(monkeypatch)
    step_identity_clock_back(monkeypatch)


def run_members_of_earlier_release(monkeypatch):
    """They store no `server_id`."""
    store_assignment = Member._store_assignment
    monkeypatch.setattr(
        Member,
        "_store_assignment",
        lambda member, stored: store_assignment(member, replace(stored, server_id=None)),
    )


def remove_identities(transaction):
    """As in a record of an earlier release."""
    server = transaction.get(SERVERS["db-1"])
    transaction.put(SERVERS["db-1"], replace(server, server_id=None))


@pytest.mark.parametrize(
    ("replica_count", "delay_seconds", "inject_fault", "is_earlier_release"),
    [
        (1, 0, None, False),
        (3, 3, None, False),
        (3, 0, None, False),
        (3, 0, withhold_identity_from_standbys, False),
        (1, 0, step_identity_clock_back, False),
        (3, 3, step_identity_clock_back, False),
        (3, 0, withhold_identity_after_clock_step, False),
        (1, 3, None, True),
        (3, 0, None, True),
        (1, 3, run_members_of_earlier_release, True),
    ],
)
@simulate
async def test_replaced_catalog_erases_no_tenant_of_its_successor(
    region, replica_count, delay_seconds, inject_fault, is_earlier_release, monkeypatch
):
    for name, spec_type in (("rebuild", admin.RebuildSpec), ("drain", admin.DrainSpec)):
        await region.call("operations.submit_operation", name, spec_type(servers=["db-1"]))
        await region.wait_for("operations.get_operation", name, state="succeeded")
    await asyncio.sleep(5)
    if is_earlier_release:
        await region.call("core.catalog.transact", [SERVERS["db-1"]], remove_identities)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    region.kill("db-1", "orchestrator")
    for node in region.get_nodes("db-1"):
        node.replace_disk(None)
    if inject_fault:
        inject_fault(monkeypatch)
    region.restart_catalog(None)
    region.start("db-1", "orchestrator")
    await region.wait_for("servers.add_server", region.fleet.servers[1])
    await asyncio.sleep(10)
    await region.wait_for_recovery(forget_absent_servers=True)  # The earlier disks are gone.
    await region.wait_for_server("db-1", healthy=True, incarnation=1)
    await region.create_tenant("later", server="db-1")
    await region.fleet.call_rows(lambda rows: rows.put_row("later", "table", b"key", b"value"))
    await asyncio.sleep(delay_seconds)  # Each member stores the identity from a heartbeat's reply.

    region.restart_catalog(catalog_snapshot)
    await asyncio.sleep(30)
    monkeypatch.undo()

    problems = (await region.wait_for("region_admin.get_region")).problems
    region.kill("db-1", "orchestrator")
    region.restart_catalog(None)
    region.start("db-1", "orchestrator")
    await region.wait_for_tenant("later", server="db-1")
    await region.wait_for_recovery()
    result = await region.fleet.call_rows(lambda rows: rows.get_row("later", "table", b"key"))
    assert result.value == b"value"
    assert any("a later catalog" in problem.message for problem in problems), problems
