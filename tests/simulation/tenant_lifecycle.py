"""A tenant that is repeatedly created, written, moved and deleted."""

import asyncio
import contextlib
import itertools

from tenantshift.protocol import admin
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    RowNotFoundError,
    TenantNotFoundError,
    TenantshiftError,
)

RECREATED_TENANT = "recreated"
RETRY_SECONDS = 0.2


class TenantLifecycle:
    """Each life writes its own row, which must be readable until the deletion and never after."""

    def __init__(self, fleet):
        self._fleet = fleet
        self._live_key = None
        self._deleted_keys = []

    async def run(self):
        for number in itertools.count():
            epoch = await self._create_tenant()
            key = b"%d" % number
            with contextlib.suppress(TenantshiftError):
                await self._fleet.call_rows(
                    lambda rows, key=key: rows.put_row(RECREATED_TENANT, "lives", key, key)
                )
                self._live_key = key
            await self._check_rows_after_delay()
            written_key, self._live_key = self._live_key, None
            if await self._delete_tenant(epoch) and written_key:
                self._deleted_keys.append(written_key)
            await self._check_rows_after_delay()

    async def check_rows(self):
        require = self._fleet.checker.require
        if key := self._live_key:
            require(await self._has_row(key), f"lost write: row {key} of {RECREATED_TENANT}")
        for key in self._deleted_keys[-2:]:
            require(not await self._has_row(key), f"row {key} outlived its tenant's deletion")

    async def _check_rows_after_delay(self):
        await asyncio.sleep(self._fleet.random.expovariate(1))
        with contextlib.suppress(TenantshiftError):
            await self.check_rows()

    async def _has_row(self, key):
        try:
            await self._fleet.call_rows(lambda rows: rows.get_row(RECREATED_TENANT, "lives", key))
        except (RowNotFoundError, TenantNotFoundError):
            return False
        return True

    async def _create_tenant(self):
        specs = [admin.TenantSpec(name=RECREATED_TENANT, file_count=2, size_bytes=600)]
        while True:
            with contextlib.suppress(TenantshiftError):
                result = await self._fleet.call_admin(lambda api: api.tenants.create_tenants(specs))
                if result.tenants:
                    return result.tenants[0].epoch
            await asyncio.sleep(RETRY_SECONDS)

    async def _delete_tenant(self, epoch):
        """Retry until there is an answer, because an open request could delete a later row."""
        while True:
            try:
                await self._fleet.call_admin(
                    lambda api: api.tenants.delete_tenant(RECREATED_TENANT, epoch)
                )
            except TenantshiftError as error:
                if not (error.retryable or isinstance(error, OutcomeUnknownError)):
                    return False
                await asyncio.sleep(RETRY_SECONDS)
            else:
                return True
