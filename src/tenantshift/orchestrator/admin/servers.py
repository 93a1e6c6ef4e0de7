"""Adds, changes, lists and removes servers."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from functools import partial

from msgspec.structs import asdict, replace

from tenantshift.catalog import server_lifecycle
from tenantshift.catalog.keys import REMOVED_SERVERS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.server_lifecycle import (
    build_server_record,
    get_lifecycle_keys,
    override_limits,
)
from tenantshift.catalog.servers import get_server_keys
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import OPERATIONS, find_campaign
from tenantshift.orchestrator.operations.server_states import is_converting
from tenantshift.orchestrator.workflows.server_removal import remove_server
from tenantshift.protocol import admin
from tenantshift.protocol.commands import GetInventory
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    OutcomeUnknownError,
    RefusedError,
    TenantshiftError,
)
from tenantshift.protocol.preflight import DropTemplates
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.server_problems import iterate_server_problems
from tenantshift.protocol.types import CopyRole, ServerState

SERVER_TIMEOUT_SECONDS = 10.0
DROP_TIMEOUT_SECONDS = 180.0
"""Each `DROP DATABASE` waits for a checkpoint, which is slow on a busy disk."""
MAX_CONCURRENT_CHANGES = 64


class ServerAdmin:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._fleet = core.fleet
        core.problems.register_reporter(self._list_problems)

    async def _list_problems(self) -> list[Problem]:
        names = itertools.filterfalse(self._is_converting_normally, sorted(self._fleet.servers))
        views = map(self._build_view, names)
        return [problem for view in views for problem in iterate_server_problems(view)]

    def _is_converting_normally(self, name: str) -> bool:
        """Return whether every member runs during a conversion, which leaves them unready."""
        server = self._fleet.servers[name]
        if not is_converting(server) or server.quarantine_reason is not None:
            return False
        recent = self._fleet.heartbeats.get_recent_heartbeats(name)
        operation = self._core.catalog.mirror.get_record(OPERATIONS[server.operation_id or ""])
        # A running operation reports a member's lasting problem as its blocker.
        is_running = operation is not None and operation.state is admin.OperationState.RUNNING
        has_problem = any(heartbeat.report.problem for heartbeat in recent)
        return len(recent) == len(server.members) and (is_running or not has_problem)

    async def list_servers(self) -> list[admin.ServerView]:
        await self._core.catalog.synchronize_mirror()
        return [self._build_view(name) for name in sorted(self._fleet.servers)]

    async def get_server(self, name: str) -> admin.ServerView:
        await self._core.catalog.synchronize_mirror()
        return self._build_view(name)

    async def add_server(self, spec: admin.ServerSpec) -> admin.ServerView:
        witnesses = self._fleet.list_witnesses()
        server = replace(build_server_record(spec), server_id=self._core.generate_id("server"))
        add = partial(server_lifecycle.add_server, server=server, witnesses=witnesses)
        keys = [*get_server_keys(spec.name, *witnesses), REMOVED_SERVERS[spec.name]]
        await self._core.catalog.transact(keys, add)
        return self._build_view(spec.name)

    async def update_server(self, name: str, update: admin.ServerUpdate) -> admin.ServerView:
        """New limits take effect once the server, which knows its exact usage, accepts them."""
        request = partial(server_lifecycle.update_server, name=name, update=update)
        update = await self._core.catalog.transact(get_lifecycle_keys(name), request)
        server = await self._wait_while_available(name, lambda server: bool(server.pending_limits))
        if not server.pending_limits and override_limits(server.limits, update) != server.limits:
            raise RefusedError(f"server {name} refused the limits: its usage exceeds a new budget")
        return self._build_view(name)

    async def remove_server(self, name: str) -> None:
        await self._core.wait_for_first_heartbeats([name])
        await self._core.catalog.synchronize_mirror()
        if self._core.catalog.mirror.get_record(REMOVED_SERVERS[name]) is None:
            if name not in self._fleet.servers:  # Its caller stops the members of an unknown one.
                self._fleet.check_catalog_complete()
            server = self._fleet.get_server(name)
            await self._check_no_kept_copies(server)
            await self._drop_templates(server)
            await remove_server(self._core, name, server.incarnation)

    async def _check_no_kept_copies(self, server: ServerRecord) -> None:
        """For a server that is down, only the problems in its catalog record are checked."""
        if self._fleet.is_available(server):
            with contextlib.suppress(*TRANSIENT_ERRORS):
                request = GetInventory(scan_disks=False, **get_recipient(server))
                inventory = await self._core.commands.send(request, SERVER_TIMEOUT_SECONDS)
                if any(
                    entry.is_kept or entry.role is CopyRole.FENCED for entry in inventory.copies
                ):
                    raise server_lifecycle.build_kept_copies_error(server.name)

    async def _drop_templates(self, server: ServerRecord) -> None:
        """A server that is down can still be removed."""
        is_empty = not self._fleet.get_capacity(server.name).placement_count
        is_serving = self._fleet.heartbeats.get_primary_heartbeat(server)
        if DRIVERS[server.driver].has_named_databases and is_empty and is_serving:
            with contextlib.suppress(TenantshiftError):
                request = DropTemplates(**get_recipient(server))
                await self._core.commands.send(request, DROP_TIMEOUT_SECONDS)

    async def cordon_servers(self, names: list[str]) -> list[admin.ServerView]:
        operations = self._core.catalog.mirror.get_records(OPERATIONS)

        def cordon_server(transaction: RecordTransaction, name: str) -> None:
            campaign = find_campaign(operations.values(), name)
            server_lifecycle.cordon_server(transaction, name, campaign.id if campaign else None)

        await self._change_servers(names, cordon_server)
        return [self._build_view(name) for name in names]

    async def uncordon_servers(self, names: list[str]) -> list[admin.ServerView]:
        await self._change_servers(names, server_lifecycle.uncordon_server)
        for name in names:
            server = await self._wait_while_available(name, lambda server: server.needs_unseal)
            if server.state is ServerState.DRAINED:
                raise RefusedError(f"server {name} stays drained: {server.state_reason}")
        return [self._build_view(name) for name in names]

    async def _change_servers(
        self, names: list[str], change: Callable[[RecordTransaction, str], None]
    ) -> None:
        async def change_server(name: str) -> None:
            keys = get_lifecycle_keys(name)
            await self._core.catalog.transact(keys, lambda transaction: change(transaction, name))

        await self._core.catalog.synchronize_mirror()
        for name in names:  # A misspelled name changes no server.
            self._fleet.get_server(name)
        await map_concurrently(change_server, names, MAX_CONCURRENT_CHANGES)

    async def _wait_while_available(
        self, name: str, is_pending: Callable[[ServerRecord], bool]
    ) -> ServerRecord:
        """Wait for the server to apply a change. One that is down applies it when it returns."""
        get_server = partial(self._fleet.get_server, name)
        if is_pending(get_server()):
            await self._core.wait_for_first_heartbeats([name])
        try:
            async with asyncio.timeout(SERVER_TIMEOUT_SECONDS):
                await self._core.catalog.mirror.wait_until(
                    lambda: (
                        not (is_pending(get_server()) and self._fleet.is_available(get_server()))
                    )
                )
        except TimeoutError:
            raise OutcomeUnknownError(
                f"server {name} has not answered; the change is sent to it when it returns"
            ) from None
        return get_server()

    def _build_view(self, name: str) -> admin.ServerView:
        server, capacity = self._fleet.get_server(name), self._fleet.get_capacity(name)
        resources = self._fleet.get_resources(name)
        return admin.ServerView(
            name=name,
            region=self._core.settings.region,
            driver=server.driver,
            state=self._get_state(server),
            state_reason=self._get_state_reason(server),
            sync_state=server.sync_state,
            labels=server.labels,
            incarnation=server.incarnation,
            tenant_count=capacity.placement_count,
            file_count=capacity.usage.file_count,
            reserved_file_count=capacity.reserved.file_count,
            size_bytes=capacity.usage.size_bytes,
            load=self._fleet.get_load(server),
            inbound_move_count=capacity.inbound_move_count,
            outbound_move_count=capacity.outbound_move_count,
            staged_inbound_move_count=capacity.staged_import_count,
            staged_outbound_move_count=capacity.staged_export_count,
            is_spare=server.is_spare and capacity.is_empty,
            major_version=resources.major_version or None,
            standbys=resources.standbys,
            healthy=self._fleet.is_available(server),
            generation=server.configuration.generation,
            primary=server.configuration.primary,
            in_sync=list(server.configuration.in_sync),
            members=self._build_member_views(server),
            **asdict(server.limits),
        )

    def _build_member_views(self, server: ServerRecord) -> list[admin.MemberView]:
        received = self._fleet.heartbeats.get_last_heartbeats(server.name)
        ready = self._fleet.heartbeats.get_ready_heartbeats(server)
        urls = {member: last.heartbeat.http_address for member, last in received.items()}
        scheme = "https" if self._core.settings.tls_directory else "http"
        return [
            admin.MemberView(
                name=member,
                url=f"{scheme}://{urls[member]}" if member in urls else None,
                healthy=member in ready,
            )
            for member in server.members
        ]

    def _get_state(self, server: ServerRecord) -> ServerState:
        """`drained` means safe to erase, so it is never reported from a record that may be old."""
        if server.visible_state is ServerState.DRAINED and not self._fleet.is_confirmed(server):
            return ServerState.CORDONED
        return server.visible_state

    def _get_state_reason(self, server: ServerRecord) -> str | None:
        if server.is_lost:
            return "declared lost"
        recent = self._fleet.heartbeats.get_recent_heartbeats(server.name)
        problems = (
            f"{heartbeat.member}: {heartbeat.report.problem}"
            for heartbeat in recent
            if heartbeat.report.problem
        )
        reason = server.quarantine_reason or next(problems, server.state_reason)
        if reason is None and not self._fleet.is_confirmed(server):
            return "it has not confirmed its catalog records yet"
        if reason is None and server.pending_limits:
            return "its new limits apply once it has accepted them"
        return reason
