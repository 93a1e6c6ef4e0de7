"""The supervisor's requests, and the stored copy of its route table."""

import asyncio
import math
import secrets
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import structlog

from tenantshift.pgbouncer import messages
from tenantshift.pgbouncer.instance import files
from tenantshift.pgbouncer.instance.authentication import is_verifier_used
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.cutovers import CutoverFollower
from tenantshift.pgbouncer.instance.leases import PrimaryKey, PrimaryLeases
from tenantshift.pgbouncer.instance.pooler import Pooler
from tenantshift.pgbouncer.instance.reachability import ReachabilityMonitor
from tenantshift.pgbouncer.instance.tls_files import TlsFileMonitor
from tenantshift.protocol.network import Dispatcher, Network
from tenantshift.protocol.poolers import GetPoolerVerifiers, PauseTenant, WaitForPoolMode
from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.routing import RouteSet
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.runtime.child_process import write_service_file

LEASE_WAIT_SECONDS = 0.5
STORE_INTERVAL_SECONDS = 0.2
MAX_REPORTED_CONFLICTS = 10
POOL_LIST_INTERVAL_SECONDS = 2.0

logger = structlog.get_logger()


class PoolerService:
    def __init__(
        self,
        network: Network,
        console: Console,
        pooler: Pooler,
        leases: PrimaryLeases,
        default_pool_mode: str,
        get_passwords: Callable[[], Mapping[str, str]],
        tls_files: TlsFileMonitor,
    ) -> None:
        self._tls_files = tls_files
        self._console = console
        self._pooler = pooler
        self._table = pooler.table
        self.reachability = ReachabilityMonitor(pooler.table)
        self._leases = leases
        self._default_pool_mode = default_pool_mode
        self._get_passwords = get_passwords
        self._pool_roles: set[str] = set()
        self._pools_read_at = -math.inf
        self._boot_id = secrets.token_hex(8)
        cutovers = CutoverFollower(network, console, pooler, default_pool_mode, self._acquire_lease)
        self.dispatcher = Dispatcher()
        self.dispatcher.register(messages.AddRoutes, self._add_routes)
        self.dispatcher.register(messages.RemoveRoutes, self._remove_routes)
        self.dispatcher.register(messages.GetStoredRoutes, self._get_stored_routes)
        self.dispatcher.register(messages.GetPoolerReport, self._build_report)
        self.dispatcher.register(GetPoolerVerifiers, self._get_verifiers)
        self.dispatcher.register(PauseTenant, cutovers.pause_tenant)
        self.dispatcher.register(WaitForPoolMode, pooler.wait_for_pool_mode)

    async def store_table_periodically(self, directory: Path) -> None:
        """A slow disk delays no cutover. An old table only names copies that are fenced."""
        path, stored = directory / files.ROUTES_FILE_NAME, None
        while True:
            if stored != (contents := files.encode_route_table(self._table)):
                try:
                    await asyncio.to_thread(write_service_file, path, contents)
                    stored = contents
                except OSError as error:
                    logger.warning("routes_not_stored", error=str(error))
            await asyncio.sleep(STORE_INTERVAL_SECONDS)
            await self._pooler.table_update.wait()

    async def _acquire_lease(self, location: DatabaseLocation, endpoint: ServerEndpoint) -> None:
        """Spare a new route the errors of being fenced at first."""
        if location.timeline:
            key = PrimaryKey.from_location(location)
            self._leases.request_lease(key, endpoint)
            await self._leases.wait_for_first_grant(key, LEASE_WAIT_SECONDS)

    async def _add_routes(self, request: messages.AddRoutes) -> dict[str, messages.StoredRoute]:
        if location := next(iter(request.directory.locations.values()), None):
            await self._acquire_lease(location, request.endpoint)
        self._table.orchestrator_addresses = request.orchestrator_addresses
        self._table.remove_lost_routes(request.endpoint.name, request.lost_routes)
        self._table.add_directory(request.endpoint, request.directory)
        await self._pooler.apply_changes()
        return self._table.list_later_routes(request.directory)

    async def _remove_routes(self, request: messages.RemoveRoutes) -> None:
        self._table.remove_routes(request.max_epochs)
        await self._pooler.apply_changes()

    async def _get_stored_routes(self, request: messages.GetStoredRoutes) -> RouteSet:
        return self._table.list_routes()

    async def _get_verifiers(self, request: GetPoolerVerifiers) -> dict[str, str]:
        verifiers = self._table.verifiers
        return {role: verifiers[role] for role in request.roles if verifiers.get(role)}

    async def _build_report(self, request: messages.GetPoolerReport) -> messages.PoolerReport:
        await self._console.run_command("SHOW VERSION")
        roles = await self._list_conflicting_roles()
        problems = list(self._list_problems(roles))
        return messages.PoolerReport(self._boot_id, problems, roles, self._default_pool_mode)

    async def _list_conflicting_roles(self) -> list[str]:
        """Omit the roles as which no client has tried to log in, such as a provisioner."""
        now = asyncio.get_running_loop().time()
        if self._table.conflicts and now > self._pools_read_at + POOL_LIST_INTERVAL_SECONDS:
            self._pools_read_at = now
            self._pool_roles = {
                row["user"] for row in await self._console.run_command("SHOW POOLS")
            }
        passwords, verifiers = self._get_passwords(), self._table.verifiers
        return [
            role
            for role in sorted(self._pool_roles & self._table.conflicts.keys())
            if role not in passwords or is_verifier_used(role, verifiers[role])
        ][:MAX_REPORTED_CONFLICTS]

    def _list_problems(self, conflicting_roles: list[str]) -> Iterator[Problem]:
        table = self._table
        yield from self._leases.list_problems()
        yield from self._tls_files.problems
        yield from self.reachability.list_problems()
        if self._pooler.last_error:
            yield Problem(
                kind="pgbouncer_update_failed",
                message=f"cannot load its routes: {self._pooler.last_error}",
                next_step="check the disk of its data directory, and read its log",
                is_critical=True,
            )
        if failure := self._pooler.get_interception_failure():
            yield Problem(
                kind="pgbouncer_cancels_unguarded",
                message=f"cannot intercept cancel requests ({failure}), so a promotion can lose "
                "a commit that its client cancelled",
                next_step="run it on Linux 5.6 or newer, and in a container with CAP_SYS_PTRACE",
                is_critical=True,
            )
        loaded = self._pooler.loaded
        superseded = {
            tenant
            for tenant in loaded.fenced_tenants
            if self._leases.has_confirmed_successor(
                PrimaryKey.from_location(loaded.locations[tenant])
            )
        }
        examples = {table.servers.get(t, ""): t for t in sorted(superseded, reverse=True)}
        for server, tenant in examples.items():
            yield Problem(
                kind="pgbouncer_route_superseded",
                message=f"has no route to the current primary of {server or 'a stored route'} for "
                f"some tenants, such as {tenant}, so their queries wait",
                next_step="resolve that server's missing copies, and check that a sidecar runs",
                server=server or None,
                is_critical=True,
            )
        for server in {table.servers.get(t, "") for t in loaded.fenced_tenants - superseded}:
            yield Problem(
                kind="pgbouncer_lease_expired",
                message=f"cannot confirm the primary of {server or 'a stored route'}, "
                "so the queries of its tenants wait",
                next_step="check that server's primary, synchronous standbys and agents",
                server=server or None,
                is_critical=True,
            )
        for role in self._pooler.authentication.unusable_roles[:MAX_REPORTED_CONFLICTS]:
            yield Problem(
                kind="pgbouncer_password_unusable",
                message=f'refuses role "{role}", whose password hash is malformed or too long',
                next_step="set its password again with ALTER ROLE",
            )
        for role in conflicting_roles:
            servers = table.conflicts[role]
            yield Problem(
                kind="pgbouncer_password_conflict",
                message=f'cannot log in to {", ".join(servers)} as "{role}", because tenants on '
                "another server use a role of that name with another password hash",
                next_step="change its password on all of those servers, "
                f"run `tenantshift role sync {role} --from SERVER`, or rename one role",
                is_critical=True,
            )
