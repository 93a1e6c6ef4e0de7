"""Finds what would make moves between a region's PostgreSQL servers fail."""

import itertools
from collections.abc import Iterator, Mapping

import msgspec

from tenantshift.catalog.records import ServerRecord
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.admin.adoption import fetch_directory
from tenantshift.orchestrator.command_sender import get_recipient
from tenantshift.orchestrator.core import Core
from tenantshift.orchestrator.poolers import diagnose_poolers
from tenantshift.protocol.errors import NotFoundError, TenantshiftError
from tenantshift.protocol.postgres import (
    Finding,
    GetServerFacts,
    Role,
    ServerFacts,
    SetRoleVerifier,
)
from tenantshift.protocol.postgres_admin import FindingView
from tenantshift.protocol.types import DriverName

FACTS_TIMEOUT_SECONDS = 300.0
_FEATURE_FIXES = {
    "extension": "install that version, or run ALTER EXTENSION ... UPDATE in the database",
    "collation": "install its locale, and run SELECT pg_import_system_collations('pg_catalog')",
    "locale": "install it, and run SELECT pg_import_system_collations('pg_catalog')",
    "tablespace": "create it with CREATE TABLESPACE",
    "superuser": "create it with CREATE ROLE ... SUPERUSER",
}


def _list_postgres_servers(core: Core) -> list[ServerRecord]:
    return [s for s in core.fleet.servers.values() if s.driver is DriverName.POSTGRES]


async def copy_role_verifier(core: Core, source: str, role: str) -> list[str]:
    """Return the servers that have `role`."""
    verifier = (await fetch_directory(core, source)).verifiers.get(role)
    if verifier is None:
        raise NotFoundError(f"{role!r} is not an ordinary login role with a password on {source}")
    servers = _list_postgres_servers(core)
    results = await gather_all(
        core.commands.send(SetRoleVerifier(role, verifier, **get_recipient(s))) for s in servers
    )
    return sorted(server.name for server in itertools.compress(servers, results))


async def diagnose_region(core: Core) -> list[FindingView]:
    servers = _list_postgres_servers(core)
    results = await gather_all(_fetch_facts(core, server) for server in servers)
    facts, findings = {}, []
    for server, result in zip(servers, results, strict=True):
        if isinstance(result, Finding):
            findings.append((server.name, result))
        else:
            facts[server.name] = result
            findings += [(server.name, finding) for finding in result.findings]
    findings += _compare_servers(facts)
    findings += _compare_session_defaults(facts)
    if servers:
        findings += [("PgBouncer", finding) for finding in await diagnose_poolers(core)]
    return [
        FindingView(server=server, **msgspec.structs.asdict(finding))
        for server, finding in sorted(findings, key=lambda item: (item[1].severity, item[0]))
    ]


async def _fetch_facts(core: Core, server: ServerRecord) -> ServerFacts | Finding:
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


def _compare_servers(facts: Mapping[str, ServerFacts]) -> Iterator[tuple[str, Finding]]:
    """Compare each server with the first one that has a role, or that requires a feature."""
    roles: dict[str, tuple[str, Role]] = {}
    features: dict[str, str] = {}
    for server, source in sorted(facts.items()):
        for role in source.roles:
            roles.setdefault(role.name, (server, role))
        for feature, database in source.required_features.items():
            features.setdefault(feature, f'database "{database}" on {server}')
    for server, target in facts.items():
        for feature in sorted(features.keys() - {*target.features, *target.required_features}):
            problem = f"{feature} is missing, which {features[feature]} uses"
            yield server, Finding("error", problem, _FEATURE_FIXES[feature.split()[0]])
        for role in target.roles:
            first_server, first = roles[role.name]
            if conflict := first.find_conflict(
                role, role.name in target.roles_needing_equal_verifier
            ):
                yield (
                    server,
                    Finding("error", f"unlike on {first_server}, {conflict.problem}", conflict.fix),
                )


def _compare_session_defaults(facts: Mapping[str, ServerFacts]) -> Iterator[tuple[str, Finding]]:
    first_server = min(facts, default="")
    for server, target in facts.items():
        for name, expected in facts[first_server].session_defaults.items():
            if (actual := target.session_defaults.get(name)) != expected:
                problem = f"{name} = '{actual}', unlike on {first_server}"
                fix = f"set {name} = '{expected}' in postgresql.conf, or set it for each database"
                yield server, Finding("warning", problem, fix)
