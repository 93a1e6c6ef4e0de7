"""Times catalog commits on SQLite and etcd, and the outage that each etcd fault causes.

Run `python -m benchmarks.catalog_store`. The data is under TMPDIR.
"""

import asyncio
import itertools
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from tenantshift.catalog.store import Store, Transaction, open_session
from tests.support.catalog_processes import CatalogProcesses, retry_transient_errors

KEYS_PER_TRANSACTION = 20
VALUE_BYTES = 300
RUN_SECONDS = 2
FAULT_SECONDS = 6


def build_transaction(client_index: int) -> Transaction:
    keys = [f"benchmark/{client_index}/{index}" for index in range(KEYS_PER_TRANSACTION)]
    return Transaction(
        {f"{key}/absent": 0 for key in keys}, dict.fromkeys(keys, b"x" * VALUE_BYTES)
    )


def get_cpu_seconds(catalog: CatalogProcesses) -> float:
    trees = (process.list_process_tree() for process in catalog.processes)
    return sum(sum(process.cpu_times()[:2]) for process in itertools.chain.from_iterable(trees))


async def measure_commits(
    catalog: CatalogProcesses, commit: Callable[[Transaction], Awaitable[int]], concurrency: int
) -> str:
    latencies, deadline = [], time.monotonic() + RUN_SECONDS

    async def run_client(transaction: Transaction) -> None:
        while (start_time := time.monotonic()) < deadline:
            await commit(transaction)
            latencies.append(time.monotonic() - start_time)

    store_seconds, client_seconds = get_cpu_seconds(catalog), time.process_time()
    await asyncio.gather(*(run_client(build_transaction(index)) for index in range(concurrency)))
    store_ms = 1000 * (get_cpu_seconds(catalog) - store_seconds) / len(latencies)
    client_ms = 1000 * (time.process_time() - client_seconds) / len(latencies)
    return (
        f"{concurrency=}: {len(latencies) / RUN_SECONDS:.0f} commits/s, "
        f"p50 {1000 * statistics.median(latencies):.1f} ms, "
        f"CPU per commit: store {store_ms:.1f} ms, client {client_ms:.2f} ms"
    )


async def measure_outage(store: Store, inject_fault: Callable[[], None]) -> float:
    """Returns the longest time without a commit after the fault."""

    async def commit_transaction() -> None:
        await (await open_session(store)).commit(build_transaction(0))

    commit_times = [time.monotonic()]
    inject_fault()
    while commit_times[-1] < commit_times[0] + FAULT_SECONDS:
        await retry_transient_errors(commit_transaction)
        commit_times.append(time.monotonic())
        await asyncio.sleep(0.01)
    return max(later - earlier for earlier, later in itertools.pairwise(commit_times))


async def measure_etcd_faults(catalog: CatalogProcesses, store: Store) -> None:
    def crash_all_members() -> None:
        catalog.kill_processes(catalog.processes)
        for member in catalog.processes:
            member.start()

    for fault, member in itertools.product(("pause", "kill"), catalog.processes):
        print(f"{fault} {member}: {await measure_outage(store, getattr(member, fault)):.2f} s")
        member.resume()
        await catalog.start_processes(catalog.processes)
    print(f"crash and restart all: {await measure_outage(store, crash_all_members):.2f} s")


async def main() -> None:
    for kind in ("sqlite", "etcd"):
        with tempfile.TemporaryDirectory() as directory:
            catalog = CatalogProcesses(Path(directory), kind)
            async with catalog.run_store() as store:
                session = await open_session(store)
                for concurrency in (1, 16) * 3:
                    print(kind, await measure_commits(catalog, session.commit, concurrency))
                if kind == "etcd":
                    await measure_etcd_faults(catalog, store)


if __name__ == "__main__":
    uvloop.run(main())
