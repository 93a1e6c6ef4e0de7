"""What the benchmarks of the stand-in server share."""

import argparse
import contextlib
import os
import shutil
import statistics
import subprocess
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    SeededTenant,
    create_cluster_directory,
)
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--replica-count", type=int, default=1)
    parser.add_argument(
        "--executable", type=Path, default=DEFAULT_EXECUTABLE, help="of the commit to measure"
    )
    return parser


def build_pooling_settings(executable: Path) -> dict[str, object]:
    """Selects pooling by transaction. Commits with PgBouncer do that, and refuse `[gateway]`."""
    program = [executable.with_name("python"), "-c", "import tenantshift.gateway.settings"]
    has_gateway = subprocess.run(program, capture_output=True).returncode == 0
    return {"gateway": {"default_pool_mode": "transaction"}} if has_gateway else {}


@contextlib.contextmanager
def start_cluster(
    arguments: argparse.Namespace,
    server_count: int,
    tenants: Iterable[SeededTenant],
    **fleet_keys: Mapping[str, object],
) -> Iterator[LocalCluster]:
    """Starts servers `db-0`, `db-1`, ... under TMPDIR. The data is kept after a failure."""
    fleet = {
        "rebalancer": {"enabled": False},
        **build_pooling_settings(arguments.executable),
        "server_defaults": {"replica_count": arguments.replica_count},
        "servers": [{"name": f"db-{index}"} for index in range(server_count)],
        **fleet_keys,
    }
    directory = create_cluster_directory("benchmark")
    with LocalCluster(directory, fleet, arguments.executable) as cluster:
        cluster.seed_tenants(tenants)
        os.sync()
        yield cluster
    shutil.rmtree(directory)


def find_pgbouncer() -> str:
    """Returns the path of the PgBouncer with which benchmarks compare the gateway."""
    path = shutil.which("pgbouncer", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"]))
    if path is None:
        raise SystemExit("pgbouncer is not installed: run scripts/install-postgres.sh")
    return path


def verify_recording(recording: Recording) -> Report:
    report = recording.verify()
    if report.violations or report.rolled_back_move_count:
        raise AssertionError(f"the run has no result:\n{report.format_summary()}")
    return report


def format_range(values: Sequence[float], precision: int = 0) -> str:
    """Returns `MEDIAN (MIN-MAX)`."""
    median, low, high = (
        f"{summarize(values):,.{precision}f}" for summarize in (statistics.median, min, max)
    )
    return f"{median} ({low}-{high})"
