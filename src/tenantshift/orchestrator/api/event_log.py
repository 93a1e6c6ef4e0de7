"""The event log: who asked for which change. Events are kept in the catalog and in the log."""

import asyncio
import secrets

import msgspec
import structlog

from tenantshift.catalog.store import Store, StoreError, Transaction, open_session
from tenantshift.protocol.admin import EventView
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

EVENT_PREFIX = "event/"
MAX_EVENT_COUNT = 10_000
PRUNE_INTERVAL_SECONDS = 600
_MAX_MICROSECONDS = 10**17


class EventRecord(msgspec.Struct, frozen=True):
    event: EventView
    format_version: int = FORMAT_VERSION


async def record_event(store: Store, event: EventView) -> None:
    """Never raises: the request has already taken effect."""
    logger = structlog.get_logger()
    logger.info("admin_request", **msgspec.to_builtins(event))
    # Counting down makes the newest event the first key.
    countdown = _MAX_MICROSECONDS - round(event.time.timestamp() * 1e6)
    key = f"{EVENT_PREFIX}{countdown:017}-{secrets.token_hex(4)}"
    try:
        session = await open_session(store)
        await session.commit(Transaction(writes={key: msgspec.json.encode(EventRecord(event))}))
    except StoreError as error:
        logger.warning("event_not_stored", error=str(error))


async def read_events(store: Store, limit: int) -> list[EventView]:
    """Return the newest `limit` events, newest first."""
    page = await (await open_session(store)).read_page(EVENT_PREFIX, limit=limit)
    return [decode_stored_json(entry.value, EventRecord, entry.key).event for entry in page.entries]


async def prune_events(store: Store, max_event_count: int) -> None:
    session = await open_session(store)
    entries = (await session.read_prefix(EVENT_PREFIX)).entries
    while expired := entries[max_event_count:][-500:]:
        await session.commit(Transaction(writes={entry.key: None for entry in expired}))
        del entries[-len(expired) :]


async def run_event_retention(store: Store) -> None:
    while True:
        await asyncio.sleep(PRUNE_INTERVAL_SECONDS)
        try:
            await prune_events(store, MAX_EVENT_COUNT)
        except StoreError as error:
            structlog.get_logger().warning("events_not_pruned", error=str(error))
