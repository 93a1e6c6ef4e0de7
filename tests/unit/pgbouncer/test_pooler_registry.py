"""Which PgBouncers hold the moves of their shard."""

import asyncio

from tenantshift.orchestrator.core import pooler_registry
from tenantshift.protocol.poolers import AnnouncePoolers
from tenantshift.protocol.postgres import PoolerInstance

RUNNING, LOST = PoolerInstance("running:1", ("running:2",)), PoolerInstance("lost:1", ("lost:2",))


async def test_unreachable_pgbouncer_holds_moves_until_no_sidecar_lists_it(monkeypatch):
    def announce(*instances):
        registry.add_announcement(AnnouncePoolers((instances,), RUNNING.address, True, [], []))

    registry, now = pooler_registry.PoolerRegistry(), asyncio.get_running_loop().time()
    monkeypatch.setattr(registry, "_get_time", lambda: now)
    assert registry.get_hold_reason("acme") == pooler_registry.NO_SIDECAR

    announce(RUNNING, LOST)
    announce(RUNNING)  # One sidecar has restarted with the new fleet file.
    assert LOST.address in registry.get_hold_reason("acme")
    assert [problem.subject for problem in registry.list_problems()] == [LOST.address]

    now += pooler_registry.ANNOUNCEMENT_TIMEOUT_SECONDS + 1
    announce(RUNNING)
    assert (registry.get_hold_reason("acme"), registry.list_problems()) == (None, [])
