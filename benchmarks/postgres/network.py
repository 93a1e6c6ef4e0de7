"""Adds a round trip time to loopback connections, in a network namespace. This needs root.

Packets pass through a TUN device, so it works on kernels without netem.
"""

import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.sharedctypes import Synchronized

NAMESPACE_VARIABLE = "BENCHMARK_HAS_NETWORK_NAMESPACE"
DEVICE = "delay0"
MAX_PACKET_BYTES = 65_000
_TUNSETIFF, _IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def enter_network_namespace() -> None:
    """Runs this program again in a new namespace, unless it is in one."""
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--net", *sys.orig_argv]
        os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})
    _run_ip("link set lo up", "rule add priority 100 lookup local", "rule delete priority 0")


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _relay_packets(device: int, round_trip_seconds: "Synchronized[float]") -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # A network needs no free core.
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([device], [], [], timeout)[0]:
            due_at = time.monotonic() + round_trip_seconds.value / 2
            packets.append((due_at, os.read(device, MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


@contextlib.contextmanager
def delay_ports(ports: Iterable[int] | None) -> Iterator[Callable[[float], None]]:
    """Yields a function that sets the round trip of new connections to `ports`, in seconds.

    None selects all TCP ports.
    """
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        device, _TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), _IFF_TUN_WITHOUT_HEADER)
    )
    for setting in ("route_localnet", "accept_local"):
        with open(f"/proc/sys/net/ipv4/conf/{DEVICE}/{setting}", "w") as file:
            file.write("1")
    round_trip_seconds = multiprocessing.Value("d", 0.0)
    relay = multiprocessing.Process(target=_relay_packets, args=(device, round_trip_seconds))
    relay.start()
    selectors = [f"{side} {port}" for port in ports or () for side in ("sport", "dport")] or [""]
    rules = [f"priority 10 iif lo ipproto tcp {selector} lookup 10" for selector in selectors]
    _run_ip(
        f"link set {DEVICE} up mtu {MAX_PACKET_BYTES} txqueuelen 10000",
        f"route add 127.0.0.1 dev {DEVICE} src 127.0.0.1 table 10",
        *(f"rule add {rule}" for rule in rules),
    )

    def set_round_trip(seconds: float) -> None:
        round_trip_seconds.value = seconds

    try:
        yield set_round_trip
    finally:
        _run_ip(*(f"rule delete {rule}" for rule in rules))
        relay.kill()
        os.close(device)
