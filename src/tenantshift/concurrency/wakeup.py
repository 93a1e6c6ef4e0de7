"""Wakes one background loop, which then examines the current state."""

import asyncio


class Wakeup:
    """An event with a single waiter that resets itself. A notification is never lost."""

    def __init__(self) -> None:
        self._event = asyncio.Event()
        self.notify = self._event.set

    async def wait(self, timeout_seconds: float | None = None) -> None:
        """Return after a notification, or after `timeout_seconds`."""
        if timeout_seconds is None:
            await self._event.wait()
        elif not self._event.is_set():
            timer = asyncio.get_running_loop().call_later(timeout_seconds, self.notify)
            try:
                await self._event.wait()
            finally:
                timer.cancel()
        self._event.clear()
