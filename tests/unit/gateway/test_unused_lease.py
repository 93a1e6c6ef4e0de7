"""A gateway does not log in to a server that has none of its tenants, as during a conversion."""

import psycopg
import pytest

from tenantshift.gateway.control import leases
from tenantshift.protocol.gateways import PrimaryIdentity


@pytest.mark.parametrize("has_tenants", [True, False])
async def test_late_lease_is_renewed_directly_only_for_tenants(monkeypatch, has_tenants):
    logins = []

    async def open_connection(**parameters):
        logins.append(parameters)
        raise psycopg.OperationalError("the database system is starting up")

    monkeypatch.setattr(leases, "open_connection", open_connection)
    monkeypatch.setattr(leases, "DIRECT_RENEWAL_AGE_SECONDS", -1)
    primary = PrimaryIdentity("127.0.0.1", 1, 1, 1, 0, 15)
    lease = leases.PrimaryLease(None, None, dict, primary, lambda: has_tenants)
    lease._is_late.set()

    await lease._renew_directly()

    assert len(logins) == has_tenants
