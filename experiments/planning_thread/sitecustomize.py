"""Runs each planning step in a thread instead of on the event loop.

See journal/design/fleet-scale.md.

PYTHONPATH=experiments/planning_thread python -m benchmarks.scale.campaign
"""

import asyncio
import sys

if "tenantshift.orchestrator" in sys.orig_argv:
    from tenantshift.concurrency.tasks import gather_all
    from tenantshift.orchestrator.operations.snapshot import SnapshotReader

    def advance_planning(planning, inventories):
        """Returns the servers whose inventories are needed, or None and the result."""
        try:
            names = planning.send(inventories)
            while not names:
                names = planning.send({})
        except StopIteration as stop:
            return None, stop.value
        return names, None

    async def run_planning_in_thread(self, snapshot, planning):
        inventories = None
        while True:
            names, result = await asyncio.to_thread(advance_planning, planning, inventories)
            if names is None:
                return result
            results = await gather_all(self._read_inventory(snapshot, name) for name in names)
            inventories = {name: item for name, item in zip(names, results, strict=True) if item}

    SnapshotReader.run_planning = run_planning_in_thread
