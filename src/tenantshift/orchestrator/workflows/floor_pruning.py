"""Bounds the epoch floors and redirects that a server keeps for tenants that have left it.

A floor refuses the delayed commands of one tenant. Once its workflows have ended, the version of
the server's ledger in the catalog does the same for all tenants at once.
"""

import asyncio
import contextlib

from tenantshift.catalog.records import ServerRecord
from tenantshift.concurrency.batching import split_batches
from tenantshift.orchestrator.consistency.audit import get_open_workflows
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import GetInventory, PruneFloors
from tenantshift.protocol.errors import TenantshiftError, UnavailableError

RETAINED_FLOOR_COUNT = 8192
"""Twice a full server's tenants, so that stale routers still get redirects after a drain."""
PRUNING_INTERVAL_SECONDS = 60.0
FLOORS_PER_COMMAND = 400


async def prune_floors_periodically(core: OrchestratorCore) -> None:
    """Prune a server after enough decisions about it, each of which raises at most a few floors."""
    pruned_versions: dict[str, int] = {}
    while True:
        await asyncio.sleep(PRUNING_INTERVAL_SECONDS)
        for server in list(core.fleet.servers.values()):
            version = core.fleet.get_capacity(server.name).version
            is_due = version - pruned_versions.get(server.name, 0) > RETAINED_FLOOR_COUNT
            if is_due and core.leases.is_owner(server.name, [server.name]):
                with contextlib.suppress(TenantshiftError):
                    await _prune_floors(core, server)
                    pruned_versions[server.name] = version


async def _prune_floors(core: OrchestratorCore, server: ServerRecord) -> None:
    inventory = await core.commands.send(GetInventory(**get_recipient(server)))
    await core.catalog.synchronize_mirror()
    workflows = get_open_workflows(core, server.name)
    if not workflows.keys() >= set(core.fleet.get_capacity(server.name).workflow_ids):
        raise UnavailableError(f"the mirror lacks a workflow of server {server.name}")
    header = core.commands.get_header(server.name, server.incarnation)
    busy = {copy.tenant for copies in workflows.values() for copy in copies}
    busy.update(entry.copy.tenant for entry in inventory.copies if entry.move)
    busy.update(move.tenant for move in (*inventory.exports, *inventory.staged_exports))
    oldest = list(inventory.epoch_floors.items())
    oldest = oldest[: max(0, len(oldest) - RETAINED_FLOOR_COUNT)]
    prunable = [(tenant, floor) for tenant, floor in oldest if tenant not in busy]
    for batch in split_batches(prunable, FLOORS_PER_COMMAND):
        await core.commands.send(PruneFloors(dict(batch), **header))
