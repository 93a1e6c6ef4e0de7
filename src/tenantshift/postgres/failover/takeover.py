"""Decides from a server's stored state whether an agent may become its primary."""

import asyncio
from collections.abc import Callable

from tenantshift.postgres.failover import promotion_delay
from tenantshift.postgres.failover.superseded_primary import count_followers
from tenantshift.postgres.sql.hosts import PrimaryHost, describe_superseded_primary
from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.sql.settings_check import FENCED_TIMELINE_SETTING
from tenantshift.postgres.state.ledger_store import StoredIdentity, read_identity, read_ledger
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import REPLACED_CATALOG_ADVICE, ServerAssignment
from tenantshift.protocol.postgres import (
    CONFIRM_PRIMARY,
    GENERATIONS_PER_TIMELINE,
    PRIMARY_LEASE_SECONDS,
)
from tenantshift.protocol.types import EMPTY_LOG_POSITION, CatalogVersion, LogPosition

GENERATIONS_PER_INCARNATION = 10**10
MAX_LOG_INDEX = 2**62
FAILURE_TIMEOUT_SECONDS = 2.5
ACTIVITY_POLL_SECONDS = 0.05

_RECENT_QUERIES_QUERY = """
SELECT pid, query_start FROM pg_stat_activity
WHERE application_name = %s AND query_start > now() - make_interval(secs => %s)
    AND datname = current_database() AND usename = session_user AND state = 'idle'
"""


class EndedIncarnationError(RefusedError):
    """The server's disk has copies from before it was rebuilt, or lost."""

    def __init__(self, session: SqlSession, stored: StoredIdentity, incarnation: int) -> None:
        super().__init__(
            f"this disk has tenants of incarnation={stored.assignment.incarnation}, but the server "
            f"is at {incarnation=}, so its databases are closed. Put its latest disk back, or drop "
            f"them and run DROP SCHEMA tenantshift CASCADE in {session.info.dbname}"
        )


def _compute_generation_floor(incarnation: int, timeline: int) -> int:
    """An erased server or a promoted standby has not seen the latest generations.

    Reusing one would admit a paused agent's sessions, or the routes of a superseded primary.
    """
    floor = (incarnation - 1) * GENERATIONS_PER_INCARNATION
    return floor + (timeline - 1) * GENERATIONS_PER_TIMELINE


def compute_timeline_start(assignment: ServerAssignment, timeline: int) -> LogPosition:
    """Return a position after those of earlier timelines, and before those of `timeline`."""
    return LogPosition(_compute_generation_floor(assignment.incarnation, timeline), MAX_LOG_INDEX)


def choose_generation(stored_generation: int, assignment: ServerAssignment, timeline: int) -> int:
    floor = _compute_generation_floor(assignment.incarnation, timeline)
    return max(stored_generation, floor + assignment.configuration.generation) + 1


def is_newly_promoted(host: PrimaryHost, stored: StoredIdentity | None) -> bool:
    """Whether agents have served this server, but not on the timeline of `host`.

    After an accepted backup of an earlier timeline, the generation is above that timeline's range.
    """
    if stored is None:
        return False
    if stored.timeline is not None and stored.timeline < host.timeline:
        return True
    floor = _compute_generation_floor(stored.assignment.incarnation, host.timeline)
    return stored.position.generation <= floor


def check_single_primary(primaries: list[PrimaryHost], stored: StoredIdentity | None) -> None:
    """Of two primaries, the older one has the clients until an agent has served the newer one."""
    problem = describe_superseded_primary(primaries)
    if problem and is_newly_promoted(primaries[0], stored):
        raise RefusedError(f"{problem}: stop one of them")


