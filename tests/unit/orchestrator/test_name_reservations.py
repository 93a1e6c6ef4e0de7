"""A request takes a tenant name only while the other regions can see its reservation."""

import asyncio
from unittest import mock

import pytest

from tenantshift.catalog.client import suspend_guards
from tenantshift.orchestrator.api import name_reservations
from tenantshift.protocol.admin import TenantSpec
from tenantshift.protocol.errors import UnavailableError
from tests.unit.orchestrator.region import simulate


async def run_unguarded(coroutine):
    with suspend_guards():
        return await coroutine


@simulate
async def test_stalled_request_cannot_take_a_name_whose_reservation_was_revoked(region):
    async def create_late(api):
        def look_up_names():
            return run_unguarded(name_reservations.list_reserved_names(api.core, ["acme", "a"]))

        async with name_reservations.hold_reservation(api.core, ["acme"], {"us": []}):
            assert await look_up_names() == {"acme"}
        assert await look_up_names() == set()
        async with name_reservations.hold_reservation(api.core, ["acme"], {"us": []}):
            await asyncio.sleep(1)
            with mock.patch.object(name_reservations, "REVOCATION_AGE_SECONDS", 0.5):
                assert await look_up_names() == set()
            with pytest.raises(UnavailableError, match="another region"):
                await api.tenants.create_tenants([TenantSpec(name="acme")])
        assert await api.tenants.list_used_names(["acme"]) == []

    await region.fleet.call_admin(create_late)


@pytest.mark.parametrize("known_urls", [{}, {"ap": []}])
@simulate
async def test_request_stops_when_a_region_that_it_did_not_ask_appears(region, known_urls):
    def announce_region(transaction):
        transaction.put(name_reservations.OTHER_REGIONS, {"us http://us": 1})

    async def create_late(api):
        async with name_reservations.hold_reservation(api.core, ["acme"], known_urls):
            await run_unguarded(api.core.catalog.transact([], announce_region))
            with pytest.raises(UnavailableError, match="a region was added"):
                await api.tenants.create_tenants([TenantSpec(name="acme")])

    await region.fleet.call_admin(create_late)
