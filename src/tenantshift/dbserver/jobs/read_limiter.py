"""Flow control of table data. Tenants' requests queue on the network behind what is in flight."""

import asyncio
import time
from weakref import WeakValueDictionary

from tenantshift.concurrency.pacing import get_remaining_pause_seconds
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError, UnreachableError
from tenantshift.protocol.network import Network

WINDOW_BYTES_PER_SHARE = 256 * 1024


class _SenderWindow:
    def __init__(self) -> None:
        self.bytes_in_flight = 0
        self.failure_count = 0
        self.last_read_seconds = 0.0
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
        pace: Pace,
        timeout_seconds: float,
    ) -> list[bytes]:
        """Send `request` once the window of `pace` has room, and its reply would miss any pause.

        A read that gets no reply also fails those that wait, so a dead sender costs one timeout.
        """
        window = self._windows.setdefault(address, _SenderWindow())
        failure_count, size = window.failure_count, sum(item.size for item in request.ranges)
        window_bytes = WINDOW_BYTES_PER_SHARE * pace.share
        async with window.queue:
            while window.bytes_in_flight >= window_bytes and window.failure_count == failure_count:
                await window.read_ended.wait()
            pause_seconds = get_remaining_pause_seconds(time.time(), window.last_read_seconds)
            if pace.has_pauses and pause_seconds:
                await asyncio.sleep(pause_seconds)
        if window.failure_count != failure_count:
            raise UnavailableError(f"an earlier ReadTables to {address} got no reply")
        window.bytes_in_flight += size
        sent_at = asyncio.get_running_loop().time()
        try:
            return await network.call(address, request, timeout_seconds)
        except (OutcomeUnknownError, UnreachableError):
            window.failure_count += 1
            raise
        finally:
            window.bytes_in_flight -= size
            window.last_read_seconds = asyncio.get_running_loop().time() - sent_at
            window.read_ended.notify()
