"""Measures the part of the write pause that is due to round trips and syncs.

Run `python -m experiments.pause_round_trips`. The real servers and routers run in virtual time, in
which computing and connecting cost nothing. Results are in journal/design/write-pause.md.
"""

import asyncio
import itertools

from tenantshift.dbserver.store.state import StorageLimits
from tenantshift.protocol import admin
from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.pause_probe import PROBE_INTERVAL_SECONDS
from tests.simulation import network, nodes
from tests.simulation.cutover import TARGET, TENANT
from tests.simulation.fleet import Fleet
from tests.simulation.scenario import submit_operation

MOVE_COUNT = 100
MIN_ONE_WAY_SECONDS = 0.0015
JITTER_SECONDS = 0.001
MAX_SYNC_SECONDS = 0.003


def measure_move(seed: int) -> list[float]:
    """Returns the latency of each probe write at its app server."""
    latencies = []

    async def write_row(fleet: Fleet, key: bytes) -> None:
        started_at = fleet.loop.time()
        await fleet.call_rows(lambda rows: rows.put_row(TENANT, "probe", key, b""))
        latencies.append(fleet.loop.time() - started_at)

    async def run_probe(fleet: Fleet) -> None:
        for index in itertools.count():
            fleet.start_background_task(write_row(fleet, b"%d" % index))
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def move_tenant(fleet: Fleet) -> None:
        fleet.start_background_task(run_probe(fleet))
        await asyncio.sleep(0.3)
        latencies.clear()
        await submit_operation(fleet, admin.MoveSpec(tenant=TENANT, target=TARGET))
        await asyncio.sleep(1)
        result = await fleet.call_rows(lambda rows: rows.get_row(TENANT, "probe", b"0"))
        if result.server != TARGET:
            raise AssertionError(f"the move has not finished with {seed=}")

    fleet = Fleet(seed, replica_count=3)
    fleet.storage_limits = StorageLimits()
    fleet.network.latency_seconds = JITTER_SECONDS
    fleet.run_scenario(move_tenant)
    return latencies


def main() -> None:
    network.MIN_LATENCY_SECONDS = MIN_ONE_WAY_SECONDS
    nodes.NORMAL_SYNC_SECONDS = MAX_SYNC_SECONDS
    nodes.CHANGE_BATCH_BYTES = 128 * 1024
    nodes.WAL_BYTES = 1 << 20
    moves = [measure_move(seed) for seed in range(MOVE_COUNT)]
    print(f"all writes: {summarize_durations(itertools.chain.from_iterable(moves))}")
    print(f"slowest write of a move: {summarize_durations(map(max, moves))}")


if __name__ == "__main__":
    main()