async def wait_for_lease_expiry(
    host: PrimaryHost,
    stored: StoredIdentity | None,
    is_synchronous_patroni: bool,
    notify_clients: Callable[[], None],
) -> None:
    """Once `host` has committed, the primary that it superseded can grant no further lease.

    The promotion's own delay has covered each lease whose commit `host` has. With synchronous
    standbys that is every lease, once all of them follow `host`.
    """
    if not is_newly_promoted(host, stored):
        return
    session, get_time = host.session, asyncio.get_running_loop().time
    await session.commit_durably(CONFIRM_PRIMARY)
    notify_clients()
    deadline, query = get_time() + PRIMARY_LEASE_SECONDS, "SELECT current_setting(%s, true)"
    if await session.fetch_value(query, FENCED_TIMELINE_SETTING) == str(host.timeline - 1):
        return
    was_delayed = is_synchronous_patroni and promotion_delay.has_promotion_delay(
        await session.fetch_value(query, promotion_delay.SETTING)
    )
    while get_time() < deadline:
        if was_delayed and await count_followers(session) >= len(host.other_hosts) - 1:
            return
        await asyncio.sleep(ACTIVITY_POLL_SECONDS)


async def is_generation_active(session: SqlSession, generation: int) -> bool:
    """Whether its agent still reaches the server, although the other agent may not reach it.

    That agent must start a query within `FAILURE_TIMEOUT_SECONDS` of the monotonic clock. The
    server's wall clock can only show that this time has already passed.
    """
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + FAILURE_TIMEOUT_SECONDS
    arguments = f"{APPLICATION_NAME} {generation}", FAILURE_TIMEOUT_SECONDS
    if not (first := set(await session.fetch_rows(_RECENT_QUERIES_QUERY, *arguments))):
        return False
    while get_time() < deadline:
        await asyncio.sleep(ACTIVITY_POLL_SECONDS)
        if not (current := set(await session.fetch_rows(_RECENT_QUERIES_QUERY, *arguments))):
            break
        if current - first:
            return True
    stored = await read_identity(session)  # The other agent may have taken over meanwhile.
    return stored is None or stored.position.generation != generation


async def find_log_end(
    session: SqlSession, stored: StoredIdentity | None, assignment: ServerAssignment
) -> LogPosition:
    """Return the stored position in the assigned incarnation. Never gives up another's copies."""
    if stored is None:
        return EMPTY_LOG_POSITION
    if stored.assignment.server == assignment.server:
        if stored.assignment.incarnation == assignment.incarnation:
            return stored.position
        ledger, _ = await read_ledger(session)
        if not ledger.state.copies:
            return EMPTY_LOG_POSITION
        if _is_ended_incarnation(ledger.state.catalog, stored.assignment, assignment):
            raise EndedIncarnationError(session, stored, assignment.incarnation)
    raise build_ownership_error(session, stored)


def is_stored_assignment_newer(stored: ServerAssignment, assigned: ServerAssignment) -> bool:
    """Whether `assigned` is from a catalog that has never confirmed the server's stored records."""
    is_unconfirmed = assigned.catalog is None and stored.catalog is not None
    return (
        is_unconfirmed
        and stored.server == assigned.server
        and stored.incarnation >= assigned.incarnation
    )


def _is_ended_incarnation(
    catalog: CatalogVersion | None, stored: ServerAssignment, assigned: ServerAssignment
) -> bool:
    """Without a stored `server_id`, two facts can show that the server is no other fleet's.

    One is the ledger's `catalog`. The other is that this fleet has already served the server's
    connection string, so that this is no `server add` with a wrong one.
    """
    if stored.server_id or catalog is None:
        return assigned.is_successor_of(stored)
    identities = (assigned.server_id, assigned.catalog and assigned.catalog.identity)
    is_own_server = catalog.identity in identities or assigned.configuration.primary is not None
    return is_own_server and stored.incarnation < assigned.incarnation


def build_ownership_error(session: SqlSession, stored: StoredIdentity) -> RefusedError:
    server, incarnation = stored.assignment.server, stored.assignment.incarnation
    return RefusedError(
        f"this PostgreSQL server belongs to server={server} incarnation={incarnation}. If that "
        f"one has left its fleet, run DROP SCHEMA tenantshift CASCADE in {session.info.dbname}. "
        f"{REPLACED_CATALOG_ADVICE}"
    )
