"""Keeps the catalog's roster current, and replicates it to every server."""

import asyncio
import contextlib
from collections.abc import Iterable
from functools import partial

from tenantshift.catalog.keys import ROSTER
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.server_lifecycle import get_lifecycle_keys, join_roster
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all, map_concurrently
from tenantshift.orchestrator.consistency.witnesses import store_change_evidence
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import MergeRoster
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.roster import Roster, RosterEntry, list_joined_ids, mark_removed
from tenantshift.protocol.types import ServerState

MERGE_TIMEOUT_SECONDS = 2.0
MAX_CONCURRENT_MERGES = 32
MIN_PASS_INTERVAL_SECONDS = 0.5
PASS_SECONDS_PER_SERVER = 0.02  # A pass after a change sends the whole roster to every server.


def has_joined(core: OrchestratorCore, server: ServerRecord) -> bool:
    return server.server_id in list_joined_ids(core.fleet.roster.get(server.name))


async def register_server(core: OrchestratorCore, name: str) -> None:
    """Add a server to the roster."""
    await core.catalog.transact(get_lifecycle_keys(name), partial(join_roster, name=name))


async def announce_server(core: OrchestratorCore, server: ServerRecord) -> None:
    """Let a new server and its running peers learn of each other before it gets tenants."""
    fleet = core.fleet
    await core.commands.send(
        MergeRoster(dict(fleet.roster), server.server_id, **get_recipient(server))
    )
    await publish_roster_entries(core, [server.name])


async def publish_roster_entries(core: OrchestratorCore, names: Iterable[str]) -> None:
    """Store changed entries on the running witnesses now. `replicate_roster` reaches the rest."""
    fleet = core.fleet
    if entries := {name: fleet.roster[name] for name in names if name in fleet.roster}:
        witnesses = [fleet.servers[name] for name in fleet.list_witnesses()]
        await gather_all(_merge_roster(core, server, entries) for server in witnesses)


async def store_roster_entry(core: OrchestratorCore, name: str, entry: RosterEntry) -> None:
    """Return once a recovery would restore `entry`, which the catalog has, if a server exists."""
    witnesses = [core.fleet.servers[witness] for witness in core.fleet.list_witnesses()]
    results = await gather_all(_merge_roster(core, server, {name: entry}) for server in witnesses)
    if witnesses and not any(results):
        raise UnavailableError("no server of the region is available to store its roster")
    await store_change_evidence(core)


def forget_servers(transaction: RecordTransaction, absent_ids: dict[str, list[str]]) -> None:
    """The `ROSTER` keys of `absent_ids` must be declared."""
    for name, server_ids in absent_ids.items():
        transaction.put(ROSTER[name], mark_removed(transaction.get(ROSTER[name]), server_ids))


async def replicate_roster(core: OrchestratorCore) -> None:
    """Send the roster to each primary again after a change, a failover or a rebuild."""
    fleet = core.fleet
    replicated: dict[str, tuple[int, int]] = {}  # by server: its incarnation and generation
    roster: Roster = {}

    async def replicate(server: ServerRecord) -> None:
        if await _merge_roster(core, server, roster):
            replicated[server.name] = (server.incarnation, server.configuration.generation)

    while True:
        await asyncio.sleep(
            max(MIN_PASS_INTERVAL_SECONDS, len(fleet.servers) * PASS_SECONDS_PER_SERVER)
        )
        if roster != fleet.roster:
            roster = dict(fleet.roster)
            replicated.clear()
        outdated = [
            server
            for name, server in fleet.servers.items()
            if replicated.get(name) != (server.incarnation, server.configuration.generation)
            and fleet.is_available(server)
            and core.leases.is_owner(name, [name])
        ]
        await map_concurrently(replicate, outdated, MAX_CONCURRENT_MERGES)


async def _merge_roster(core: OrchestratorCore, server: ServerRecord, roster: Roster) -> bool:
    """Return whether `server` has stored `roster`. A conversion hook may be erasing its ledger."""
    is_serving = core.fleet.heartbeats.get_primary_heartbeat(server)
    if is_serving and server.state is not ServerState.REBUILDING:
        with contextlib.suppress(TenantshiftError):
            request = MergeRoster(roster, server.server_id, **get_recipient(server))
            await core.commands.send(request, MERGE_TIMEOUT_SECONDS)
            return True
    return False
