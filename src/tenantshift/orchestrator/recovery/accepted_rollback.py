"""`server accept-rollback`. Only its heartbeats show that all members of a server are old."""

from functools import partial

from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.rollbacks import accept_rollback
from tenantshift.catalog.servers import get_server_keys
from tenantshift.orchestrator.core.context import OrchestratorCore

OLD_MEMBER_FINDING = "so another member must lead"


async def accept_server_rollback(core: OrchestratorCore, name: str) -> None:
    await core.catalog.synchronize_mirror()
    server = core.fleet.servers.get(name)
    refused = server.configuration if server and _has_only_old_members(core, server) else None
    accept = partial(accept_rollback, name=name, refused_configuration=refused)
    await core.catalog.transact(get_server_keys(name), accept)


def _has_only_old_members(core: OrchestratorCore, server: ServerRecord) -> bool:
    """Whether every member runs, and the winner of their election was refused."""
    heartbeats = core.fleet.heartbeats.get_recent_heartbeats(server.name)
    reports = {heartbeat.member: heartbeat.report for heartbeat in heartbeats}
    return (
        reports.keys() >= set(server.members)
        and not any(report.is_serving for report in reports.values())
        and any(OLD_MEMBER_FINDING in (report.problem or "") for report in reports.values())
    )
