"""Extends the requests to a gateway's address to its replaced processes that still have clients."""

import contextlib
from collections.abc import Awaitable, Callable
from itertools import chain
from pathlib import Path
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.gateway.draining import list_draining_processes
from tenantshift.protocol import gateways
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Dispatcher, Network, Request, RequestT

REPLY_TIMEOUT_SECONDS = 2.0


def _get_own_reply(replies: list[Any]) -> Any:
    return replies[0]


def _combine_pause_replies(replies: list[gateways.PauseReply]) -> gateways.PauseReply:
    listener_pids = [pid for reply in replies for pid in reply.listener_pids]
    return gateways.PauseReply(all(reply.is_idle for reply in replies), listener_pids)


_COMBINATIONS: dict[type[Request[Any]], Callable[[list[Any]], Any]] = {
    gateways.PrepareSessions: any,
    gateways.PauseSessions: _combine_pause_replies,
    gateways.EndSessions: _get_own_reply,
    gateways.DrainListeners: all,
    gateways.ThrottleWrites: any,
    gateways.ListQuotaHolders: lambda replies: list(chain(*replies)),
    gateways.RefreshTenant: _get_own_reply,
    gateways.CloseCopy: _get_own_reply,
    gateways.ProbeServer: _get_own_reply,
}
"""By forwarded request: its reply, from this process's and then the predecessors' replies."""


class Predecessors(Dispatcher):
    """A forwarded request fails if it fails in any process that still runs."""

    def __init__(self, network: Network, data_directory: Path) -> None:
        super().__init__()
        self._network = network
        self._data_directory = data_directory
        self.addresses: list[str] = []

    def refresh_addresses(self) -> None:
        self.addresses = list(list_draining_processes(self._data_directory).values())

    def register(
        self, request_type: type[RequestT], handler: Callable[[RequestT], Awaitable[Any]]
    ) -> None:
        async def handle_everywhere(request: RequestT) -> Any:
            if not self.addresses:
                return await handler(request)
            reply, others = await gather_all([handler(request), self._forward_request(request)])
            return _COMBINATIONS[request_type]([reply, *others])

        is_forwarded = request_type in _COMBINATIONS
        super().register(request_type, handle_everywhere if is_forwarded else handler)

    async def forward_cancel_request(self, key: bytes) -> None:
        with contextlib.suppress(TenantshiftError):
            await self._forward_request(gateways.CancelStatement(key))

    async def _forward_request(self, request: Request[Any]) -> list[Any]:
        timeout_seconds = REPLY_TIMEOUT_SECONDS + getattr(request, "timeout_seconds", 0)

        async def call_process(address: str) -> list[Any]:
            try:
                return [await self._network.call(address, request, timeout_seconds)]
            except TenantshiftError:
                self.refresh_addresses()
                if address in self.addresses:
                    raise
                return []

        return list(chain(*await gather_all(map(call_process, self.addresses))))
