"""Removes a tenant's pin when it expires."""

import asyncio
from functools import partial

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.pins import PIN_EXPIRIES, PinExpiry, expire_pin, get_pin_keys
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow

MAX_SLEEP_SECONDS = 60.0  # The wall clock can step.


class PinExpiryWorkflow(Workflow[PinExpiry]):
    kind = "pin_expiry"
    table = PIN_EXPIRIES

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def is_interrupted(self, previous: PinExpiry, current: PinExpiry) -> bool:
        return previous != current

    async def run_step(self, record: PinExpiry) -> None:
        catalog, tenant = self._core.catalog, record.tenant
        if (seconds := record.expires_at - self._core.environment.get_wall_time()) > 0:
            await asyncio.sleep(min(seconds, MAX_SLEEP_SECONDS))
            return
        placement = await catalog.read_record(PLACEMENTS[tenant])
        server = placement.server if placement else None
        keys = get_pin_keys(tenant, server)
        await catalog.transact(keys, partial(expire_pin, expiry=record, server=server))
