"""The route feed and route lookups, on the memory store in virtual time."""

import asyncio
from random import Random

import pytest

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement
from tenantshift.catalog.store import MAX_READ_KEYS, StoreSession, Transaction
from tenantshift.orchestrator.routing import feed as route_feed
from tenantshift.orchestrator.routing import recent_routes
from tenantshift.orchestrator.routing.lookup import MAX_QUEUE_SECONDS, RouteLookup
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.routing import FeedCursor, ListRoutes, LookupRoutes, Route
from tenantshift.protocol.types import ServerEndpoint
from tests.support.memory_store import MemoryStore
from tests.unit.router.harness import get_time, run_in_virtual_time


class FakeFleet:
    def __init__(self):
        self.servers = {name: ServerEndpoint(name, 1, 1, ()) for name in ("db-0", "db-1")}
        self.is_recovering = False

    def get_endpoint(self, server):
        return server

    def check_catalog_complete(self):
        if self.is_recovering:
            raise UnavailableError("recovering")


class SlowStore(MemoryStore):
    reply_delay_seconds = 0
    read_count = 0

    async def read_keys(self, boot_id, keys):
        self.read_count += bool(keys)
        snapshot = await super().read_keys(boot_id, keys)
        await asyncio.sleep(self.reply_delay_seconds)
        return snapshot


class Services:
    def __init__(self, store):
        self.store, self.fleet = store, FakeFleet()
        self._session = StoreSession(store, store.boot_id)
        cache = recent_routes.RecentRoutes()
        self.feed = route_feed.RouteFeed(self._session, self.fleet, cache)
        catalog = Catalog(self._session, Environment(None, Random(0)), "orchestrator")
        self.lookup = RouteLookup(catalog, self.fleet, cache)
        self.tasks = [asyncio.create_task(service.run()) for service in (self.feed, self.lookup)]

    async def place_tenants(self, tenants, server="db-0", epoch=1, **fields):
        value = PLACEMENTS.encode(Placement(server=server, epoch=epoch, **fields))
        await self._session.commit(
            Transaction({}, {PLACEMENTS[name].path: value for name in tenants})
        )


async def start_services(store=None):
    services = Services(store or SlowStore())
    await asyncio.sleep(1)
    return services, (await services.feed.poll_changes(None, 0)).cursor


@run_in_virtual_time
async def test_poll_waits_for_a_change_of_route():
    services, cursor = await start_services()
    poll = asyncio.create_task(services.feed.poll_changes(cursor, 30))
    await services.place_tenants(["acme"], workflow_id="open-move")
    await asyncio.sleep(1)
    await services.place_tenants(["acme"], "db-1", 2)
    publication_time = get_time()
    changes = await poll
    assert get_time() - publication_time < 0.1
    assert changes.routes == [Route("acme", "db-1", 2)]
    assert changes.endpoints == [services.fleet.servers["db-1"]]


@run_in_virtual_time
async def test_new_tenants_are_omitted_only_on_request_and_still_advance_the_cursor():
    services, cursor = await start_services()
    await services.place_tenants(["new"])
    await asyncio.sleep(1)
    start_time = get_time()
    omitting = await services.feed.poll_changes(cursor, 30, omits_new_tenants=True)
    complete = await services.feed.poll_changes(cursor, 30)
    assert (omitting.routes, complete.routes) == ([], [Route("new", "db-0", 1)])
    assert (omitting.cursor, get_time()) == (complete.cursor, start_time)
    await services.place_tenants(["new"], None, 1)
    await services.place_tenants(["new"], "db-1", 2)
    await asyncio.sleep(1)
    changes = await services.feed.poll_changes(cursor, 30, omits_new_tenants=True)
    assert changes.routes == [Route("new", None, 1), Route("new", "db-1", 2)]


@run_in_virtual_time
async def test_cursor_is_valid_at_another_orchestrator_of_the_same_boot():
    first, _ = await start_services()
    second, cursor = await start_services(first.store)
    await second.place_tenants(["acme"], None, 3)
    assert (await first.feed.poll_changes(cursor, 1)).routes == [Route("acme", None, 3)]
    assert (await first.feed.poll_changes(FeedCursor("old", cursor.revision), 1)).is_reset
    late, _ = await start_services(first.store)
    assert (await late.feed.poll_changes(cursor, 1)).is_reset


@run_in_virtual_time
async def test_backlog_is_paged_without_splitting_a_transaction(monkeypatch):
    monkeypatch.setattr(route_feed, "MAX_REPLY_ROUTES", 2)
    services, cursor = await start_services()
    for tenants in ("abcd", "ef"):
        await services.place_tenants(tenants)
    first = await services.feed.poll_changes(cursor, 1)
    second = await services.feed.poll_changes(first.cursor, 1)
    assert [(len(page.routes), page.has_more) for page in (first, second)] == [
        (4, True),
        (2, False),
    ]


@pytest.mark.parametrize(("feed_retention", "store_retention"), [(2, 100), (100, 2)])
@run_in_virtual_time
async def test_cursor_older_than_the_retained_changes_is_reset(
    monkeypatch, feed_retention, store_retention
):
    monkeypatch.setattr(route_feed, "RETAINED_CHANGE_COUNT", feed_retention)
    services, cursor = await start_services(SlowStore(retained_change_count=store_retention))
    for tenant in "abcdef":
        await services.place_tenants([tenant])
    assert (await services.feed.poll_changes(cursor, 1)).is_reset


