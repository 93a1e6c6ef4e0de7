"""Stops a server for good before its tenants are given up. Silence does not show a stop."""

import contextlib

from tenantshift.catalog.records import ServerRecord
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import FenceLostMember
from tenantshift.protocol.recovery import LossDeclaration, NotFencedError
from tenantshift.runtime.postgres_probe import probe_postgres

FENCE_HOOK = "fence"
MEMBER_TIMEOUT_SECONDS = 3.0


async def fence_server(
    core: OrchestratorCore, server: ServerRecord, declaration: LossDeclaration
) -> None:
    """Return once `server` cannot acknowledge a write. Otherwise raise `RefusedError`."""
    if DRIVERS[server.driver].agent_count is None:
        await _fence_members(core, server, declaration)
    elif not declaration.is_postgres_checked:
        await _fence_postgres(core, server, declaration)


async def _fence_members(
    core: OrchestratorCore, server: ServerRecord, declaration: LossDeclaration
) -> None:
    """The probe comes first, so that a refused declaration fences no member."""
    if silent := await _list_silent_members(core, server, is_probe=True):
        await _power_off(core, server, declaration, f"{', '.join(silent)} did not answer")
    unfenced = await _list_silent_members(core, server, is_probe=False)
    if unfenced and not silent:
        finding = f"{', '.join(unfenced)} did not store the fence"
        await _power_off(core, server, declaration, finding)


async def _list_silent_members(
    core: OrchestratorCore, server: ServerRecord, *, is_probe: bool
) -> list[str]:
    addresses, silent = core.fleet.get_member_addresses(server), set(server.members)

    async def send_fence(member: str) -> None:
        request = FenceLostMember(
            server=server.name, member=member, incarnation=server.incarnation, is_probe=is_probe
        )
        with contextlib.suppress(TenantshiftError):
            await core.environment.network.call(addresses[member], request, MEMBER_TIMEOUT_SECONDS)
            silent.remove(member)

    await gather_all(map(send_fence, addresses))
    return sorted(silent)


async def _fence_postgres(
    core: OrchestratorCore, server: ServerRecord, declaration: LossDeclaration
) -> None:
    """PostgreSQL serves its clients without an agent, so an agent cannot acknowledge a fence."""
    finding = await _describe_running_instance(core, server) or "its instances did not answer"
    await _power_off(core, server, declaration, finding)
    if running := await _describe_running_instance(core, server):
        raise NotFencedError(f"server {server.name} is not powered off: {running}")


async def _describe_running_instance(core: OrchestratorCore, server: ServerRecord) -> str | None:
    reported = core.fleet.get_postgres_hosts(server).values()
    addresses = sorted({address for hosts in reported for address in hosts})
    results = await gather_all(probe_postgres(*address) for address in addresses)
    running = (address for address, is_up in zip(addresses, results, strict=True) if is_up)
    return next((f"PostgreSQL still runs at {host}:{port}" for host, port in running), None)


async def _power_off(
    core: OrchestratorCore, server: ServerRecord, declaration: LossDeclaration, finding: str
) -> None:
    if declaration.is_powered_off:
        return
    if FENCE_HOOK not in core.settings.hooks:
        raise NotFencedError(
            f"server {server.name} may still acknowledge writes: {finding}. Add a hook "
            f"`{FENCE_HOOK}` that powers off its hosts, or do that yourself and pass --powered-off"
        )
    await core.run_hook(FENCE_HOOK, server.name, server.incarnation)
