"""Calls to whichever orchestrator of a region answers."""

import contextlib
from collections.abc import Sequence
from functools import partial
from random import Random

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    InvalidRequestError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.network import ReplyT, Request


class OrchestratorClient:
    """Stays with one orchestrator, chosen at random to spread the load, until it fails.

    The same `affinity_key` makes the same choice, so a restarted router finds its routes cached.
    """

    def __init__(
        self, environment: Environment, addresses: Sequence[str], affinity_key: str | None = None
    ) -> None:
        if not addresses:
            raise InvalidRequestError("at least one orchestrator address is required")
        self._network = environment.network
        random = environment.random if affinity_key is None else Random(affinity_key)
        self._addresses = random.sample(addresses, len(addresses))

    async def call(self, request: Request[ReplyT], timeout_seconds: float) -> ReplyT:
        """Try a read-only request on each orchestrator in turn, for `timeout_seconds` each."""
        failures = []
        for address in list(self._addresses):
            try:
                return await self._network.call(address, request, timeout_seconds)
            except TRANSIENT_ERRORS as error:
                failures.append(str(error))
                self._addresses.remove(address)
                self._addresses.append(address)
        raise UnavailableError(f"no orchestrator answered: {'; '.join(failures)}")

    async def notify_others(self, request: Request[ReplyT], timeout_seconds: float) -> None:
        """Repeat `request` until each orchestrator except the current one has answered."""
        with contextlib.suppress(TenantshiftError):
            await gather_all(
                retry_transient_errors(
                    partial(self._network.call, address, request, timeout_seconds)
                )
                for address in self._addresses[1:]
            )
