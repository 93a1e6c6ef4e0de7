"""Brings a tenant's gateway clients to a point without transactions and advisory locks.

The fence alone keeps writes safe. The pause only spares clients errors, so a gateway that does not
answer is left out. See journal/design/gateway-control-plane.md.
"""

import asyncio

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.fencing.advisory_locks import AdvisoryLocks, describe_holder
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.errors import CutoverBlockedError
from tenantshift.protocol.gateways import PauseSessions
from tenantshift.protocol.types import CopyId

STEP_SECONDS = 0.2
"""How long a gateway waits for open transactions before the lock holders are read again."""
LOCK_STEP_SECONDS = 0.005
"""The same once a holder has been seen: the sessions that wait for its lock stay busy."""
SAMPLE_INTERVAL_SECONDS = 0.002


async def check_locks_are_brief(locks: AdvisoryLocks, grace_seconds: float) -> None:
    """Raise `CutoverBlockedError` if a session keeps an advisory lock for `grace_seconds`.

    A pause would then stop the tenant's other clients in vain.
    """
    get_time = asyncio.get_running_loop().time
    deadline, holders = get_time() + grace_seconds, await locks.list_holders()
    while holders:
        if get_time() > deadline:
            raise CutoverBlockedError(f"the cutover waits, because {describe_holder(min(holders))}")
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        holders &= await locks.list_holders()


async def pause_clients(
    gateways: GatewayClient, locks: AdvisoryLocks, copy: CopyId, grace_seconds: float
) -> None:
    """Return once no paused session is in a transaction, and no session holds an advisory lock.

    A holder keeps running, so that it can unlock. After an error the gateways stay paused until
    the cutover has ended.
    """
    get_time = asyncio.get_running_loop().time
    deadline, addresses = get_time() + grace_seconds, gateways.list_serving_gateways(copy)
    admitted_pids: list[int] = []
    step_seconds = min(STEP_SECONDS, grace_seconds)
    await locks.end_waiters()
    while addresses:
        request = PauseSessions(copy, step_seconds, admitted_pids)
        replies = await gather_all(gateways.pause_sessions(item, request) for item in addresses)
        addresses = [a for a, reply in zip(addresses, replies, strict=True) if reply is not None]
        holders = await locks.list_holders()
        if not (holders or admitted_pids or False in replies):
            return
        if get_time() > deadline and locks.ends_sessions:
            return
        if get_time() > deadline:
            raise CutoverBlockedError(
                describe_holder(min(holders))
                if holders
                else f"a transaction through a gateway stayed open for over {grace_seconds:g} s"
            )
        await locks.end_waiters()
        if holders:
            step_seconds = LOCK_STEP_SECONDS
        admitted_pids = sorted({holder.pid for holder in holders})
