import asyncio

import pytest

from tenantshift.protocol.errors import OutcomeUnknownError, TenantNotFoundError, UnavailableError
from tenantshift.protocol.routing import MAX_LOOKUP_TENANTS, Route
from tenantshift.protocol.types import Redirect, ServerEndpoint
from tenantshift.router.route_cache import RouteCache
from tests.simulation.loop import Process
from tests.unit.router.harness import TOKEN, Region, get_time, run_in_virtual_time


async def create_warm_region():
    region = Region()
    await asyncio.sleep(1)
    await region.put_row()
    region.source.requests.clear()
    return region


@run_in_virtual_time
async def test_redirect_delivers_the_token_while_the_control_plane_is_down():
    region = await create_warm_region()
    for orchestrator in region.orchestrators:
        orchestrator.pause()
    region.hand_off_tenant()
    assert (await region.put_row()).server == "target"
    assert [(request.epoch, request.token) for _, request in region.target.requests] == [(2, TOKEN)]


@run_in_virtual_time
async def test_target_is_probed_before_the_redirect():
    region = await create_warm_region()
    region.source.move_target = region.target.endpoint
    await region.put_row()
    await asyncio.sleep(0.1)
    assert region.target.contacted_indexes == {0}
    assert region.target.requests == []
    assert region.get_cached_epoch() == 1


@run_in_virtual_time
async def test_paused_target_does_not_delay_requests_to_the_source():
    region = await create_warm_region()
    region.source.move_target = region.target.endpoint
    region.target.members[0].pause()
    start_time = get_time()
    assert (await region.put_row()).server == "source"
    assert get_time() - start_time < 0.05


@run_in_virtual_time
async def test_cached_epoch_never_decreases():
    region = await create_warm_region()
    region.hand_off_tenant()
    await region.put_row()
    await region.router.lookups.look_up_tenant("acme", 1)
    await region.publish_routes(Route("acme", "source", 1), Route("acme", None, 1))
    assert region.get_cached_epoch() == 2


@run_in_virtual_time
async def test_feed_updates_and_deletes_only_cached_routes():
    region = await create_warm_region()
    await region.publish_routes(Route("acme", "target", 2), Route("other", "target", 2))
    assert (region.get_cached_epoch(), region.get_cached_epoch("other")) == (2, None)
    await region.publish_routes(Route("acme", None, 2))
    assert region.get_cached_epoch() is None


@run_in_virtual_time
async def test_feed_change_that_overtakes_a_lookup_is_kept():
    region = Region()
    region.lookup_delay_seconds = 0.5
    lookup = region.router.lookups.look_up_tenant("acme", 1)
    await asyncio.gather(lookup, region.publish_routes(Route("acme", "target", 2)))
    assert region.get_cached_epoch() == 2


@run_in_virtual_time
async def test_feed_reset_revalidates_cached_routes():
    region = await create_warm_region()
    region.place_tenant("acme", region.target, epoch=2)
    await region.publish_routes(is_reset=True)
    assert region.get_cached_epoch() == 2


@pytest.mark.parametrize("source_fault", [None, "kill", "pause"])
@run_in_virtual_time
async def test_stale_route_is_repaired_without_a_redirect(source_fault):
    region = await create_warm_region()
    await asyncio.sleep(1)
    region.place_tenant("acme", region.target, epoch=2)
    for member in region.source.members if source_fault else ():
        getattr(member, source_fault)()
    assert (await region.put_row()).server == "target"


@run_in_virtual_time
async def test_redirect_cycle_ends_with_a_refusal():
    region = await create_warm_region()
    region.hand_off_tenant()
    region.target.epochs.clear()
    region.target.redirects["acme"] = Redirect(region.source.endpoint, 1, TOKEN)
    with pytest.raises(UnavailableError):
        await region.put_row()


@run_in_virtual_time
async def test_concurrent_misses_share_lookups():
    region = Region()
    tenants = [f"tenant-{index}" for index in range(MAX_LOOKUP_TENANTS + 10)]
    for tenant in tenants:
        region.place_tenant(tenant, region.target, epoch=1)
    await asyncio.sleep(1)
    await asyncio.gather(*map(region.put_row, tenants * 2))
    assert list(map(len, region.lookups)) == [MAX_LOOKUP_TENANTS, 10]


@run_in_virtual_time
async def test_earlier_lookup_does_not_deny_a_tenant_created_since():
    region = Region()
    region.lookup_delay_seconds = 0.5
    earlier_write = asyncio.create_task(region.put_row("new"))
    await asyncio.sleep(0.1)
    region.place_tenant("new", region.target, epoch=1)
    assert (await region.put_row("new")).server == "target"
    assert isinstance(earlier_write.exception(), TenantNotFoundError)


@run_in_virtual_time
async def test_incomplete_catalog_neither_denies_a_tenant_nor_evicts_its_route():
    region = await create_warm_region()
    region.routes.clear()
    region.incomplete_reason = "recovering"
    await region.publish_routes(is_reset=True)
    assert region.get_cached_epoch() == 1
    with pytest.raises(UnavailableError):
        await region.put_row("other")


@pytest.mark.parametrize("paused_index", [0, 1])
@run_in_virtual_time
async def test_lookup_fails_over_from_a_paused_orchestrator(paused_index):
    region = Region()
    region.orchestrators[paused_index].pause()
    assert (await region.put_row()).server == "source"


