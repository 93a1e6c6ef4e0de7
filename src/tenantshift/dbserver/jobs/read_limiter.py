"""Limits the table data in flight from each sender, because tenants' requests queue behind it."""

import asyncio
from weakref import WeakValueDictionary

from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.network import Network

MAX_READS_PER_SENDER = 2


class ReadLimiter:
    """Shared by the jobs of a process."""

    def __init__(self) -> None:
        self._semaphores: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def read_tables(
        self, network: Network, address: str, request: ReadTables, timeout_seconds: float
    ) -> list[bytes]:
        """`timeout_seconds` includes the wait for other jobs' reads."""
        semaphore = self._semaphores.setdefault(address, asyncio.Semaphore(MAX_READS_PER_SENDER))
        try:
            async with asyncio.timeout(timeout_seconds), semaphore:
                return await network.call(address, request, timeout_seconds)
        except TimeoutError:
            raise UnavailableError(f"ReadTables to {address} exceeded {timeout_seconds=}") from None
