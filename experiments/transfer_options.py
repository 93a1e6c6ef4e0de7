"""Compares ways to transfer tenants, with the real pull and send jobs in separate processes.

Usage: transfer_options.py DIRECTORY [topology] [split] [compression] [cold]

A slow link is simulated by delaying each sender's replies. See journal/design/bulk-io.md.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import shutil
import statistics
import time
import zlib
from pathlib import Path

from tenantshift.dbserver.jobs import pull, seed, send
from tenantshift.dbserver.jobs.messages import (
    DeleteJob,
    GetManifest,
    ManifestOffer,
    PullJob,
    ReadTables,
    SeedJob,
)
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.dbserver.jobs.runner import JobRunner
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.tables.manifest import read_encoded_manifest
from tenantshift.dbserver.workers.messages import RunJob
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.types import CopyId, Footprint
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import RpcServer, TcpNetwork

CREDENTIALS = Credentials(
    cluster_tokens=("cluster",), admin_tokens=("a",), read_only_tokens=("r",), data_tokens=("d",)
)
REPETITION_COUNT = 3
TIMEOUT_SECONDS = 600


class CompressingNetwork(TcpNetwork):
    def call(self, address, request, timeout_seconds):
        async def decompress(reply):
            return list(map(zlib.decompress, await reply))

        reply = super().call(address, request, timeout_seconds)
        return asyncio.create_task(decompress(reply)) if isinstance(request, ReadTables) else reply


def patch_jobs(options):
    send._CONCURRENT_READ_COUNT = options.get("read_count", send._CONCURRENT_READ_COUNT)
    generate_rows, find_tables = seed.generate_seed_rows, pull._Pull._find_outdated_tables
    if options.get("has_text"):  # Hexadecimal digits compress to a little over half.
        seed.generate_seed_rows = lambda *arguments: (
            (key, value.hex().encode()[: len(value)]) for key, value in generate_rows(*arguments)
        )
    if options.get("is_shuffled"):
        pull._Pull._find_outdated_tables = lambda *arguments: sorted(
            find_tables(*arguments), key=lambda _: random.random()
        )


async def serve_member(directory, options, ports):
    patch_jobs(options)
    (directory / "tenants").mkdir(parents=True)
    disk, link = OsDisk(directory), asyncio.Lock()
    network_type = CompressingNetwork if options.get("compresses") else TcpNetwork
    runner = JobRunner(disk, network_type(lambda: "cluster"), "")

    async def read_tables(request):
        chunks = await runner.read_tables(request)
        if options.get("compresses"):
            chunks = [zlib.compress(chunk, 1) for chunk in chunks]
        if "link_mbit" in options:
            async with link:
                await asyncio.sleep(sum(map(len, chunks)) * 8 / (options["link_mbit"] * 1e6))
        return chunks

    async def offer_manifest(request):
        return ManifestOffer(read_encoded_manifest(disk, request.copy, 1), f"127.0.0.1:{port}")

    dispatcher = Dispatcher()
    dispatcher.register(ReadTables, read_tables)
    dispatcher.register(GetManifest, offer_manifest)
    dispatcher.register(RunJob, lambda request: runner.run_job(request.job))
    server = RpcServer(dispatcher, lambda: CREDENTIALS)
    ports.put(port := await server.listen("127.0.0.1", 0, None))
    await asyncio.Future()


def run_member(*arguments):
    asyncio.run(serve_member(*arguments))


def start_member(directory, options):
    context = multiprocessing.get_context("spawn")
    ports = context.SimpleQueue()
    context.Process(target=run_member, args=(directory, options, ports), daemon=True).start()
    return f"127.0.0.1:{ports.get()}"


def evict_page_cache(directory):
    for path in directory.glob("*/tenants/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def measure_transfers(directory, label, routes, file_count, size_bytes, **options):
    """A tenant's route is a list of stages, each a list of concurrent `(sender, receiver)`."""
    names = {name for route in routes for stage in route for pair in stage for name in pair}
    addresses = {name: start_member(directory / name, options) for name in names}
    tenants = {CopyId(f"tenant-{index}", 1): route for index, route in enumerate(routes)}
    network, durations = TcpNetwork(lambda: "cluster"), []

    def run_job(name, job):
        return network.call(addresses[name], RunJob(job, Pace()), TIMEOUT_SECONDS)

    async def transfer_tenant(copy):
        footprint = Footprint(file_count + 3)
        for stage in tenants[copy]:
            jobs = {name: PullJob(copy, addresses[s], copy, 1, footprint) for s, name in stage}
            await asyncio.gather(*itertools.starmap(run_job, jobs.items()))

    senders = {(name, copy) for copy, route in tenants.items() for name, _ in route[0]}
    receivers = [(n, c) for c, route in tenants.items() for stage in route for _, n in stage]
    await asyncio.gather(*(run_job(n, SeedJob(c, file_count, size_bytes)) for n, c in senders))
    for _ in range(REPETITION_COUNT):
        if options.get("is_cold"):
            evict_page_cache(directory)
        started_at = time.monotonic()
        await asyncio.gather(*map(transfer_tenant, tenants))
        durations.append(time.monotonic() - started_at)
        await asyncio.gather(*(run_job(name, DeleteJob(copy)) for name, copy in receivers))
    network.close()
    for process in multiprocessing.active_children():
        process.kill()
        process.join()
    shutil.rmtree(directory)
    result = f"{statistics.median(durations):.2f} ({min(durations):.2f}-{max(durations):.2f}) s"
    print(label, options, result, flush=True)


async def compare_topologies(directory):
    """Three tenants leave one server for three servers. Each server has three members."""
    topologies = {
        "fan-out": lambda t: [[("s0", f"{t}{i}") for i in range(3)]],
        "chain": lambda t: [[("s0", f"{t}0")], [(f"{t}0", f"{t}1")], [(f"{t}1", f"{t}2")]],
        "pairwise": lambda t: [[(f"s{i}", f"{t}{i}") for i in range(3)]],
    }
    for link_mbit, label in itertools.product((1000, 10_000), topologies):
        routes = list(map(topologies[label], "abc"))
        await measure_transfers(directory, label, routes, 5000, 25_000_000, link_mbit=link_mbit)


async def compare_splits(directory):
    """Each part is a copy of its own, which bounds what splitting one copy could gain."""
    for count in (1, 2, 4):
        routes = [[[(f"s{index}", f"t{index}")]] for index in range(count)]
        await measure_transfers(directory, f"{count} parts", routes, 5000 // count, 10**9 // count)


async def compare_compression(directory):
    names = ("link_mbit", "has_text", "compresses")
    for link_mbit in (100, 1000):
        for flags in ((False, False), (False, True), (True, True)):
            options = dict(zip(names, (link_mbit, *flags), strict=True))
            await measure_transfers(
                directory, "zlib", [[[("s", "t")]]], 5000, 25_000_000, **options
            )


async def compare_cold_reads(directory):
    for is_shuffled, read_count in itertools.product((True, False), (1, 16, 64)):
        options = {"is_cold": True, "is_shuffled": is_shuffled, "read_count": read_count}
        await measure_transfers(directory, "read", [[[("s", "t")]]], 5000, 25_000_000, **options)


COMPARISONS = {
    "topology": compare_topologies,
    "split": compare_splits,
    "compression": compare_compression,
    "cold": compare_cold_reads,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("comparisons", nargs="*", default=list(COMPARISONS))
    arguments = parser.parse_args()
    for comparison in arguments.comparisons:
        asyncio.run(COMPARISONS[comparison](arguments.directory / f"transfer-{os.getpid()}"))
