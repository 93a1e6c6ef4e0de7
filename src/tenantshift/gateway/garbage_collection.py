"""Keeps Python's cycle collector from stalling the queries of a gateway with many tenants.

A full collection visits every tenant's state. See journal/design/gateway-speed.md.
"""

import gc
import sys

YOUNG_THRESHOLDS = (1000, 1)
"""A collection of the young objects then takes about a millisecond."""
MAX_GROWTH_FACTOR = 2
_NEVER = (1 << 31) - 1


class GarbageCollector:
    """Runs a full collection only when the process's memory has doubled since the last one."""

    def __init__(self) -> None:
        gc.set_threshold(*YOUNG_THRESHOLDS, _NEVER)
        self._block_count = sys.getallocatedblocks()

    async def collect_if_grown(self) -> None:
        if sys.getallocatedblocks() > MAX_GROWTH_FACTOR * self._block_count:
            gc.collect()
            self._block_count = sys.getallocatedblocks()
