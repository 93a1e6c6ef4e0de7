"""Rebuilds one region's large pool repeatedly under checked traffic."""

import functools
from pathlib import Path

from benchmarks.region_campaign.campaign import Campaign, record_campaign
from benchmarks.region_campaign.timeline import Timeline
from benchmarks.whole_fleet.tenants import RegionTenants, TenantMix
from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.report import Report
from tenantshift.verification.routes import check_cached_epochs
from tenantshift.verification.workload import Workload

REQUESTS_PER_SECOND_PER_SERVER = 2
POLL_INTERVAL_SECONDS = 1
IDLE_SECONDS = 5
CHECKED_ROUTE_COUNT = 20
"""Every app server is asked for the routes of this many of the last moves."""
CHECKED_TENANT_COUNT = 3
"""Every seeded row is read from the tenants of this many of the last moves."""


def run_campaigns(
    endpoints: Endpoints,
    tenants: RegionTenants,
    unavailable_fraction: float,
    duration_seconds: float,
    history_directory: Path,
) -> Report:
    workload = Workload(
        tenants=tenants.list_active_tenants(),
        requests_per_second=REQUESTS_PER_SECOND_PER_SERVER * tenants.server_count,
        max_probed_moves=1,
        request_timeout_seconds=10,
        sample_interval_seconds=2,
        move_poll_interval_seconds=POLL_INTERVAL_SECONDS,
    )
    campaign = Campaign(
        servers={"pool": "large"},
        max_unavailable=max(1, round(unavailable_fraction * len(tenants.servers["large"]))),
        idle_seconds=IDLE_SECONDS,
        duration_seconds=duration_seconds,
        admin_timeout_seconds=10,
        finishes_last_rebuild=False,
        # A refill may also move small tenants, which must not count toward the rate.
        min_file_count=tenants.mix.file_count,
    )
    check_fleet = functools.partial(check_last_moves, endpoints, tenants.mix)
    return record_campaign(campaign, endpoints, workload, history_directory, check_fleet)


def check_last_moves(endpoints: Endpoints, mix: TenantMix, timeline: Timeline) -> list[Violation]:
    moves = sorted(timeline.moves, key=lambda move: move.finished_at)
    last_moves = [move for move in moves if move.phase == "succeeded"][-CHECKED_ROUTE_COUNT:]
    violations = check_cached_epochs(endpoints, {move.tenant: move.epoch for move in last_moves})
    checked_tenants = [
        SeededTenant(move.tenant, move.target, mix.file_count, mix.size_bytes)
        for move in last_moves[-CHECKED_TENANT_COUNT:]
    ]
    return violations + check_seeded_rows(endpoints, checked_tenants)
