"""Asks the sidecars of a tenant's PgBouncer shard to queue its transactions during a cutover.

This only spares clients an error. The fence alone keeps the promises.
"""

import asyncio
import contextlib
import math
from collections.abc import Sequence

from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.postgres import (
    GetPoolers,
    PauseTenant,
    PoolerShards,
    find_sidecar,
    get_shard_index,
)
from tenantshift.protocol.types import MoveSpec
from tenantshift.router.orchestrators import OrchestratorClient

REQUEST_TIMEOUT_SECONDS = 1.0
REFRESH_INTERVAL_SECONDS = 10.0


class PoolerClient:
    def __init__(self, environment: Environment, orchestrator_addresses: Sequence[str]) -> None:
        self._network = environment.network
        self._orchestrators = OrchestratorClient(environment, orchestrator_addresses)
        self._shards: PoolerShards = ()
        self._refreshed_at = -math.inf

    async def find_sidecars(self, tenant: str) -> list[str]:
        """Return the address of one responsive sidecar for each PgBouncer of the tenant."""
        now = asyncio.get_running_loop().time()
        if not self._shards or now - self._refreshed_at > REFRESH_INTERVAL_SECONDS:
            self._refreshed_at = now
            with contextlib.suppress(TenantshiftError):
                shards = await self._orchestrators.call(GetPoolers(), REQUEST_TIMEOUT_SECONDS)
                self._shards = shards or self._shards
        if not self._shards:
            return []
        instances = self._shards[get_shard_index(tenant, len(self._shards))]
        addresses = await asyncio.gather(*(find_sidecar(self._network, item) for item in instances))
        return list(filter(None, addresses))

    async def pause_tenant(self, sidecars: list[str], move: MoveSpec, grace_seconds: float) -> None:
        request = PauseTenant(move.source_copy, move.source, grace_seconds)
        timeout_seconds = grace_seconds + REQUEST_TIMEOUT_SECONDS
        calls = [self._network.call(address, request, timeout_seconds) for address in sidecars]
        if False in await asyncio.gather(*calls, return_exceptions=True):
            raise UnavailableError(
                f"a transaction through PgBouncer stayed open for more than {grace_seconds:g} s"
            )
