"""Reads `pg_control` of a stopped instance."""

import subprocess
from pathlib import Path


def run_program(*argv: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(argv, capture_output=True, text=True, env={"LC_ALL": "C"}, check=False)


def read_control_fields(pgdata: Path, programs: Path) -> dict[str, str]:
    """Return the values that pg_controldata prints, by label."""
    output = run_program(programs / "pg_controldata", pgdata).stdout
    fields = (line.partition(":") for line in output.splitlines())
    return {name: value.strip() for name, _, value in fields}


def has_invalid_checksum(pgdata: Path, programs: Path) -> bool:
    result = run_program(programs / "pg_controldata", pgdata)
    return "calculated crc checksum does not match" in (result.stdout + result.stderr).lower()
