"""A gateway stops using a primary as soon as an agent reports its successor."""

import asyncio
import math
from types import SimpleNamespace

from tenantshift.concurrency.periodic import run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.gateway.control.leases import PrimaryLease
from tenantshift.gateway.interface import get_boot_time
from tenantshift.protocol.gateways import PrimaryConfirmation, PrimaryIdentity
from tenantshift.protocol.types import ServerEndpoint


async def test_report_of_a_later_timeline_ends_the_lease_at_once():
    """The successor waits one lease from its report, which a gateway reads at its next poll."""
    replies = [
        PrimaryConfirmation("old", 1, 1, -3600, "postgres"),  # The lease outlasts the test.
        PrimaryConfirmation("new", 1, 2, math.inf, ""),
    ]
    expiries, is_finished = [], asyncio.Event()

    async def call_agent(*_):
        expiries.append(lease.expiry)
        if not replies:
            is_finished.set()
            await asyncio.Future()
        return replies.pop(0)

    endpoint, primary = (
        ServerEndpoint("db", 1, 1, ("agent",)),
        PrimaryIdentity("old", 1, 1, 1, 0, 15),
    )
    lease = PrimaryLease(SimpleNamespace(call=call_agent), lambda: endpoint, dict, primary)
    renewals = asyncio.create_task(run_periodic_tasks(TaskSupervisor(), lease.list_tasks()[:1]))
    await is_finished.wait()
    await cancel_tasks(renewals)
    assert expiries[2] <= get_boot_time() < expiries[1]
