"""Measures how long CPU-bound workers delay a message through a chain of four processes.

Run `taskset -c 0,1 python experiments/wakeup_latency.py` as root on x86-64. Results are in
journal/design/write-pause.md.
"""

import ctypes
import os
import signal
import struct
import time
from pathlib import Path

SCHED_SETATTR_SYSCALL = 314
VARIANTS = {  # policy, niceness, slice in ms, own autogroup
    "no workers": None,
    "nice 0": (os.SCHED_OTHER, 0, 0, False),
    "nice 10, group": (os.SCHED_OTHER, 10, 0, True),
    "nice 10, group, slice 10": (os.SCHED_OTHER, 10, 10, True),
    "nice 10, group, slice 0.3": (os.SCHED_OTHER, 10, 0.3, True),
    "nice 19, group": (os.SCHED_OTHER, 19, 0, True),
    "idle, group": (os.SCHED_IDLE, 10, 0, True),
    "idle, group, slice 10": (os.SCHED_IDLE, 10, 10, True),
}


def fork_process(run, *arguments):
    if (process_id := os.fork()) == 0:
        try:
            run(*arguments)
        finally:
            os._exit(1)
    return process_id


def consume_cpu(seconds):
    deadline = time.perf_counter() + seconds
    while time.perf_counter() < deadline:
        pass


def run_worker(policy, niceness, slice_ms, has_group):
    if has_group:
        os.setsid()
        Path("/proc/self/autogroup").write_text(str(niceness))
    attributes = struct.pack("IIQiIQQQ", 48, 0, 0, niceness, 0, int(slice_ms * 1e6), 0, 0)
    ctypes.CDLL(None).syscall(SCHED_SETATTR_SYSCALL, 0, attributes, 0)
    if policy != os.SCHED_OTHER:
        os.sched_setscheduler(0, policy, os.sched_param(0))
    while True:
        consume_cpu(0.005)
        time.sleep(0.0005)


def relay_messages(input_descriptor, output_descriptor):
    os.setsid()
    while message := os.read(input_descriptor, 1):
        consume_cpu(0.0002)
        os.write(output_descriptor, message)


def measure_latencies(variant):
    pipes = [os.pipe() for _ in range(4)]
    children = [fork_process(relay_messages, pipes[i][0], pipes[i + 1][1]) for i in range(3)]
    children += [fork_process(run_worker, *variant) for _ in range(4 if variant else 0)]
    latencies = []
    for _ in range(100):
        time.sleep(0.005)
        started_at = time.perf_counter()
        os.write(pipes[0][1], b"x")
        os.read(pipes[-1][0], 1)
        latencies.append((time.perf_counter() - started_at) * 1000)
    for child in children:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
    return latencies


def main():
    samples = {name: [] for name in VARIANTS}
    for name in [*VARIANTS] * 3:
        samples[name] += measure_latencies(VARIANTS[name])
    print("ms at p50, p90 and p99")
    for name, values in samples.items():
        print(*(f"{sorted(values)[len(values) * p // 100]:6.2f}" for p in (50, 90, 99)), name)


if __name__ == "__main__":
    main()
