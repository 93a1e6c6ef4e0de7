"""Finds what would make moves between a region's PostgreSQL servers fail."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping

import msgspec
from msgspec.structs import replace

from tenantshift.catalog.records import ServerRecord
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.admin.adoption import get_postgres_recipient
from tenantshift.orchestrator.admin.preflight import (
    Inspection,
    find_unmanaged_data,
    inspect_databases,
)
from tenantshift.orchestrator.admin.upgrade_preflight import (
    find_upgrade_problems,
    select_newer_servers,
)
from tenantshift.orchestrator.admin.zone_check import check_control_plane_zones, check_server_zones
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.postgres.gateways import diagnose_gateways
from tenantshift.orchestrator.postgres.role_sync import copy_verifier
from tenantshift.protocol.access import RoleConflict, RoleGraph
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres import (
    OWNER_ROLE,
    DatabaseRole,
    Finding,
    GetServerFacts,
    ServerFacts,
)
from tenantshift.protocol.postgres_admin import FindingView
from tenantshift.protocol.preflight import find_missing_features
from tenantshift.protocol.problems import STANDBY_MISSING

FACTS_TIMEOUT_SECONDS = 300.0
MAX_NAMED_DATABASE_COUNT = 20


def _list_postgres_servers(core: OrchestratorCore) -> list[ServerRecord]:
    return [s for s in core.fleet.servers.values() if DRIVERS[s.driver].has_named_databases]


async def copy_role_verifier(core: OrchestratorCore, source: str, role: str) -> list[str]:
    """Return the servers that have `role`."""
    recipients = list(map(get_recipient, _list_postgres_servers(core)))
    return await copy_verifier(core, role, get_postgres_recipient(core, source), recipients)


async def diagnose_region(core: OrchestratorCore, selected_server: str | None) -> list[FindingView]:
    """With `selected_server`, inspect only its databases, and compare it with the other servers."""
    if selected_server:
        get_postgres_recipient(core, selected_server)
    servers = _list_postgres_servers(core)
    results = await gather_all(_fetch_facts(core, server) for server in servers)
    facts, findings = {}, []
    for server, result in zip(servers, results, strict=True):
        if isinstance(result, Finding):
            findings.append((server.name, result))
        else:
            facts[server.name] = result
            if selected_server in (None, server.name):
                findings += [(server.name, finding) for finding in result.findings]
    findings += [
        (server.name, Finding("error", problem.message, problem.next_step))
        for server in servers
        for problem in core.fleet.list_reported_problems(server)
        if problem.blocks_imports and problem.kind != STANDBY_MISSING  # A move waits for that.
    ]
    sources = [name for name in facts if selected_server in (None, name)]
    with core.progress.track_task():
        results_by_source = await gather_all(_check_databases(core, s, facts) for s in sources)
    findings += itertools.chain(*results_by_source)
    findings += _compare_roles(facts)
    findings += _compare_session_defaults(facts)
    findings += _compare_collation_versions(facts)
    findings += [
        (server.name, finding)
        for server in core.fleet.servers.values()
        if selected_server in (None, server.name)
        if (finding := check_server_zones(server.driver, server.limits.zones))
    ]
    findings += check_control_plane_zones(core.settings)
    if servers:
        findings += [("gateway", finding) for finding in await diagnose_gateways(core)]
    return [
        FindingView(server=server, **msgspec.structs.asdict(finding))
        for server, finding in sorted(findings, key=lambda item: (item[1].severity, item[0]))
    ]


async def _fetch_facts(core: OrchestratorCore, server: ServerRecord) -> ServerFacts | Finding:
    if core.fleet.heartbeats.get_primary_heartbeat(server):
        try:
            return await core.commands.send(
                GetServerFacts(**get_recipient(server)), FACTS_TIMEOUT_SECONDS
            )
        except TenantshiftError as error:
            return Finding("error", str(error), "run `tenantshift doctor` again")
    for heartbeat in core.fleet.heartbeats.get_recent_heartbeats(server.name):
        if problem := heartbeat.report.problem:
            return Finding("error", problem, "correct that; the agents retry by themselves")
    return Finding(
        "error", "no agent is serving", "start the agents, such as with `tenantshift up`"
    )


async def _check_databases(
    core: OrchestratorCore, source: str, facts: Mapping[str, ServerFacts]
) -> list[tuple[str, Finding]]:
    """Find what keeps a database of `source` from moving at all, or to one of the other servers."""
    try:
        inspections = await inspect_databases(core, source)
        upgrade_findings = await _check_upgrades(core, source, facts, inspections)
    except TenantshiftError as error:
        return [(source, Finding("error", str(error), "run `tenantshift doctor` again"))]
    findings = [(source, finding) for finding in await find_unmanaged_data(core, source)]
    findings += [(source, finding) for finding in upgrade_findings]
    findings += _compare_access(source, facts, inspections)
    users = defaultdict[str, list[str]](list)
    disconnected = defaultdict[str, list[str]](list)
    for item in inspections:
        for finding in item.facts.findings:
            is_error = finding.severity == "error"
            prefix = f"{item.subject} cannot move, because" if is_error else f"in {item.subject},"
            findings.append((source, replace(finding, problem=f"{prefix} {finding.problem}")))
        for feature in item.facts.required_features:
            users[feature].append(item.subject)
        if item.facts.disconnection_cause:
            disconnected[item.facts.disconnection_cause].append(item.subject)
    for cause, subjects in disconnected.items():
        problem = f"a move disconnects the clients of {_join_subjects(subjects)}, because {cause}"
        findings.append((source, Finding("warning", problem, "make those clients reconnect")))
    for target in facts.keys() - {source}:
        available = set(facts[target].features)
        for feature, subjects in users.items():
            for finding in find_missing_features([feature], available):
                problem = (
                    f"{finding.problem}, which on {source} is used by {_join_subjects(subjects)}"
                )
                findings.append((target, replace(finding, problem=problem)))
    return findings


async def _check_upgrades(
    core: OrchestratorCore, source: str, servers: Collection[str], inspections: list[Inspection]
) -> list[Finding]:
    """Compare the tenants of `source` with one server of each newer major version."""
    tenants, findings = [item for item in inspections if item.tenant], []
    for target in select_newer_servers(core, source, servers):
        results = await find_upgrade_problems(core, source, target, [t.database for t in tenants])
        version = core.fleet.get_resources(target).major_version
        for item, problems in zip(tenants, results, strict=True):
            prefix = f"{item.subject} cannot move to version {version}, because"
            findings += [replace(f, problem=f"{prefix} {f.problem}") for f in problems]
    return findings


def _join_subjects(subjects: list[str]) -> str:
    other_count = len(subjects[MAX_NAMED_DATABASE_COUNT:])
    suffix = f" and {other_count} more" if other_count else ""
    return ", ".join(subjects[:MAX_NAMED_DATABASE_COUNT]) + suffix


def _compare_roles(facts: Mapping[str, ServerFacts]) -> Iterator[tuple[str, Finding]]:
    """Compare each server with the first one whose databases use a role. Ignore other roles."""
    required: dict[str, tuple[str, DatabaseRole]] = {}
    for server, source in sorted(facts.items(), reverse=True):
        required |= {name: (server, role) for name, role in source.required_roles.items()}
    for server, target in facts.items():
        existing = {role.name: role for role in target.roles}
        for name, (first_server, role) in sorted(required.items()):
            conflict = role.find_conflict(actual := existing.get(name))
            is_stored = all(name in facts[s].stored_password_roles for s in (server, first_server))
            if actual and not conflict:
                actual = replace(actual, verifier=role.verifier) if is_stored else actual
                conflict = role.find_password_conflict(actual, target.role_databases.get(name))
            if conflict:
                problem = f"unlike on {first_server}, {conflict.problem}"
                yield server, Finding("error", problem, conflict.fix)


def _compare_access(
    source: str, facts: Mapping[str, ServerFacts], inspections: list[Inspection]
) -> Iterator[tuple[str, Finding]]:
    """Name, for each database of `source`, the first server on which more logins could read it."""
    graphs = {server: RoleGraph(item.role_graph) for server, item in sorted(facts.items())}
    own, source_graph = facts[source], graphs.pop(source)
    carried = {name for name, role in own.required_roles.items() if role.needs_equal_password}
    equal_passwords = {  # `_compare_roles` reports the passwords of the roles that a move carries.
        server: {OWNER_ROLE, *carried, *own.stored_password_roles & item.stored_password_roles}
        for server, item in facts.items()
    }
    databases = defaultdict[tuple[str, RoleConflict], list[str]](list)
    for database, _, database_facts in inspections:
        if (boundary := database_facts.boundary) is None:
            continue
        readers = source_graph.collect_readers(boundary)
        for server, graph in graphs.items():
            if conflict := graph.find_gain(boundary, readers, equal_passwords[server]):
                databases[server, conflict].append(f'database "{database}"')
                break
    for (server, conflict), subjects in databases.items():
        problem = f"{_join_subjects(subjects)} of {source} cannot move here, because"
        yield server, Finding("error", f"{problem} {conflict.problem}", conflict.fix)


def _compare_collation_versions(facts: Mapping[str, ServerFacts]) -> Iterator[tuple[str, Finding]]:
    """A move compares only the collations that the database itself names."""
    first_server = min(facts, default="")
    for server, target in facts.items():
        for library, expected in facts[first_server].collation_versions.items():
            if (actual := target.collation_versions.get(library, expected)) != expected:
                problem = (
                    f"its {library} collations have version {actual}, and those of {first_server} "
                    f"{expected}, so a query with its own COLLATE clause can sort differently"
                )
                fix = "name that collation in a view of each tenant, which makes moves compare it"
                yield server, Finding("warning", problem, fix)


def _compare_session_defaults(facts: Mapping[str, ServerFacts]) -> Iterator[tuple[str, Finding]]:
    first_server = min(facts, default="")
    for server, target in facts.items():
        for name, expected in facts[first_server].session_defaults.items():
            if (actual := target.session_defaults.get(name)) != expected:
                problem = f"{name} = '{actual}', unlike on {first_server}"
                fix = f"set {name} = '{expected}' in postgresql.conf, or set it for each database"
                yield server, Finding("warning", problem, fix)
