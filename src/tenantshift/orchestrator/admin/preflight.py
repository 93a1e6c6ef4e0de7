"""Asks PostgreSQL servers what would make their databases' moves fail."""

import itertools
from collections import defaultdict
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec

from tenantshift.catalog.records import ServerRecord
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.admin.adoption import get_postgres_recipient
from tenantshift.orchestrator.admin.upgrade_preflight import find_upgrade_problems
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import PlanView
from tenantshift.protocol.commands import ListUnmanagedData, describe_unmanaged_data
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.preflight import (
    CheckRequirements,
    DatabaseFacts,
    InspectDatabases,
    ListDatabases,
)
from tenantshift.protocol.problems import STANDBY_MISSING, Problem

REQUEST_TIMEOUT_SECONDS = 300.0
DATABASES_PER_REQUEST = 128


class Inspection(NamedTuple):
    database: str
    tenant: str | None
    facts: DatabaseFacts

    @property
    def subject(self) -> str:
        database = f'database "{self.database}"'
        if self.tenant in (None, self.database):
            return database
        return f"{database} of tenant {self.tenant}"


async def inspect_databases(
    core: OrchestratorCore, server: str, moving_tenants: Container[str] | None = None
) -> list[Inspection]:
    """Inspect the databases of `moving_tenants`, with their requirements, or else all databases."""
    recipient = get_postgres_recipient(core, server)
    tenants = await core.commands.send(ListDatabases(**recipient))
    databases = [
        database
        for database, tenant in sorted(tenants.items())
        if moving_tenants is None or (tenant and tenant in moving_tenants)
    ]
    facts: list[DatabaseFacts] = []
    with core.progress.track_task(len(databases)):
        for batch in split_batches(databases, DATABASES_PER_REQUEST):
            request = InspectDatabases(batch, moving_tenants is not None, **recipient)
            facts += await core.commands.send(request, REQUEST_TIMEOUT_SECONDS)
            core.progress.completed_count += len(batch)
    return list(map(Inspection, databases, map(tenants.get, databases), facts))


async def find_unmanaged_data(core: OrchestratorCore, server: str) -> list[Finding]:
    """Return what would block the end of the server's drain, after all of its tenants had left."""
    try:
        request = ListUnmanagedData(**get_postgres_recipient(core, server))
        databases = await core.commands.send(request, REQUEST_TIMEOUT_SECONDS)
    except TenantshiftError as error:
        problem = f"the unmanaged databases of {server} are unknown: {error}"
        return [Finding("warning", problem, "run the command again")]
    fix = f"run `tenantshift tenant adopt --server {server}`, or drop them before a drain"
    return (
        [Finding("warning", describe_unmanaged_data(server, databases), fix)] if databases else []
    )


async def list_server_blockers(
    core: OrchestratorCore, drained: Sequence[str], targets: Sequence[str] = ()
) -> list[str]:
    """Return what would block a drain or conversion of `drained`, or the moves to `targets`.

    Unlike a dry run, this inspects no tenant, so it takes little time.
    """
    fleet, reasons, inspected = core.fleet, [], []
    for server in map(fleet.get_server, (*drained, *targets)):
        if not fleet.is_available(server):
            reasons.append(f"server {server.name} is unavailable: start it")
            continue
        reasons += [
            f"{problem.message}: {problem.next_step}"
            for problem in fleet.list_reported_problems(server)
            if problem.blocks_imports and _blocks_operation(problem, server, drained)
        ]
        if server.name in drained and DRIVERS[server.driver].has_named_databases:
            inspected.append(server.name)
    for findings in await gather_all(find_unmanaged_data(core, name) for name in inspected):
        reasons += [f"{finding.problem}: {finding.fix}" for finding in findings]
    return list(dict.fromkeys(reasons))


def _blocks_operation(problem: Problem, server: ServerRecord, drained: Sequence[str]) -> bool:
    """Of the problems that stop imports, only a missing quorum also stops a source's cutovers."""
    if server.name not in drained:
        return True
    return problem.kind == STANDBY_MISSING and not server.limits.allow_degraded_evacuation


async def add_move_blockers(core: OrchestratorCore, plan: PlanView, is_drain: bool) -> PlanView:
    """Add to `blocked_reason` each problem that would roll back a PostgreSQL move of `plan`.

    With `is_drain`, that includes what would keep one of its servers from being sealed. Also
    fills in `disconnections`.
    """
    first_moves = {move.tenant: move for move in reversed(plan.moves)}
    targets = defaultdict[str, dict[str, str]](dict)
    for move in first_moves.values():
        if DRIVERS[core.fleet.get_server(move.source).driver].has_named_databases:
            targets[move.source][move.tenant] = move.target
    disconnections: dict[str, str] = {}
    with core.progress.track_task():
        results = await gather_all(
            _list_blockers(core, *item, disconnections) for item in sorted(targets.items())
        )
    if is_drain:
        others = {move.target for move in plan.moves}.difference(plan.servers)
        results.append(await list_server_blockers(core, plan.servers, sorted(others)))
    reasons = filter(None, itertools.chain([plan.blocked_reason], *results))
    return msgspec.structs.replace(
        plan, blocked_reason="\n".join(reasons) or None, disconnections=disconnections
    )


async def _list_blockers(
    core: OrchestratorCore, source: str, targets: dict[str, str], disconnections: dict[str, str]
) -> list[str]:
    """`targets` is by tenant. Adds to `disconnections`."""
    reasons: list[str] = []
    try:
        arrivals = defaultdict[str, list[Inspection]](list)
        for item in await inspect_databases(core, source, targets):
            reasons += _describe_errors(f"tenant {item.tenant} cannot move", item.facts.findings)
            if item.tenant and item.facts.disconnection_cause:
                disconnections[item.tenant] = item.facts.disconnection_cause
            if item.tenant and item.facts.requirements:
                arrivals[targets[item.tenant]].append(item)
        for target, items in arrivals.items():
            for batch in split_batches(items, DATABASES_PER_REQUEST):
                request = CheckRequirements(
                    [item.facts.requirements for item in batch],
                    **get_postgres_recipient(core, target),
                )
                results = await core.commands.send(request, REQUEST_TIMEOUT_SECONDS)
                databases = [item.database for item in batch]
                upgrades = await find_upgrade_problems(core, source, target, databases)
                for item, findings, upgrade_findings in zip(batch, results, upgrades, strict=True):
                    subject = f"tenant {item.tenant} cannot move to {target}"
                    reasons += _describe_errors(subject, findings + upgrade_findings)
    except TenantshiftError as error:
        reasons.append(f"the moves from {source} cannot be checked: {error}")
    return reasons


def _describe_errors(subject: str, findings: list[Finding]) -> list[str]:
    return [f"{subject}, because {f.problem}: {f.fix}" for f in findings if f.severity == "error"]
