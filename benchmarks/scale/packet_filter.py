"""Cuts a control plane off from all other processes, in a private network namespace. Needs root."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tenantshift.verification.faults.isolation import enter_private_namespaces

CONTROL_PLANE_GROUP_ID = 61_000


@contextlib.contextmanager
def mark_control_plane() -> Iterator[None]:
    """The processes that start within the block are the control plane."""
    enter_private_namespaces()
    own_group_id = os.getgid()
    _run_filter_command(
        "table ip partition { chain marks { type filter hook output priority 0; "
        f"meta skgid {CONTROL_PLANE_GROUP_ID} ct mark set ct mark or 1; "
        f"meta skgid {own_group_id} ct mark set ct mark or 2; }}; "
        "chain drops { type filter hook input priority 0; }; }"
    )
    os.setgid(CONTROL_PLANE_GROUP_ID)
    try:
        yield
    finally:
        os.setgid(own_group_id)


@contextlib.contextmanager
def isolate_control_plane() -> Iterator[None]:
    _run_filter_command("add rule ip partition drops ct mark 3 drop")
    try:
        yield
    finally:
        _run_filter_command("flush chain ip partition drops")


def count_accepted_connections() -> int:
    """Count the TCP connections that were established in this network namespace."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def _run_filter_command(command: str) -> None:
    subprocess.run(["nft", command], check=True)
