"""Finds the installed PostgreSQL programs."""

import functools
import os
import re
import subprocess
from pathlib import Path

from tenantshift.protocol.errors import RefusedError

_INSTALLATION_ROOTS = ("/usr/lib/postgresql", "/opt/tenantshift", "~/.local/share/tenantshift")


@functools.cache
def _read_major_version(program: Path) -> int:
    output = subprocess.run([program, "--version"], capture_output=True, text=True).stdout
    match = re.search(r"\(PostgreSQL\) (\d+)", output)
    return int(match[1]) if match else 0


@functools.cache
def _lacks_restricted_mode(psql: Path) -> bool:
    """Since 15.14, 16.10 and 17.6, pg_dump's script needs that mode."""
    return (
        rb"\restrict" not in subprocess.run([psql, "--help=commands"], capture_output=True).stdout
    )


def list_programs(name: str) -> dict[int, Path]:
    """Return the installed programs called `name`, by major version."""
    directories = [
        directory
        for root in _INSTALLATION_ROOTS
        for directory in sorted(Path(root).expanduser().glob("*/bin"))
    ]
    programs: dict[int, Path] = {}
    for directory in (*directories, *map(Path, os.get_exec_path())):
        if os.access(directory / name, os.X_OK):
            programs.setdefault(_read_major_version(directory / name), directory / name)
    return programs


def find_client_program(name: str, server_version: int) -> Path:
    """Return the oldest `name` that supports a server of the major version `server_version`.

    A `psql` without the restricted mode is the last choice.
    """
    programs = sorted(list_programs(name).items())
    if paths := [path for version, path in programs if version >= server_version]:
        return min(paths, key=_lacks_restricted_mode) if name == "psql" else paths[0]
    raise RefusedError(
        f"{name} {server_version} or newer is not installed on the agent's host: "
        f"install postgresql-client-{server_version}, or add its directory to PATH"
    )


def has_restricted_psql(server_version: int) -> bool:
    return not _lacks_restricted_mode(find_client_program("psql", server_version))


def find_server_directory(major_version: int | None) -> Path:
    """Return the directory of the server programs. None selects the oldest version."""
    programs = list_programs("initdb")
    version = major_version or min(programs, default=0)
    if version not in programs:
        raise RefusedError(
            f"PostgreSQL {major_version or 'server'} is not installed (found: {sorted(programs)}): "
            "run scripts/install-postgres.sh, or add its bin directory to PATH"
        )
    return programs[version].parent
