"""Which gateways an orchestrator lists, reports and puts in a tenant's URL."""

import asyncio
import math
from collections import Counter
from random import Random

from tenantshift.catalog.keys import generate_id, parse_id_time
from tenantshift.orchestrator.core import gateway_registry
from tenantshift.protocol.gateways import AnnounceGateway, GatewayAddress

RUNNING, LOST = GatewayAddress("running:1", "running:2"), GatewayAddress("lost:1", "lost:2")


async def test_silent_gateway_is_reported_until_no_other_lists_it(monkeypatch):
    def announce(*peers):
        digest = bytes(len(peers))
        if not registry.add_announcement(AnnounceGateway(RUNNING, [], digest, None)):
            assert registry.add_announcement(AnnounceGateway(RUNNING, [], digest, peers))

    registry, now = gateway_registry.GatewayRegistry(), asyncio.get_running_loop().time()
    monkeypatch.setattr(registry, "_get_time", lambda: now)

    announce(RUNNING, LOST)
    announce(RUNNING)  # It has restarted with the new fleet file.
    assert registry.list_gateways() == [RUNNING, LOST]
    assert [problem.subject for problem in registry.list_problems()] == [LOST.sql]

    now += gateway_registry.ANNOUNCEMENT_TIMEOUT_SECONDS + 1
    announce(RUNNING)
    assert (registry.list_gateways(), registry.list_problems()) == ([RUNNING], [])


def test_urls_spread_the_tenants_and_have_a_fallback_on_another_host():
    gateways = [GatewayAddress(f"{host}:{port}", "") for host in "ab" for port in (1, 2)]
    urls = [gateway_registry.choose_url_gateways(gateways, f"t{index}") for index in range(1000)]
    assert all(first.sql[0] != fallback.sql[0] for first, fallback in urls)
    assert min(Counter(first for first, _ in urls)[gateway] for gateway in gateways) > 200
    assert gateway_registry.choose_url_gateways(gateways[::-1], "t0") == urls[0]


async def test_added_gateway_is_only_in_the_urls_of_later_tenants():
    registry = gateway_registry.GatewayRegistry()
    first, second, added = (GatewayAddress(f"{host}:1", f"{host}:2") for host in "abc")
    for sender, times in ((added, (900, 900, 900)), (first, (100, 100)), (second, (130, 130, 950))):
        peers = (first, second, added)[: len(times)]
        registry.add_announcement(AnnounceGateway(sender, [], sender.sql.encode(), peers, times))
    assert registry.list_url_candidates() == {
        -math.inf: [first, second],
        900 + gateway_registry.JOIN_DELAY_SECONDS: [first, second, added],
    }


def test_tenant_id_has_its_creation_time():
    assert parse_id_time(generate_id("creation", 1_800_000_000.25, Random(0))) == 1_800_000_000.25
    assert parse_id_time("") == 0


async def test_gateway_counts_as_removed_only_if_another_has_dropped_it():
    registry = gateway_registry.GatewayRegistry()
    registry.add_announcement(AnnounceGateway(RUNNING, [], b"1", (RUNNING,)))
    assert not registry.is_removed(LOST)
    registry.add_announcement(AnnounceGateway(RUNNING, [], b"2", (RUNNING,), (0,), (LOST.sql,)))
    assert registry.is_removed(LOST)
    registry.add_announcement(AnnounceGateway(LOST, [], b"3", (RUNNING, LOST)))
    assert not registry.is_removed(LOST)
