"""The rebuild benchmark: python -m benchmarks.rebuild --help."""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.rebuild import remote_fleet
from benchmarks.rebuild.local_fleet import run_local_fleet
from benchmarks.rebuild.measurement import RebuildMeasurement
from benchmarks.rebuild.options import parse_options
from benchmarks.rebuild.tenants import create_fleet, generate_tenants
from benchmarks.removal import remove_cluster_directory
from tenantshift.verification.cluster import SeededTenant


def run_benchmark(
    options: argparse.Namespace, tenants: list[SeededTenant], fleet: dict[str, Any]
) -> None:
    run_fleet = remote_fleet.run_client_host if options.addresses else run_local_fleet
    with run_fleet(options, fleet) as (cluster, read_reports):
        result = RebuildMeasurement(options, tenants, cluster, read_reports).run_measurement()
    print(result.report.format_summary())
    if result.report.violations:
        sys.exit("the correctness check failed, so this run has no rebuild time")
    print(result.format_summary(), flush=True)
    if options.output_directory:
        from benchmarks.rebuild.plot import write_timeline

        (options.output_directory / "result.json").write_bytes(msgspec.json.encode(result))
        write_timeline(result, options.output_directory / "timeline.png")


@contextlib.contextmanager
def use_temporary_directory(options: argparse.Namespace) -> Iterator[None]:
    """Replaces `options.directory` with a new one, which is kept after a failure."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    options.directory = Path(tempfile.mkdtemp(prefix="tenantshift-rebuild-", dir=options.directory))
    options.directory.chmod(0o755)
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
    try:
        yield
    finally:
        logs = options.directory / "state/logs"
        if options.output_directory and logs.exists():
            shutil.copytree(logs, options.output_directory / "logs", dirs_exist_ok=True)
    remove_cluster_directory(options.directory)


def main() -> None:
    options = parse_options()
    tenants = generate_tenants(options)
    fleet = create_fleet(options, tenants)
    if options.addresses:
        fleet = remote_fleet.add_hosts(options, fleet)
    with use_temporary_directory(options):
        if options.addresses and options.host_index is None:
            remote_fleet.issue_secrets(options, fleet)
        elif options.host_index:
            remote_fleet.run_server_host(options, fleet)
        else:
            run_benchmark(options, tenants, fleet)


if __name__ == "__main__":
    main()
