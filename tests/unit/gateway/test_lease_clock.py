"""A gateway's lease ends before agents serve the primary's successor."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.gateway.control import leases
from tenantshift.protocol.gateways import PrimaryConfirmation, PrimaryIdentity
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.protocol.types import ServerEndpoint


@pytest.mark.parametrize(
    "is_clock_stopped",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="assumption in docs/guarantees.md: a suspended monotonic clock",
                strict=True,
                raises=AssertionError,
            ),
        ),
    ],
)
async def test_lease_expires_while_the_host_is_suspended(monkeypatch, is_clock_stopped):
    """A hypervisor can stop CLOCK_BOOTTIME. No process can, so the test replaces the clock."""
    primary, network = PrimaryIdentity("127.0.0.1", 0, 1, 1, 1, 15), AsyncMock()
    network.call.return_value = PrimaryConfirmation(primary.host, 0, 1, 0.0, "postgres")
    endpoint = ServerEndpoint("db-0", 0, 0, ("agent",))
    lease = leases.PrimaryLease(network, lambda: endpoint, dict, primary)
    renewal = asyncio.create_task(lease.list_tasks()[0].run_once())
    await lease.wait_until_valid()
    await cancel_tasks(renewal)

    if is_clock_stopped:
        suspension_time = lease.expiry - PRIMARY_LEASE_SECONDS
        monkeypatch.setattr(leases, "get_boot_time", lambda: suspension_time)
    await asyncio.sleep(PRIMARY_LEASE_SECONDS + 0.1)

    assert 0 < lease.expiry <= leases.get_boot_time()
