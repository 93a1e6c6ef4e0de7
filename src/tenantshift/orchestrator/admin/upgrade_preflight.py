"""Has a source and a target of different major versions compare the source's databases."""

from collections.abc import Collection

from tenantshift.concurrency.batching import split_batches
from tenantshift.orchestrator.admin.adoption import get_postgres_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.preflight import CheckUpgrades, InspectUpgrades

REQUEST_TIMEOUT_SECONDS = 1800.0
"""The source reads the text of some tables, and the target restores each distinct schema."""
DATABASES_PER_REQUEST = 16


def select_newer_servers(core: OrchestratorCore, source: str, names: Collection[str]) -> list[str]:
    """Return one of `names` for each major version that is newer than that of `source`."""
    servers = {core.fleet.get_resources(n).major_version: n for n in sorted(names, reverse=True)}
    source_version = core.fleet.get_resources(source).major_version
    return [name for version, name in sorted(servers.items()) if version > source_version]


async def find_upgrade_problems(
    core: OrchestratorCore, source: str, target: str, databases: list[str]
) -> list[list[Finding]]:
    """Return the findings of each database. Servers of one version get no request."""
    version = core.fleet.get_resources(target).major_version
    if version == core.fleet.get_resources(source).major_version:
        return [[] for _ in databases]
    findings = []
    with core.progress.track_task(len(databases)):
        for batch in split_batches(databases, DATABASES_PER_REQUEST):
            inspection = InspectUpgrades(batch, version, **get_postgres_recipient(core, source))
            facts = await core.commands.send(inspection, REQUEST_TIMEOUT_SECONDS)
            requirements = [item.requirements for item in facts if item.requirements]
            check = CheckUpgrades(requirements, **get_postgres_recipient(core, target))
            results = iter(await core.commands.send(check, REQUEST_TIMEOUT_SECONDS))
            findings += [next(results) if item.requirements else item.findings for item in facts]
            core.progress.completed_count += len(batch)
    return findings
