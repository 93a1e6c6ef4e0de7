"""A gateway stops using a primary as soon as it is silent, or an agent reports its successor."""

import asyncio
import math
import socket
from types import SimpleNamespace

from tenantshift.concurrency.periodic import run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.gateway.control.leases import PROBE_AGE_SECONDS, PrimaryLease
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


async def test_new_transactions_wait_while_a_renewal_is_overdue_and_the_postmaster_is_silent():
    async def call_agent(*_):
        return PrimaryConfirmation("127.0.0.1", port, 1, age_seconds, "postgres")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        port, age_seconds = listener.getsockname()[1], PROBE_AGE_SECONDS + 0.1
        endpoint = ServerEndpoint("db", 1, 1, ("agent",))
        primary = PrimaryIdentity("127.0.0.1", port, 1, 1, 0, 15)
        lease = PrimaryLease(SimpleNamespace(call=call_agent), lambda: endpoint, dict, primary)
        renewals = asyncio.create_task(run_periodic_tasks(TaskSupervisor(), lease.list_tasks()[:1]))
        async with asyncio.timeout(120):
            while not lease.start_deadline < get_boot_time() < lease.expiry:
                await asyncio.sleep(0.01)
            age_seconds = 0
            await lease.wait_until_valid()
        await cancel_tasks(renewals)
