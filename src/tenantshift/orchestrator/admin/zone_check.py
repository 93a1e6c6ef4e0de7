"""Finds what the loss of one zone would stop."""

from collections import Counter
from collections.abc import Iterator, Sequence

from tenantshift.catalog.etcd.settings import MEMBER_COUNT
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.types import DriverName


def _find_critical_zone(zones: Sequence[str], needs_majority: bool) -> str | None:
    """Return a zone without which too few of the processes in `zones` remain."""
    required_count = len(zones) // 2 + 1 if needs_majority else 1
    counts = Counter(zones).most_common(1)
    return next((zone for zone, count in counts if len(zones) - count < required_count), None)


def _check_group(
    subject: str, zones: Sequence[str], needs_majority: bool, fix: str
) -> Iterator[Finding]:
    if zone := _find_critical_zone(zones, needs_majority):
        problem = (
            f"the loss of zone {zone} would stop it, because that zone has "
            f"{zones.count(zone)} of its {len(zones)} {subject}"
        )
        yield Finding("warning", problem, fix)


def check_server_zones(driver: DriverName, zones: Sequence[str]) -> Finding | None:
    """`zones` is by member. The first members of a PostgreSQL server also run etcd and agents."""
    fix = (
        f"add a server whose first {MEMBER_COUNT} hosts are in different zones, with less than "
        "half of its members in each, and drain this one"
    )
    findings = list(_check_group("members", zones, True, fix))
    if DRIVERS[driver].agent_count:
        findings += _check_group("etcd members", zones[:MEMBER_COUNT], True, fix)
    return next(iter(findings), None)


def check_control_plane_zones(settings: OrchestratorSettings) -> Iterator[tuple[str, Finding]]:
    """Yield each finding with the kind of process that it is about."""
    groups = (
        ("catalog", "members", True, 'use catalog = "etcd" with one member in each of 3 zones'),
        ("orchestrator", "processes", False, "set orchestrator_count = 1 in another zone"),
        ("gateway", "processes", False, "set gateway_count = 1 in another zone"),
    )
    for role, subject, needs_majority, fix in groups:
        zones = [zone for _, zone in settings.list_zones(role)]
        yield from (
            (role, finding) for finding in _check_group(subject, zones, needs_majority, fix)
        )
