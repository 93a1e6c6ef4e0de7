from datetime import UTC, datetime

from tenantshift.orchestrator.api.event_log import prune_events, read_events, record_event
from tenantshift.protocol.admin import EventView
from tests.support.memory_store import MemoryStore


def create_event(index):
    return EventView(
        time=datetime.fromtimestamp(1e9 + index, UTC),
        region="default",
        actor="operator",
        token_id="0",
        client_address="",
        action="cordon_servers",
        arguments="",
        outcome="ok",
    )


async def test_pruning_keeps_the_newest_events():
    store = MemoryStore("boot")
    for index in range(1200):
        await record_event(store, create_event(index))
    await prune_events(store, max_event_count=2)
    assert await read_events(store, limit=10) == [create_event(1199), create_event(1198)]
