"""Records and checks the traffic of a region while it is rebuilt repeatedly."""

import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from benchmarks.region_campaign.timeline import Timeline, print_timeline
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.faults.rolling_rebuild import RollingRebuild
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report
from tenantshift.verification.workload import Workload


class Campaign(msgspec.Struct, frozen=True, kw_only=True):
    """`servers` is a list of names, or a label selector.

    The timeline omits the moves of tenants with fewer than `min_file_count` files.
    """

    servers: list[str] | dict[str, str]
    max_unavailable: int
    idle_seconds: float
    duration_seconds: float
    admin_timeout_seconds: float
    finishes_last_rebuild: bool
    min_file_count: int = 0


def handle_termination() -> threading.Event:
    is_terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_terminated.set())
    return is_terminated


def record_campaign(
    campaign: Campaign,
    endpoints: Endpoints,
    workload: Workload,
    history_directory: Path,
    check_fleet: Callable[[Timeline], list[Violation]],
) -> Report:
    """Prints the results. `check_fleet` precedes the final check, which corrects stale routes."""
    admin = CheckerAdminClient(endpoints, campaign.admin_timeout_seconds)
    rebuild = RollingRebuild(
        admin, campaign.servers, campaign.max_unavailable, workload.move_poll_interval_seconds
    )
    is_terminated = handle_termination()
    with Recording(endpoints, workload, history_directory) as recording:
        time.sleep(campaign.idle_seconds)
        started_at = time.time()
        with rebuild.keep_running():
            is_terminated.wait(campaign.duration_seconds)
        stopped_at = time.time()
        if campaign.finishes_last_rebuild:
            violations = rebuild.wait_for_completion()
        else:
            violations = rebuild.cancel_operations()
    timeline = Timeline.fetch(admin, started_at, stopped_at)
    timeline.moves = [move for move in timeline.moves if move.file_count >= campaign.min_file_count]
    timeline.save(history_directory)
    violations += check_fleet(timeline)
    report = recording.verify()
    report.violations.extend(violations)
    print(report.format_summary())
    print(f"pauses for an operator after a catalog recovery: {rebuild.catalog_recovery_count}")
    print_timeline(timeline, recording.history, [])
    return report
