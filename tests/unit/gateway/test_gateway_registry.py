"""Which gateways an orchestrator lists, reports and puts in a tenant's URL."""

import asyncio
from collections import Counter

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
