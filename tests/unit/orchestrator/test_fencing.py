"""`declare-lost` stops a server before giving up its tenants, and `force-start` erases nothing."""

import asyncio
import io
import tarfile

import pytest

from tenantshift.orchestrator.recovery import lost_server
from tenantshift.orchestrator.recovery.forced_start import force_server_start
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.recovery import NotFencedError
from tenantshift.replication import promotion
from tests.simulation import nodes
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_open_bugs import count_acknowledged_writes
from tests.unit.orchestrator.test_recovery import declare_lost
from tests.unit.orchestrator.test_set_aside import list_archive_owners


async def remove_fence_hook(region):
    region.fleet.has_fence_hook = False
    region.kill("orchestrator")
    region.start("orchestrator")
    await region.wait_for_server("db-0", healthy=True)
    await asyncio.sleep(5)


async def isolate_from_orchestrators(region, *name_prefixes):
    await count_acknowledged_writes(region)  # Each router caches the route.
    region.fleet.network.blocked_links = {
        link
        for member in region.get_nodes(*name_prefixes)
        for other in region.fleet.orchestrators
        for link in ((member.name, other.name), (other.name, member.name))
    }
    await asyncio.sleep(10)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("is_mutated", [False, True], ids=["intact", "no_fence"])
@simulate
async def test_server_that_is_declared_lost_while_it_runs_acknowledges_no_write(
    region, replica_count, is_mutated, monkeypatch
):
    """history-16."""
    if is_mutated:
        monkeypatch.setattr(lost_server, "fence_server", lambda *_: asyncio.sleep(0))
    await isolate_from_orchestrators(region, "db-0")
    await declare_lost(region, "db-0")
    assert (await count_acknowledged_writes(region) > 0) == is_mutated


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("is_hook_failing", [False, True])
@simulate
async def test_silent_server_is_not_declared_lost_without_a_successful_hook(
    region, replica_count, is_hook_failing, monkeypatch
):
    async def fail_hook(*_):
        raise RefusedError("the hook failed")

    if is_hook_failing:
        monkeypatch.setattr(nodes, "run_hook", fail_hook)
    else:
        await remove_fence_hook(region)
    await isolate_from_orchestrators(region, "db-0")

    with pytest.raises(RefusedError, match="hook failed" if is_hook_failing else "did not answer"):
        await declare_lost(region, "db-0")

    region.fleet.network.blocked_links = set()
    await region.wait_for_server("db-0", healthy=True, tenant_count=2)
    await region.write_value()


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_refused_declaration_fences_no_member(region, replica_count):
    await remove_fence_hook(region)
    region.kill("db-0-0", "db-0-1")
    await asyncio.sleep(10)
    with pytest.raises(NotFencedError, match="db-0-0, db-0-1 did not answer"):
        await declare_lost(region, "db-0")
    region.start("db-0")
    await region.fleet.wait_until_passing(region.fleet.check_servers_ready)


@pytest.mark.parametrize("replica_count", [1, 3])
@simulate
async def test_acknowledged_fence_needs_no_hook_and_outlasts_a_power_loss(
    region, replica_count, monkeypatch
):
    await remove_fence_hook(region)
    await count_acknowledged_writes(region)
    monkeypatch.setattr(lost_server, "_is_serving", lambda *_: asyncio.sleep(0, False))
    catalog_snapshot = region.fleet.catalog.snapshot_disk()

    await declare_lost(region, "db-0")

    members = region.get_nodes("db-0")
    assert all(node.is_running() and not node.member.incarnation for node in members)
    for node in members:
        node.cut_power()
    region.restart_catalog(catalog_snapshot)  # It would promote a member again.
    region.start("db-0")
    await asyncio.sleep(20)
    assert await count_acknowledged_writes(region, attempt_count=5) == 0
    assert "has fenced" in (await region.call("servers.get_server", "db-0")).state_reason
    assert all(node.list_copy_directories() == ["t0.1", "t3.1"] for node in members)


def read_archives(node):
    contents = b""
    for name in node.list_archives():
        with tarfile.open(fileobj=io.BytesIO(node.volume.find_inode(name).contents)) as archive:
            contents += b"".join(archive.extractfile(e).read() for e in archive if e.isfile())
    return contents


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize("later_write_count", [0, 60])
@pytest.mark.parametrize("restarts_others", [False, True])
@pytest.mark.parametrize("is_mutated", [False, True], ids=["intact", "no_record"])
@simulate
async def test_absent_member_keeps_the_writes_that_a_forced_start_discarded(
    region, replica_count, later_write_count, restarts_others, is_mutated, monkeypatch
):
    """Both the catalog and one member are old, and no running process remembers the write."""

    def put_row(key, value):
        return region.fleet.wait_until_passing(
            lambda: region.fleet.call_rows(lambda rows: rows.put_row("t0", "other", key, value))
        )

    if is_mutated:
        monkeypatch.setattr(promotion, "_store_forced_starts", lambda *_: asyncio.sleep(0, True))
    members = sorted(region.get_nodes("db-0"), key=lambda n: n.member.build_report().is_serving)
    lagging, restored, absent = members
    await asyncio.sleep(3)
    catalog_snapshot, snapshot = region.fleet.catalog.snapshot_disk(), restored.snapshot_disk()
    lagging.kill()
    await put_row(b"key", b"discarded value")
    region.kill("db-0", "orchestrator")
    restored.replace_disk(snapshot)
    region.restart_catalog(catalog_snapshot)
    region.start(lagging.name, restored.name, "orchestrator")
    await asyncio.sleep(15)
    await region.call_with_core(force_server_start, "db-0")
    for index in range(later_write_count + 1):
        await put_row(b"later", b"%d" % index)
    if restarts_others:
        for node in (lagging, restored):
            node.cut_power()
            node.start()

    absent.start()
    await asyncio.sleep(30)

    assert (b"discarded value" in read_archives(absent)) != is_mutated
    if not is_mutated:
        await region.fleet.wait_until_passing(region.fleet.check_servers_ready)
        assert await list_archive_owners(region) == [absent.name]
        assert "discarded-log-after" in absent.list_archives()[0]
        result = await region.fleet.call_rows(lambda rows: rows.get_row("t0", "other", b"later"))
        assert result.value == b"%d" % later_write_count
        await region.wait_until_consistent()


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_forced_start_after_a_power_loss_discards_nothing(region, replica_count):
    await region.write_value()
    await asyncio.sleep(3)
    region.kill("db-0", "catalog")
    region.start("db-0-0", "db-0-1", "catalog")
    await asyncio.sleep(15)
    await region.call_with_core(force_server_start, "db-0")
    await region.write_value()

    region.start("db-0-2")

    await region.fleet.wait_until_passing(region.fleet.check_servers_ready)
    await region.check_value()
    assert await list_archive_owners(region) == []
