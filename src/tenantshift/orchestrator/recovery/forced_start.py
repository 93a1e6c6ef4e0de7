"""`server force-start`: ends the wait of a server's members for an absent one or for lost files."""

import asyncio

from tenantshift.orchestrator.consistency.attempts import check_request_is_current
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import ForceStart, GetWaitId

_TIMEOUT_SECONDS = 5.0


async def force_server_start(core: OrchestratorCore, name: str) -> None:
    await core.catalog.synchronize_mirror()
    call = core.environment.network.call
    addresses = list(core.fleet.get_member_addresses(core.fleet.get_server(name)).values())
    reads = [call(address, GetWaitId(), _TIMEOUT_SECONDS) for address in addresses]
    wait_ids = await asyncio.gather(*reads, return_exceptions=True)
    await check_request_is_current(core)
    requests = [
        call(address, ForceStart(name, wait_id), _TIMEOUT_SECONDS)
        for address, wait_id in zip(addresses, wait_ids, strict=True)
        if not isinstance(wait_id, BaseException)
    ]
    replies = await asyncio.gather(*requests, return_exceptions=True)
    if True in replies:
        return
    for reply in replies:
        if type(reply) is RefusedError:
            raise RefusedError(f"starting server {name} could lose acknowledged writes: {reply}")
    raise RefusedError(
        f"no reachable member of server {name} is waiting for a member or for files; "
        f"see `tenantshift server show {name}`"
    )
