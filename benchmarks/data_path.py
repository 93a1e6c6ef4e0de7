"""Saturates one database server with durable writes, and reads every row back.

Run `python -m benchmarks.data_path`. Clients use the router library and are closed-loop, so the
result is a capacity. Tenants and keys are Zipf-distributed, and a run includes flushes, compactions
and checkpoints.
"""

import asyncio
import itertools
import json
import random
import time
from concurrent.futures import ProcessPoolExecutor
from typing import AnyStr

import uvloop

from benchmarks.common import create_parser, format_range, start_cluster
from tenantshift.router import RowClient, connect_router
from tenantshift.verification.cluster import LocalCluster, SeededTenant

TENANTS = [f"tenant-{index}" for index in range(100)]
TABLE_COUNT = 4
KEYS_PER_CLIENT = 8
CLIENT_PROCESS_COUNT = 8
VALUE_BYTES = 100


def choose_skewed(items: list[AnyStr], count: int) -> list[AnyStr]:
    return random.choices(items, [1 / rank for rank in range(1, len(items) + 1)], k=count)


async def run_client(client: RowClient, deadline: float) -> int:
    """Writes its own keys until `deadline`, checks them, and returns the number of writes."""
    table, prefix = f"load-{random.randrange(TABLE_COUNT)}", random.randbytes(6).hex()
    keys = [f"{prefix}-{index}".encode() for index in range(KEYS_PER_CLIENT)]
    rows = itertools.cycle(
        zip(choose_skewed(TENANTS, 1000), choose_skewed(keys, 1000), strict=True)
    )
    expected, write_count = {}, 0
    while time.monotonic() < deadline:
        tenant, key = next(rows)
        expected[tenant, key] = random.randbytes(VALUE_BYTES)
        await client.put_row(tenant, table, key, expected[tenant, key])
        write_count += 1
    for (tenant, key), value in expected.items():
        if (await client.get_row(tenant, table, key)).value != value:
            raise AssertionError(f"row {key!r} of {tenant} lost its last write")
    return write_count


def run_client_process(addresses: list[str], token: str, seconds: float, client_count: int) -> int:
    async def run_clients() -> list[int]:
        async with connect_router(addresses, token) as router:
            client, deadline = RowClient(router), time.monotonic() + seconds
            runs = (run_client(client, deadline) for _ in range(client_count))
            return await asyncio.gather(*runs)

    return sum(uvloop.run(run_clients()))


def measure_write_rate(
    cluster: LocalCluster, seconds: float, clients_per_process: int
) -> tuple[float, float]:
    """Returns the writes per second, and the primary's CPU microseconds for each."""
    primary = cluster.get_primary("db-0").find_process()
    cpu_seconds = -sum(primary.cpu_times()[:2])
    document = json.loads((cluster.state_directory / "cluster.json").read_text())
    addresses = [
        item["rpc_address"] for item in document["processes"] if item["role"] == "orchestrator"
    ]
    with ProcessPoolExecutor(CLIENT_PROCESS_COUNT) as pool:
        runs = [
            pool.submit(
                run_client_process, addresses, document["data_token"], seconds, clients_per_process
            )
            for _ in range(CLIENT_PROCESS_COUNT)
        ]
        time.sleep(seconds)  # The reads follow.
        cpu_seconds += sum(primary.cpu_times()[:2])
        write_count = sum(run.result() for run in runs)
    return write_count / seconds, 1e6 * cpu_seconds / write_count


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--clients-per-process", type=int, default=32, help="in 8 processes")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    tenants = [SeededTenant(name, "db-0", 100, 100_000) for name in TENANTS]
    with start_cluster(arguments, 1, tenants) as cluster:
        runs = [
            measure_write_rate(cluster, arguments.seconds, arguments.clients_per_process)
            for _ in range(arguments.repeats)
        ]
    rates, cpu_microseconds = map(format_range, zip(*runs, strict=True))
    print(f"{rates} durable writes/s; {cpu_microseconds} µs of the primary each")


if __name__ == "__main__":
    main()