@run_in_virtual_time
async def test_lag_is_the_age_of_the_oldest_unapplied_change():
    services, cursor = await start_services()
    for tenant in "ab":
        await services.place_tenants([tenant])
        await asyncio.sleep(10)
    assert services.feed.get_lag_seconds(cursor) == pytest.approx(20, abs=0.1)
    assert services.feed.get_lag_seconds((await services.feed.poll_changes(cursor, 0)).cursor) == 0


@run_in_virtual_time
async def test_concurrent_lookups_share_one_read():
    services, _ = await start_services()
    await services.place_tenants("abc")
    replies = await asyncio.gather(
        *(services.lookup.look_up_routes(LookupRoutes([t])) for t in "abc")
    )
    assert [reply.routes for reply in replies] == [[Route(tenant, "db-0", 1)] for tenant in "abc"]
    assert services.store.read_count == 1


@run_in_virtual_time
async def test_tenant_is_denied_only_by_a_complete_catalog():
    services, _ = await start_services()
    await services.place_tenants(["unmirrored"], "db-9")
    look_up_routes = services.lookup.look_up_routes
    assert (await look_up_routes(LookupRoutes(["absent"]))).incomplete_reason is None
    assert (await look_up_routes(LookupRoutes(["unmirrored"]))).incomplete_reason
    services.fleet.is_recovering = True
    assert (await look_up_routes(LookupRoutes(["absent"]))).incomplete_reason


@run_in_virtual_time
async def test_recovery_that_ends_during_a_lookup_does_not_hide_a_tenant():
    services, _ = await start_services()
    services.fleet.is_recovering, services.store.reply_delay_seconds = True, 0.2
    reply = services.lookup.look_up_routes(LookupRoutes(["acme"]))
    await asyncio.sleep(0.1)
    await services.place_tenants(["acme"])
    services.fleet.is_recovering = False
    assert (await reply).routes == [Route("acme", "db-0", 1)]


@run_in_virtual_time
async def test_overload_refuses_lookups_that_have_queued_too_long():
    services, _ = await start_services()
    await services.place_tenants(["acme"])
    services.store.reply_delay_seconds = 2 * MAX_QUEUE_SECONDS
    lookups = [services.lookup.look_up_routes(LookupRoutes(["acme"] * 250)) for _ in range(20)]
    replies = await asyncio.gather(*lookups, return_exceptions=True)
    assert replies[0].routes
    assert isinstance(replies[-1], UnavailableError)


@run_in_virtual_time
async def test_list_continues_past_a_page_of_deleted_tenants():
    services, _ = await start_services()
    await services.place_tenants([f"deleted-{index}" for index in range(MAX_READ_KEYS)], None)
    await services.place_tenants(["live"])
    assert (await services.lookup.list_routes(ListRoutes())).routes == [Route("live", "db-0", 1)]
    assert (await services.lookup.list_routes(ListRoutes("live"))).routes == []


@run_in_virtual_time
async def test_repeated_lookup_is_cached_until_the_route_changes():
    services, cursor = await start_services()
    await services.place_tenants(["acme"])
    await asyncio.sleep(1)
    request = LookupRoutes(["acme"], cursor)
    assert services.feed.find_cached_reply(request) is None
    reply = await services.lookup.look_up_routes(LookupRoutes(["acme", "absent"]))
    assert services.feed.find_cached_reply(request) == reply
    for uncached in (
        LookupRoutes(["acme"]),
        LookupRoutes(["acme", "absent"], cursor),
        LookupRoutes(["acme"], FeedCursor("old", cursor.revision)),
        LookupRoutes(["acme"], FeedCursor(cursor.boot_id, cursor.revision + 100)),
    ):
        assert services.feed.find_cached_reply(uncached) is None
    await services.place_tenants(["acme"], "db-1", 2)
    await asyncio.sleep(1)
    assert services.feed.find_cached_reply(request) is None


@run_in_virtual_time
async def test_route_that_changes_during_its_lookup_is_not_cached():
    services, cursor = await start_services()
    await services.place_tenants(["acme"])
    await asyncio.sleep(1)
    services.store.reply_delay_seconds = 0.5
    reply = services.lookup.look_up_routes(LookupRoutes(["acme"]))
    await asyncio.sleep(0.1)
    await services.place_tenants(["acme"], "db-1", 2)
    assert (await reply).routes == [Route("acme", "db-0", 1)]
    assert services.feed.find_cached_reply(LookupRoutes(["acme"], cursor)) is None


@run_in_virtual_time
async def test_least_recently_used_route_is_evicted(monkeypatch):
    monkeypatch.setattr(recent_routes, "MAX_ROUTE_COUNT", 2)
    services, cursor = await start_services()
    await services.place_tenants("abc")
    await asyncio.sleep(1)
    await services.lookup.look_up_routes(LookupRoutes(["a", "b"]))
    assert services.feed.find_cached_reply(LookupRoutes(["a"], cursor))
    await services.lookup.look_up_routes(LookupRoutes(["c"]))
    assert services.feed.find_cached_reply(LookupRoutes(["a", "c"], cursor))
    assert services.feed.find_cached_reply(LookupRoutes(["b"], cursor)) is None
