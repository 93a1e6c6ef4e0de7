"""Finds the PgBouncer program, and what its version implies."""

import os
import re
import shutil
import subprocess
from typing import NamedTuple

from tenantshift.protocol.errors import RefusedError

MIN_VERSION = (1, 18)
ABANDONED_CANCEL_VERSION = (1, 19, 1)
"""Earlier versions exit if a client disconnects while its cancel request waits for the server.

From this version until 1.25, a cancel request whose `send` fails ends PgBouncer instead.
"""
TLS_COMPARISON_VERSION = (1, 24)
"""Earlier versions close all server connections whenever a RELOAD loads the TLS settings."""
PARAMETER_TRACKING_VERSION = (1, 26)
"""From this version on, PgBouncer sets `scram_iterations`, which PostgreSQL 15 lacks."""


class PgBouncerProgram(NamedTuple):
    path: str
    version: tuple[int, int, int]


def find_pgbouncer() -> PgBouncerProgram:
    path = shutil.which("pgbouncer", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"]))
    if path is None:
        raise RefusedError("PgBouncer is not installed: run scripts/install-postgres.sh")
    output = subprocess.check_output([path, "--version"], text=True)
    major, minor, patch = map(int, re.findall(r"\d+", output)[:3])
    if (major, minor) < MIN_VERSION:
        raise RefusedError(f"{path} is PgBouncer {major}.{minor}: install 1.18 or newer")
    return PgBouncerProgram(path, (major, minor, patch))
