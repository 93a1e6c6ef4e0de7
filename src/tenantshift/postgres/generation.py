"""What an agent runs while it is the primary in one generation."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any

from tenantshift.handoff.service import ServerService
from tenantshift.postgres.access.commands import RoleCommands
from tenantshift.postgres.access.transfer import ProvideAccess
from tenantshift.postgres.failover.promotion_delay import PromotionDelayMonitor
from tenantshift.postgres.failover.stale_primary import monitor_absent_standbys
from tenantshift.postgres.monitors.passwords import PasswordMonitor
from tenantshift.postgres.monitors.preflight import Preflight
from tenantshift.postgres.monitors.resources import ResourceMonitor
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.routing.cancellation import CancellationConfirmer
from tenantshift.postgres.routing.directory import Directory
from tenantshift.postgres.schema.relation_oids import FormerOidMonitor
from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.plpgsql import install_plpgsql
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.protocol import poolers, postgres, preflight, role_lookup
from tenantshift.protocol.cancellation import ConfirmCancellation
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ServerAssignment

MAINTENANCE_INTERVAL_SECONDS = 1.0

Action = Callable[[], Awaitable[None]]


def _add_delay(action: Action) -> Action:
    async def run_after_delay() -> None:
        await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
        await action()

    return run_after_delay


class AgentPrimary:
    def __init__(
        self,
        driver: PostgresDriver,
        service: ServerService,
        incarnation: int,
        host: PrimaryHost,
        get_connection_parameters: Callable[[], dict[str, Any]],
    ) -> None:
        self.driver = driver
        self.directory = Directory(driver, service)
        self.cancellations = CancellationConfirmer(driver.server)
        self.preflight = Preflight(driver)
        self.roles = RoleCommands(
            driver.server, driver.ledger, driver.names, self.directory.shards.invalidate
        )
        self.absent_roles = driver.lifecycle.roles.absent_roles
        self.resources = ResourceMonitor(driver, service.problems, get_connection_parameters)
        self.promotion_delay = PromotionDelayMonitor(
            driver.server, host, self.directory.confirmer, service.problems
        )
        self.incarnation = incarnation
        self._host = host
        self._service = service
        self._stored_assignment: ServerAssignment | None = None

    async def run_actions(self, other_actions: Mapping[str, Action]) -> None:
        """Repeat the monitors, the maintenance and `other_actions` until the generation ends."""
        driver = self.driver
        passwords = PasswordMonitor(driver.server, driver.get_passwords, self._service.problems)
        actions: dict[str, Action] = {
            "maintaining roles": _add_delay(driver.lifecycle.roles.run_maintenance),
            "checking passwords": passwords.monitor_passwords,
            "installing plpgsql": _add_delay(partial(install_plpgsql, driver.server)),
            "measuring databases": _add_delay(driver.refresh_usage),
            "dropping idle templates": _add_delay(driver.templates.drop_idle_templates),
            "skipping former OIDs": _add_delay(FormerOidMonitor(driver.server).advance_counter),
            "measuring the primary's resources": self.resources.monitor_primary,
            "measuring the standbys' disks": self.resources.monitor_standbys,
            "counting standbys": driver.standbys.monitor_count,
            "advancing the ledger's position": driver.committer.cover_tenant_commits,
            "checking the promotion delay": self.promotion_delay.monitor_instances,
            "comparing absent standbys": partial(
                monitor_absent_standbys, driver.server, self._host, driver.standbys
            ),
            **other_actions,
        }
        repeat_action = self._service.problems.tasks.repeat_action
        tasks = [
            asyncio.create_task(repeat_action(description, partial(self._run_action, action)))
            for description, action in actions.items()
        ]
        try:
            await asyncio.gather(driver.committer.confirm_periodically(), *tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _run_action(self, action: Action) -> None:
        try:
            await action()
        except TenantshiftError:
            if not self.driver.ledger.state.conversion_started:  # Its hook may stop the server.
                raise
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)

    async def confirm_standbys(self, request: postgres.ConfirmStandbys) -> None:
        await self.driver.standbys.confirm_redundancy()

    async def apply_assignment(self, assignment: ServerAssignment) -> None:
        if assignment.catalog:
            await self._service.apply_assignment(assignment.limits, assignment.catalog)
        if assignment != self._stored_assignment:
            await self.driver.committer.store_assignment(assignment)
            self._stored_assignment = assignment


REQUEST_ROUTES: dict[type, Callable[[AgentPrimary], Callable[[Any], Awaitable[Any]]]] = {
    ApplyBatch: lambda primary: primary.driver.apply_batch,
    postgres.ConfirmStandbys: lambda primary: primary.confirm_standbys,
    preflight.ListDatabases: lambda primary: primary.preflight.list_databases,
    preflight.InspectDatabases: lambda primary: primary.preflight.inspect_databases,
    preflight.CheckRequirements: lambda primary: primary.preflight.check_requirements,
    preflight.DropTemplates: lambda primary: primary.preflight.drop_templates,
    preflight.SetDifferenceAcceptance: lambda primary: primary.preflight.set_difference_acceptance,
    postgres.LocateDatabase: lambda primary: primary.directory.locate_database,
    postgres.GetPrimaryAddress: lambda primary: primary.directory.get_primary_address,
    postgres.CreateRowTable: lambda primary: primary.directory.create_row_table,
    postgres.GetDatabaseDirectory: lambda primary: primary.directory.get_directory,
    postgres.GetConnectionDetails: lambda primary: primary.directory.get_connection_details,
    postgres.GetReleaseName: lambda primary: primary.directory.get_release_name,
    postgres.ListUnmanagedDatabases: lambda primary: primary.directory.list_unmanaged_databases,
    poolers.ConfirmPrimary: lambda primary: primary.directory.confirmer.confirm_primary,
    ConfirmCancellation: lambda primary: primary.cancellations.confirm_cancellation,
    poolers.GetLeaseDatabase: lambda primary: primary.directory.get_lease_database,
    poolers.ListIdleBackends: lambda primary: primary.directory.list_idle_backends,
    poolers.GetBusyBackends: lambda primary: primary.directory.get_busy_backends,
    poolers.EndIdleBackends: lambda primary: primary.directory.end_idle_backends,
    poolers.SetPoolMode: lambda primary: primary.directory.set_pool_mode,
    poolers.GetVerifierHistory: lambda primary: primary.directory.shards.get_verifier_history,
    poolers.ReplaceVerifier: lambda primary: primary.directory.shards.replace_verifier,
    ProvideAccess: lambda primary: primary.driver.provide_access,
    postgres.GetRoleVerifier: lambda primary: primary.roles.get_verifier,
    poolers.GetRoleVersion: lambda primary: primary.roles.get_version,
    postgres.SetRoleVerifier: lambda primary: primary.roles.set_verifier,
    postgres.UpdateTenantRoles: lambda primary: primary.roles.update_tenant_roles,
    role_lookup.ListAbsentRoles: lambda primary: primary.absent_roles.list_absent_roles,
    role_lookup.ReportRoles: lambda primary: primary.absent_roles.report_roles,
    role_lookup.OfferRoles: lambda primary: primary.absent_roles.store_offer,
}
