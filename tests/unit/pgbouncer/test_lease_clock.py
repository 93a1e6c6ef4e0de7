"""A PgBouncer's lease ends before agents serve the primary's successor."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.pgbouncer.instance import leases
from tenantshift.protocol.poolers import PrimaryConfirmation
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.protocol.types import ServerEndpoint


@pytest.mark.parametrize(
    "is_clock_stopped",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(reason="journal 16", strict=True, raises=AssertionError)
        ),
    ],
)
async def test_lease_expires_while_the_host_is_suspended(monkeypatch, is_clock_stopped):
    """A hypervisor can stop CLOCK_BOOTTIME. No process can, so the test replaces the clock."""
    key, network = leases.PrimaryKey("127.0.0.1", 0, timeline=1), AsyncMock()
    network.call.return_value = PrimaryConfirmation(*key, 0.0, "postgres")
    monkeypatch.setattr(leases, "DIRECT_RENEWAL_AGE_SECONDS", float("inf"))
    primary_leases, other_tasks = leases.PrimaryLeases(network, dict), asyncio.all_tasks()
    primary_leases.request_lease(key, ServerEndpoint("db-0", 0, 0, ("agent",)))
    await primary_leases.wait_for_first_grant(key, timeout_seconds=60)
    await cancel_tasks(*asyncio.all_tasks() - other_tasks)

    if is_clock_stopped:
        suspension_time = primary_leases.get_expiry(key) - PRIMARY_LEASE_SECONDS
        monkeypatch.setattr(leases, "get_boot_time", lambda: suspension_time)
    await asyncio.sleep(PRIMARY_LEASE_SECONDS + 0.1)

    assert 0 < primary_leases.get_expiry(key) <= leases.get_boot_time()
