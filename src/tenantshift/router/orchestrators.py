"""Calls to whichever orchestrator of a region answers."""

from collections.abc import Sequence

from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TRANSIENT_ERRORS, InvalidRequestError, UnavailableError
from tenantshift.protocol.network import ReplyT, Request


class OrchestratorClient:
    """Stays with one orchestrator, chosen at random to spread the load, until it fails."""

    def __init__(self, environment: Environment, addresses: Sequence[str]) -> None:
        if not addresses:
            raise InvalidRequestError("at least one orchestrator address is required")
        self._network = environment.network
        self._addresses = environment.random.sample(addresses, len(addresses))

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
