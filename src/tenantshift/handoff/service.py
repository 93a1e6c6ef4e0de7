"""The entry point of every command to a server, for both drivers."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from tenantshift.handoff.administration import Administration, RunHook
from tenantshift.handoff.copies import CopyLifecycle
from tenantshift.handoff.driver import Driver
from tenantshift.handoff.held_copies import HeldCopies
from tenantshift.handoff.ledger_check import (
    RETRY_SECONDS,
    RequestVerdict,
    check_ledger,
    list_held_copies,
)
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.handoff.source import Source
from tenantshift.handoff.target import Target
from tenantshift.handoff.tickets import Tickets
from tenantshift.protocol import commands
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    NotPrimaryError,
    OutcomeUnknownError,
    StaleIncarnationError,
    UnavailableError,
)
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    Footprint,
    MoveParameters,
    ServerLimits,
    UsageReport,
)


class _Handlers:
    def __init__(
        self, primary: Primary, environment: Environment, run_hook: RunHook, held_copies: HeldCopies
    ) -> None:
        self.primary = primary
        self.copies = CopyLifecycle(primary)
        self.source = Source(primary, environment, held_copies)
        self.target = Target(primary, self.copies)
        self.administration = Administration(primary, self.copies, run_hook)
        self.tickets = Tickets(environment.random)


_ROUTES: dict[type, Callable[[_Handlers], Callable[[Any], Awaitable[Any]]]] = {
    commands.CreateTenants: lambda handlers: handlers.copies.create_tenants,
    commands.DeleteTenant: lambda handlers: handlers.copies.delete_tenant,
    commands.DropRetiredCopy: lambda handlers: handlers.copies.drop_retired_copy,
    commands.ConfirmCopy: lambda handlers: handlers.copies.confirm_copy,
    commands.ReviveCopy: lambda handlers: handlers.copies.revive_copy,
    commands.FenceDatabase: lambda handlers: handlers.copies.fence_database,
    commands.KeepCopy: lambda handlers: handlers.copies.keep_copy,
    commands.RunExport: lambda handlers: handlers.source.run_export,
    commands.AbortExport: lambda handlers: handlers.source.abort_export,
    commands.FenceCopy: lambda handlers: handlers.source.fence_copy,
    commands.StartImport: lambda handlers: handlers.target.start_import,
    commands.StageImport: lambda handlers: handlers.target.stage_import,
    commands.PrepareImport: lambda handlers: handlers.target.prepare_import,
    commands.ActivateImport: lambda handlers: handlers.target.activate_import,
    commands.DiscardImport: lambda handlers: handlers.target.discard_import,
    commands.RevokeImport: lambda handlers: handlers.target.revoke_import,
    commands.RevokePrepare: lambda handlers: handlers.target.revoke_prepare,
    commands.IssueTicket: lambda handlers: handlers.tickets.issue_ticket,
    commands.SetLimits: lambda handlers: handlers.administration.set_limits,
    commands.PruneFloors: lambda handlers: handlers.administration.prune_floors,
    commands.WitnessChange: lambda handlers: handlers.administration.witness_change,
    commands.ListDeletions: lambda handlers: handlers.administration.list_deletions,
    commands.MergeRoster: lambda handlers: handlers.administration.merge_roster,
    commands.SetSealed: lambda handlers: handlers.administration.set_sealed,
    commands.SetSuspended: lambda handlers: handlers.administration.set_suspended,
    commands.RunConversion: lambda handlers: handlers.administration.run_conversion,
    commands.GetUsageReport: lambda handlers: handlers.administration.get_usage_report,
    commands.ListTenantUsage: lambda handlers: handlers.administration.list_tenant_usage,
    commands.ListUnmanagedData: lambda handlers: handlers.administration.list_unmanaged_data,
    commands.GetInventory: lambda handlers: handlers.administration.get_inventory,
    commands.FenceCatalogBoot: lambda handlers: handlers.administration.fence_catalog_boot,
    commands.AdoptCatalog: lambda handlers: handlers.administration.adopt_catalog,
    commands.GetCatalogVersion: lambda handlers: handlers.administration.get_catalog_version,
}


class ServerService:
    """One per member. Unless the member is the primary, every call raises `NotPrimaryError`."""

    def __init__(
        self,
        server: str,
        environment: Environment,
        run_hook: RunHook,
        request_verdict: RequestVerdict | None = None,
        get_resources: Callable[[], ServerResources] = ServerResources,
        needs_check: Callable[[], bool] = lambda: True,
    ) -> None:
        """With `request_verdict`, a generation begins with `check_ledger` if `needs_check`."""
        self._needs_check = needs_check
        self._request_verdict = request_verdict
        self._ledger_check: asyncio.Task[None] | None = None
        self._get_resources = get_resources
        self.server_name = server
        self._environment = environment
        self._run_hook = run_hook
        self._handlers: _Handlers | None = None
        self.problems = ProblemBoard()
        self.held_copies = HeldCopies(self.problems)

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        for request_type in _ROUTES:
            dispatcher.register(request_type, self.handle_request)

    def start_primary(self, driver: Driver, incarnation: int, generation: int) -> None:
        """Serve commands and resume open work. `driver.ledger` must hold all committed records."""
        self.stop_primary()
        primary = Primary(driver, incarnation, generation, self.problems, self._get_resources)
        if self._request_verdict and self._needs_check():
            check = self._start_after_check(primary, self._request_verdict)
            self._ledger_check = asyncio.create_task(check)
        else:
            if self._request_verdict:  # A PostgreSQL driver has already set its held copies.
                self.held_copies.set_copies([])
            self._start_handlers(primary)

    async def _start_after_check(self, primary: Primary, request_verdict: RequestVerdict) -> None:
        verdict = await self.problems.tasks.retry_action(
            "checking the ledger against the catalog",
            lambda: check_ledger(
                primary.driver, self.server_name, primary.incarnation, request_verdict
            ),
            max_delay_seconds=RETRY_SECONDS,
        )
        primary.set_suspension(verdict.quarantine_reason, verdict.revision)
        self.held_copies.observe_verdict(verdict)
        copies = [*primary.state.copies]  # An old disk may also lack a copy's export.
        self.held_copies.set_copies(list_held_copies(primary.state, verdict, copies))
        self._start_handlers(primary)
        await self.problems.tasks.retry_action(
            "asking the catalog about undecided handoffs",
            lambda: self.held_copies.release_copies(primary, self.server_name, request_verdict),
            max_delay_seconds=RETRY_SECONDS,
        )

    def _start_handlers(self, primary: Primary) -> None:
        self._handlers = _Handlers(primary, self._environment, self._run_hook, self.held_copies)
        self._handlers.source.resume_exports()
        self._handlers.copies.resume_deletions()

    def stop_primary(self) -> None:
        """Cancel all work. Call this before the driver's state changes as a standby."""
        if self._ledger_check:
            self._ledger_check.cancel()
        if self._handlers:
            self._handlers.primary.close()
            self._handlers = None
            self.problems.clear_problems()

    def _get_handlers(self) -> _Handlers:
        if self._handlers is None:
            raise NotPrimaryError(f"this member is not the primary of server {self.server_name}")
        return self._handlers

    def check_accepts_rows(self, tenant: str) -> None:
        """Raise `UnavailableError` until the ledger is checked, and during a quarantine."""
        primary = self._get_handlers().primary
        if reason := primary.suspension_reason:
            raise UnavailableError(f"server {self.server_name} is quarantined: {reason}")
        copy = self.held_copies.find_copy(tenant)
        if copy and primary.state.get_role(copy) is CopyRole.ACTIVE:  # Otherwise it redirects.
            self.held_copies.check_tenant(tenant)

    def check_request(self, request: commands.ServerRequest[Any]) -> None:
        """Raise unless `request` is for this primary. Drivers call it for their own requests."""
        primary = self._get_handlers().primary
        if request.server == self.server_name and request.incarnation > primary.incarnation:
            raise NotPrimaryError(f"this member has not reached incarnation={request.incarnation}")
        if (request.server, request.incarnation) != (self.server_name, primary.incarnation):
            raise StaleIncarnationError(
                f"request for server={request.server} incarnation={request.incarnation} reached "
                f"server={self.server_name} incarnation={primary.incarnation}"
            )
        if request.ticket is not None:
            self._get_handlers().tickets.check_ticket(request.ticket)
        if isinstance(request, commands.Command):
            primary.driver.ledger.check_catalog(request.catalog)
            primary.activations.observe_release(request.released_revision)

    async def handle_request(self, request: commands.ServerRequest[Any]) -> Any:
        self.check_request(request)
        handlers = self._get_handlers()
        reply = await _ROUTES[type(request)](handlers)(request)
        if handlers.primary.is_closed:  # The reply may reflect a ledger that is being replaced.
            raise OutcomeUnknownError(f"the primary of server {self.server_name} stepped down")
        return reply

    def is_target_lost(self, move: MoveParameters) -> bool:
        return self._handlers is not None and self._handlers.source.is_target_lost(move)

    def build_report(self) -> UsageReport | None:
        """Return the report for a heartbeat, or None on a standby."""
        return self._handlers.primary.build_report() if self._handlers else None

    def list_problems(self) -> tuple[Problem, ...]:
        """Return the problems for a heartbeat: those in `problems`, and stalled exports."""
        stalls = self._handlers.source.list_stalls() if self._handlers else []
        return *self.problems.list_problems(), *stalls

    async def apply_assignment(self, limits: ServerLimits, catalog: CatalogVersion) -> None:
        """Persist the limits and catalog version of a heartbeat reply, if they are new."""
        primary = self._get_handlers().primary
        if primary.driver.ledger.is_changing_limits():
            return  # The reply may have the previous limits at the revision of the new ones.
        if primary.state.limits is None or catalog.revision > primary.state.limits_revision:
            await self.handle_request(
                commands.SetLimits(
                    limits,
                    catalog=catalog,
                    server=self.server_name,
                    incarnation=primary.incarnation,
                )
            )

    async def activate_copy(self, copy: CopyId, token: bytes) -> None:
        """Activate a prepared import with the token that a row request carried."""
        await self._get_handlers().target.activate_copy(copy, token)

    async def extend_reservation(self, copy: CopyId, required: Footprint) -> None:
        """Durably raise the reservation of an import to `required`, or `BudgetExceededError`."""
        await self._get_handlers().target.extend_reservation(copy, required)
