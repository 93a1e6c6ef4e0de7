"""Compares ways to make a WAL write durable from an event loop (journal/design/wal.md).

Usage: python experiments/wal_sync_methods.py DIRECTORY

Each method commits 256-byte frames to a preallocated file, 2 ms apart, first on an idle event loop
and then while other callbacks keep the interpreter busy. The methods take turns.
"""

import asyncio
import os
import queue
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import caio
import uvloop

FRAME = bytes(256)
COMMIT_COUNT = 100


def create_inline_writer(descriptor):
    async def write(offset):
        os.pwritev(descriptor, [FRAME], offset, os.RWF_DSYNC)

    return write


def create_executor_writer(descriptor):
    executor = ThreadPoolExecutor(1)

    def write_and_sync(duplicate, offset):
        os.pwrite(duplicate, FRAME, offset)
        os.fdatasync(duplicate)
        os.close(duplicate)

    loop = asyncio.get_running_loop()
    return lambda offset: loop.run_in_executor(executor, write_and_sync, os.dup(descriptor), offset)


def create_thread_writer(descriptor):
    loop, requests = asyncio.get_running_loop(), queue.SimpleQueue()

    def serve_requests():
        while True:
            offset, future = requests.get()
            os.pwritev(descriptor, [FRAME], offset, os.RWF_DSYNC)
            loop.call_soon_threadsafe(future.set_result, None)

    def write(offset):
        future = loop.create_future()
        requests.put((offset, future))
        return future

    threading.Thread(target=serve_requests, daemon=True).start()
    return write


def create_kernel_writer(descriptor, context):
    async def write(offset):
        os.pwrite(descriptor, FRAME, offset)
        await context.fdsync(descriptor)

    return write


async def occupy_interpreter():
    while True:
        deadline = time.perf_counter() + 100e-6
        while time.perf_counter() < deadline:
            pass
        await asyncio.sleep(0)


async def measure_writers(writers, label):
    latencies = {name: [] for name in writers}
    for index in range(COMMIT_COUNT):
        for name, write in writers.items():
            await asyncio.sleep(0.002)
            start_time = time.perf_counter()
            await write(index * len(FRAME))
            latencies[name].append(1000 * (time.perf_counter() - start_time))
    for name, samples in latencies.items():
        percentiles = statistics.quantiles(samples, n=100)
        print(f"{label:5} {name:11} p50={percentiles[49]:.3f} ms p99={percentiles[98]:.3f} ms")


async def main(directory):
    with tempfile.TemporaryFile(dir=directory) as file:
        descriptor = file.fileno()
        os.pwritev(descriptor, [FRAME * COMMIT_COUNT], 0, os.RWF_SYNC)
        writers = {
            "inline": create_inline_writer(descriptor),
            "executor": create_executor_writer(descriptor),
            "thread": create_thread_writer(descriptor),
            "linux_aio": create_kernel_writer(descriptor, caio.linux_aio_asyncio.AsyncioContext(1)),
            "io_uring": create_kernel_writer(
                descriptor, caio.linux_uring_asyncio.AsyncioContext(1)
            ),
        }
        await measure_writers(writers, "idle")
        load = asyncio.create_task(occupy_interpreter())
        await measure_writers(writers, "busy")
        load.cancel()


if __name__ == "__main__":
    uvloop.run(main(sys.argv[1]))
