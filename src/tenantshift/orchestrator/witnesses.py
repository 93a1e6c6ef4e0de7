"""Lets servers detect a catalog that has lost a change which concerns none of them."""

from functools import partial

from tenantshift.catalog.server_lifecycle import advance_server_versions
from tenantshift.catalog.servers import get_server_keys
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core import OrchestratorCore


async def advance_witness_versions(core: OrchestratorCore) -> None:
    """Call this after the change. In one transaction with it, busy servers could delay a pause."""
    await gather_all(
        core.catalog.transact(get_server_keys(name), partial(advance_server_versions, names=[name]))
        for name in core.fleet.list_witnesses()
    )
