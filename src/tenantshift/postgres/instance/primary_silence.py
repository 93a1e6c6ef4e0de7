"""Tells a lost primary from a slow one. See journal/design/fast-failover.md.

The result only decides when a promotion is attempted. `promotion.py` decides whether it is safe.
"""

import asyncio
import contextlib
from enum import Enum

from tenantshift.runtime.addresses import split_address

SAMPLE_INTERVAL_SECONDS = 0.2
MAX_CREDITED_SECONDS = 0.3
"""A later sample counts only this much, so the timeouts grow with the observer's own delays."""
OBSERVER_STALL_SECONDS = 1.5
"""A sample that is this late restarts the count, because the same cause can delay the primary."""


class PortState(Enum):
    """The latest reaction to a connection attempt. The value is the timeout in seconds."""

    REFUSED = 1.0
    UNREACHABLE = 3.0
    ACCEPTED = 4.5  # Only the kernel has answered, as it does for a slow or a paused process.


class PrimarySilence:
    """Measures for how long neither WAL nor a reply has come from the primary's host."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self.port_state = PortState.UNREACHABLE

    @property
    def is_lost(self) -> bool:
        return self.seconds >= self.port_state.value

    def record_contact(self) -> None:
        self.seconds, self.port_state = 0.0, PortState.UNREACHABLE

    def add_sample(self, elapsed_seconds: float, is_own_disk_stalled: bool) -> None:
        """A process whose kernel answers may be blocked on storage that the observer shares."""
        if elapsed_seconds > OBSERVER_STALL_SECONDS:
            self.record_contact()
        elif not (is_own_disk_stalled and self.port_state is PortState.ACCEPTED):
            self.seconds += min(elapsed_seconds, MAX_CREDITED_SECONDS)

    async def probe_postmaster(self, sql_address: str) -> None:
        """A new backend closes an empty connection without a login, a lock or a log message."""
        try:
            reader, writer = await asyncio.open_connection(*split_address(sql_address))
        except ConnectionRefusedError:
            self.port_state = PortState.REFUSED
        except OSError:
            pass
        else:
            self.port_state = PortState.ACCEPTED
            with contextlib.closing(writer), contextlib.suppress(OSError):
                writer.write_eof()
                await reader.read()
                self.record_contact()
