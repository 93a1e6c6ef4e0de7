"""Flow control of table data. Tenants' requests queue on the network behind what is in flight."""

import asyncio
from weakref import WeakValueDictionary

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError, UnreachableError
from tenantshift.protocol.network import Network


class _SenderWindow:
    def __init__(self) -> None:
        self.bytes_in_flight = 0
        self.failure_count = 0
        self.queue = asyncio.Lock()
        self.read_ended = Wakeup()


class ReadLimiter:
    """A sliding window for each sender, shared by the jobs of a process."""

    def __init__(self) -> None:
        self._windows: WeakValueDictionary[str, _SenderWindow] = WeakValueDictionary()

    async def read_tables(
        self,
        network: Network,
        address: str,
        request: ReadTables,
        *,
        window_bytes: float,
        timeout_seconds: float,
    ) -> list[bytes]:
        """Send `request` once less than `window_bytes` is in flight from `address`.

        A read that gets no reply also fails those that wait, so a dead sender costs one timeout.
        """
        window = self._windows.setdefault(address, _SenderWindow())
        failure_count, size = window.failure_count, sum(item.size for item in request.ranges)
        async with window.queue:
            while window.bytes_in_flight >= window_bytes and window.failure_count == failure_count:
                await window.read_ended.wait()
        if window.failure_count != failure_count:
            raise UnavailableError(f"an earlier ReadTables to {address} got no reply")
        window.bytes_in_flight += size
        try:
            return await network.call(address, request, timeout_seconds)
        except (OutcomeUnknownError, UnreachableError):
            window.failure_count += 1
            raise
        finally:
            window.bytes_in_flight -= size
            window.read_ended.notify()
