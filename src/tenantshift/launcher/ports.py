"""Chooses the ports of a cluster that runs on the loopback interface."""

import fcntl
import functools
import os
import random
import socket
from pathlib import Path

from tenantshift.protocol.errors import RefusedError

LOOPBACK_ADDRESS = "127.0.0.1"

PORT_RANGE = range(10_000, 65_536)


@functools.cache
def _list_candidate_ports() -> list[int]:
    """Skip the ephemeral range, so that no outgoing connection takes a stopped process's port."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    return [port for port in PORT_RANGE if not low <= port <= high] or list(PORT_RANGE)


def allocate_loopback_port() -> int:
    """Return a free port that no other cluster of this user was given recently.

    A bind test cannot detect a port whose process has not started yet, or is restarting. All
    clusters therefore advance one shared cursor, and a port is reused only after a full cycle.
    The cursor's path ignores TMPDIR, which can differ between the clusters.
    """
    ports = _list_candidate_ports()
    path = f"/tmp/tenantshift-{os.getuid()}.next-port"
    with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as cursor_file:
        fcntl.flock(cursor_file, fcntl.LOCK_EX)
        start_index = int.from_bytes(cursor_file.read(4) or random.randbytes(3))
        for offset in range(len(ports)):
            index = (start_index + offset) % len(ports)
            if _is_port_free(ports[index]):
                os.pwrite(cursor_file.fileno(), (index + 1).to_bytes(4), 0)
                return ports[index]
    raise RefusedError(f"no port from {PORT_RANGE[0]} to {PORT_RANGE[-1]} is free")


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((LOOPBACK_ADDRESS, port))
        except OSError:
            return False
    return True