@run_in_virtual_time
async def test_failover_repeats_reads_and_held_writes_but_no_write_in_flight():
    region = await create_warm_region()
    region.source.members[0].pause()
    sent_write = asyncio.create_task(region.put_row(value=b"sent"))
    sent_read = asyncio.create_task(region.rows.get_row("acme", "table", b"key"))
    await asyncio.sleep(0.3)
    held_write = asyncio.create_task(region.put_row(value=b"held"))
    await asyncio.sleep(1)
    region.source.generations[2] = 2
    await asyncio.sleep(0.3)
    assert isinstance(sent_write.exception(), OutcomeUnknownError)
    assert sent_read.result().server == held_write.result().server == "source"
    region.source.members[0].resume()
    await asyncio.sleep(0.1)
    await region.put_row(value=b"later")
    writes = [(index, request.value) for index, request in region.source.requests if request.value]
    assert writes == [(2, b"held"), (0, b"sent"), (2, b"later")]


@run_in_virtual_time
async def test_held_writes_find_a_successor_soon_and_with_few_retries():
    region = await create_warm_region()
    region.source.generations.clear()
    writes = asyncio.gather(*(region.put_row() for _ in range(100)))
    await asyncio.sleep(0.2)
    region.source.generations[2], promotion_time = 2, get_time()
    await writes
    assert get_time() - promotion_time < 0.1
    assert region.router.retry_count < 120


@run_in_virtual_time
async def test_isolated_primary_holds_no_client_for_five_seconds():
    region = await create_warm_region()
    region.network.blocked_links.add(("source-0", "test"))
    for expected_error in (OutcomeUnknownError, UnavailableError):
        start_time = get_time()
        with pytest.raises(expected_error):
            await region.put_row()
        assert get_time() - start_time < 5
    assert len(region.source.requests) == 1


@run_in_virtual_time
async def test_frozen_tenant_does_not_delay_other_tenants():
    region = await create_warm_region()
    region.place_tenant("frozen", region.source, epoch=1)
    region.source.delays["frozen"] = 1
    frozen_write = asyncio.create_task(region.put_row("frozen"))
    while not frozen_write.done():
        start_time = get_time()
        await region.put_row()
        assert get_time() - start_time < 0.01
    assert frozen_write.result().server == "source"
    assert region.source.contacted_indexes == {0}


@run_in_virtual_time
async def test_writes_succeed_when_a_round_trip_exceeds_every_probe_interval():
    region = await create_warm_region()
    region.network.latency_seconds = 0.6
    for _ in range(20):
        assert (await region.put_row()).server == "source"


@run_in_virtual_time
async def test_slow_first_reply_of_a_primary_causes_no_probe_of_its_standbys():
    region = Region()
    region.source.members[0].pause()
    write = asyncio.create_task(region.put_row())
    await asyncio.sleep(2)
    region.source.members[0].resume()
    assert (await write).server == "source"
    assert region.source.contacted_indexes == {0}


@run_in_virtual_time
async def test_only_one_of_several_slow_first_connections_causes_probes_of_standbys():
    region = Region()
    region.place_tenant("other", region.target, epoch=1)
    servers = (region.source, region.target)
    for server in servers:
        server.members[0].pause()
    await asyncio.gather(region.put_row(), region.put_row("other"), return_exceptions=True)
    assert sorted(len(server.contacted_indexes) for server in servers) == [0, 2]


@run_in_virtual_time
async def test_router_that_runs_late_does_not_probe_standbys():
    region = await create_warm_region()
    await asyncio.sleep(1)
    region.source.members[0].pause()
    caller = Process(asyncio.get_running_loop(), "caller")
    write = caller.create_task(region.put_row())
    for _ in range(4):
        await asyncio.sleep(0.01)
        caller.pause()
        await asyncio.sleep(0.6)
        caller.resume()
    region.source.members[0].resume()
    assert (await write).server == "source"
    assert region.source.contacted_indexes == {0}


@run_in_virtual_time
async def test_simultaneous_failovers_are_all_found_within_a_second():
    region = await create_warm_region()
    region.place_tenant("other", region.target, epoch=1)
    await region.put_row("other")
    await asyncio.sleep(1)
    servers = (region.source, region.target)
    for server in servers:
        server.members[0].pause()
    writes = asyncio.gather(region.put_row(), region.put_row("other"))
    await asyncio.sleep(1)
    for index, server in enumerate(servers):
        server.generations[2] = 2
        name, addresses = server.endpoint.name, server.endpoint.addresses
        region.endpoints[index] = ServerEndpoint(name, 1, 2, addresses[::-1])
    assert [result.server for result in await asyncio.wait_for(writes, 1)] == ["source", "target"]


@pytest.mark.parametrize("is_catalog_current", [True, False])
@run_in_virtual_time
async def test_first_request_finds_the_successor_of_a_paused_primary(is_catalog_current):
    region = Region()
    region.source.members[0].pause()
    start_time, write = get_time(), asyncio.create_task(region.put_row())
    await asyncio.sleep(1)
    region.source.generations[2] = 2
    if is_catalog_current:
        region.endpoints[0] = ServerEndpoint("source", 1, 2, region.source.endpoint.addresses[::-1])
    assert (await write).server == "source"
    assert get_time() - start_time < (2 if is_catalog_current else 3.4)


def test_full_cache_evicts_its_oldest_routes():
    cache = RouteCache(max_routes=3)
    for tenant in "abcde":
        cache.apply_redirect(tenant, Redirect(ServerEndpoint("db", 1, 1, ()), 1, TOKEN))
    assert cache.list_tenants() == ["c", "d", "e"]


@run_in_virtual_time
async def test_stale_route_from_an_orchestrators_cache_is_read_from_the_catalog():
    region = Region()
    await region.publish_routes()
    region.cached_routes = dict(region.routes)
    region.place_tenant("acme", region.target, epoch=2)
    assert (await region.put_row()).server == "target"
    assert len(region.source.requests) == 1
