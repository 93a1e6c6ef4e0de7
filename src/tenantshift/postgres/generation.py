"""What an agent runs while it is the primary in one generation."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Self

from tenantshift.concurrency.periodic import PeriodicTask, run_periodic_tasks
from tenantshift.handoff.held_copies import POLL_INTERVAL_SECONDS
from tenantshift.handoff.ledger_check import RequestVerdict
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.access.commands import RoleCommands
from tenantshift.postgres.access.password_sources import list_password_sources
from tenantshift.postgres.access.transfer import ProvideAccess
from tenantshift.postgres.access.verifiers import VerifierStore
from tenantshift.postgres.failover.election import AgentElection
from tenantshift.postgres.failover.gate_monitor import GateMonitor
from tenantshift.postgres.failover.instance_marker import mark_instance
from tenantshift.postgres.failover.promotion_delay import PromotionDelayMonitor
from tenantshift.postgres.failover.running_instances import RunningInstances
from tenantshift.postgres.failover.stale_primary import (
    check_primary_is_current,
)
from tenantshift.postgres.fencing.closed_databases import admit_clients
from tenantshift.postgres.monitors.blocked_drops import report_blocked_drops
from tenantshift.postgres.monitors.etcd import PatroniEtcdMonitor
from tenantshift.postgres.monitors.lost_clients import terminate_lost_clients
from tenantshift.postgres.monitors.passwords import PasswordMonitor
from tenantshift.postgres.monitors.patroni import PatroniMonitor
from tenantshift.postgres.monitors.postmaster import PostmasterMonitor
from tenantshift.postgres.monitors.preflight import Preflight
from tenantshift.postgres.monitors.resources import STANDBY_INTERVAL_SECONDS, ResourceMonitor
from tenantshift.postgres.moves.change_feeds import ProvideFeeds
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.moves.import_names import restore_original_names
from tenantshift.postgres.moves.retired_sessions import RetiredSessions
from tenantshift.postgres.moves.server_sync import ServerSync
from tenantshift.postgres.moves.start_check import StartCheck
from tenantshift.postgres.routing.cancellation import CancellationConfirmer
from tenantshift.postgres.routing.connection_budget import ConnectionBudget
from tenantshift.postgres.routing.directory import Directory
from tenantshift.postgres.routing.gateway_requests import GatewayRequests
from tenantshift.postgres.routing.standby_reads import StandbyReadService
from tenantshift.postgres.schema.analysis import SchemaCache
from tenantshift.postgres.schema.relation_oids import FormerOidMonitor
from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.plpgsql import install_plpgsql
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlBusyError
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.state.ledger_store import LedgerStore
from tenantshift.postgres.state.pool_modes import PoolModes
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.transfer.export import ExportContext
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.protocol import gateways, postgres, preflight, role_lookup, server_sync
from tenantshift.protocol.cancellation import ConfirmCancellation
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.network import Network


@dataclass(frozen=True)
class AgentContext:
    """What all generations of one agent share."""

    settings: AgentSettings
    network: Network
    service: ServerService
    election: AgentElection
    gateways: GatewayClient
    request_verdict: RequestVerdict
    get_passwords: Callable[[], Mapping[str, str]]
    get_connection_parameters: Callable[[], dict[str, Any]]


async def _start_driver(
    context: AgentContext, server: PostgresServer, host: PrimaryHost
) -> PostgresDriver:
    settings, service = context.settings, context.service
    store = await LedgerStore.open(server)
    standbys = StandbyMonitor(
        settings.server, server, service.problems, lambda: store.ledger.state.limits
    )
    await standbys.start(len(host.other_hosts))
    driver = PostgresDriver(
        settings.name,
        host,
        service,
        store,
        standbys,
        ExportContext(
            server,
            context.network,
            context.gateways,
            settings.max_retained_wal_bytes,
            SchemaCache(server),
        ),
        context.get_passwords,
        context.get_connection_parameters,
    )
    await driver.start()
    return driver


class AgentPrimary:
    def __init__(
        self, context: AgentContext, driver: PostgresDriver, host: PrimaryHost, incarnation: int
    ) -> None:
        service = context.service
        self.driver = driver
        self._pool_modes = PoolModes(driver.server, context.settings.default_pool_mode)
        self.directory = Directory(driver, service, self._pool_modes)
        self.gateway_requests = GatewayRequests(driver, self.directory, self._pool_modes)
        self.connections = ConnectionBudget(
            context.settings.server, driver.server, context.gateways, service.problems
        )
        self.standby_reads = StandbyReadService(driver, self.directory, host)
        self.cancellations = CancellationConfirmer(driver.server)
        self.preflight = Preflight(driver, self._pool_modes)
        self.roles = RoleCommands(driver.server, driver.ledger, driver.names)
        sources = list_password_sources(context.settings, context.get_passwords)
        self.verifiers = VerifierStore(driver.server, host.parameters, sources)
        driver.server.refresh_verifiers = self.verifiers.refresh_verifiers
        self.absent_roles = driver.lifecycle.roles.absent_roles
        self.resources = ResourceMonitor(
            driver, service.problems, context.get_connection_parameters
        )
        self.promotion_delay = PromotionDelayMonitor(
            driver.server, host, self.directory.confirmer, service.problems
        )
        self.sync = ServerSync(
            driver,
            host,
            service.problems,
            context.network,
            context.settings.instance_addresses,
            incarnation,
        )
        self.incarnation = incarnation
        self._host = host
        self._service = service
        self._context = context
        self._start_check = StartCheck(
            driver, context.settings.server, incarnation, context.request_verdict, service.problems
        )
        self._running_instances = RunningInstances(driver.server, host)
        self._stored_assignment: ServerAssignment | None = None

    @classmethod
    async def start(
        cls, context: AgentContext, server: PostgresServer, host: PrimaryHost, incarnation: int
    ) -> Self:
        """Check the server that an election has just won, and admit its clients."""
        # Again, because the generation's first commit has waited for a synchronous standby.
        async with server.borrow_session() as session:
            await check_primary_is_current(session, host)
        primary = cls(context, await _start_driver(context, server, host), host, incarnation)
        await primary._start_check.check_ledger(context.election, host)
        await primary.sync.close_orphaned_phases()
        await primary._running_instances.record_primary()
        await primary._pool_modes.store_earlier_default()
        async with server.borrow_session() as session:
            await admit_clients(session)
        await primary.driver.undo_freezes()
        with contextlib.suppress(SqlBusyError):  # The next generation repeats it.
            await mark_instance(server)
        await primary.promotion_delay.start()
        return primary

    async def renew_quota(self, request: gateways.RenewQuota) -> gateways.QuotaGrant:
        self.driver.usage.ignore_transactions(request.own_transaction_counts)
        return await self.connections.renew_quota(request)

    async def run_tasks(self, agent_tasks: Iterable[PeriodicTask]) -> None:
        """Run this generation's periodic tasks and `agent_tasks` until the generation ends."""
        tasks = [
            replace(task, run_once=partial(self._run_task, task))
            for task in (*self._list_tasks(), *agent_tasks)
        ]
        scheduler = asyncio.create_task(run_periodic_tasks(self._service.problems.tasks, tasks))
        try:
            await asyncio.gather(self.driver.committer.confirm_periodically(), scheduler)
        finally:
            scheduler.cancel()
            self.sync.jobs.close()

    def _list_tasks(self) -> list[PeriodicTask]:
        driver, host, problems = self.driver, self._host, self._service.problems
        server, resources = driver.server, self.resources
        passwords = PasswordMonitor(server, driver.get_passwords, problems)
        postmaster = PostmasterMonitor(server, problems)
        retired = RetiredSessions(server, host, driver.ledger, driver.names)
        delays = self.promotion_delay
        gates = GateMonitor(server, host, driver.gate, driver.standbys, problems)
        restore_names = partial(restore_original_names, driver, problems)
        terminate_clients = partial(
            terminate_lost_clients, server, self.connections.list_expired_pids
        )
        context = self._context
        etcd = PatroniEtcdMonitor(context.network, context.settings.etcd_addresses, problems)
        return [
            PeriodicTask(
                "asking the catalog about undecided handoffs",
                POLL_INTERVAL_SECONDS,
                self._start_check.release_copies,
            ),
            PeriodicTask("ending sessions on retired copies", 0.25, retired.terminate_sessions),
            PeriodicTask(
                "recording the standbys' starts",
                0.5,
                self._running_instances.record_standbys,
                runs_at_start=True,
            ),
            PeriodicTask(
                "checking suspect databases",
                1,
                self._start_check.suspects.release_databases,
                runs_at_start=True,
            ),
            PeriodicTask("counting standbys", 0.5, driver.standbys.refresh_count),
            PeriodicTask(
                "advancing the ledger's position", 0.5, driver.committer.cover_tenant_commits
            ),
            PeriodicTask(
                "measuring the primary's resources",
                0.5,
                resources.monitor_primary,
                runs_at_start=True,
            ),
            PeriodicTask("reading pg_hba.conf", 1, self.gateway_requests.rules.refresh_rules),
            PeriodicTask("reclaiming gateways' quotas", 0.5, self.connections.reclaim_quotas),
            *self.standby_reads.list_tasks(),
            PeriodicTask("measuring databases", 1, driver.refresh_usage),
            PeriodicTask("maintaining roles", 1, driver.lifecycle.roles.run_maintenance),
            PeriodicTask("installing plpgsql", 1, partial(install_plpgsql, server)),
            PeriodicTask("dropping idle templates", 1, driver.templates.drop_idle_templates),
            PeriodicTask("skipping former OIDs", 1, FormerOidMonitor(server).advance_counter),
            PeriodicTask("restoring database names", 1, restore_names),
            PeriodicTask(
                "watching the converted server", 1, driver.conversion_check.monitor_server
            ),
            PeriodicTask("watching the unsynced server", 2, self.sync.monitor_server),
            PeriodicTask("checking passwords", 2, passwords.monitor_passwords, runs_at_start=True),
            PeriodicTask(
                "checking the promotion delay", 2, delays.monitor_instances, runs_at_start=True
            ),
            PeriodicTask("checking the instances", 2, gates.monitor_instances, runs_at_start=True),
            PeriodicTask("checking the postmaster", 2, postmaster.check_postmaster),
            PeriodicTask(
                "finding blocked drops", 2, partial(report_blocked_drops, server, problems)
            ),
            PeriodicTask("ending lost clients' transactions", 2, terminate_clients),
            PeriodicTask("checking Patroni's etcd", 3, etcd.monitor_members),
            PeriodicTask("checking Patroni", 6, PatroniMonitor(host, problems).monitor_instances),
            PeriodicTask(
                "measuring the standbys' disks",
                STANDBY_INTERVAL_SECONDS,
                resources.monitor_standbys,
                runs_at_start=True,
            ),
        ]

    async def _run_task(self, task: PeriodicTask) -> None:
        try:
            await task.run_once()
        except TenantshiftError:
            if not self.driver.ledger.state.conversion_started:  # Its hook may stop the server.
                raise

    async def confirm_standbys(self, request: postgres.ConfirmStandbys) -> None:
        await self.driver.standbys.confirm_redundancy(request.source_standby_count)

    async def apply_assignment(self, assignment: ServerAssignment) -> None:
        if assignment.catalog:
            await self._service.apply_assignment(assignment.limits, assignment.catalog)
        if assignment != self._stored_assignment:
            await self.driver.committer.store_assignment(assignment)
            self._stored_assignment = assignment


REQUEST_ROUTES: dict[type, Callable[[AgentPrimary], Callable[[Any], Awaitable[Any]]]] = {
    ApplyBatch: lambda primary: primary.driver.apply_batch,
    postgres.ConfirmStandbys: lambda primary: primary.confirm_standbys,
    server_sync.EnterUnsynced: lambda primary: primary.sync.enter_unsynced,
    server_sync.MakeDurable: lambda primary: primary.sync.make_durable,
    preflight.ListDatabases: lambda primary: primary.preflight.list_databases,
    preflight.InspectDatabases: lambda primary: primary.preflight.inspect_databases,
    preflight.CheckRequirements: lambda primary: primary.preflight.check_requirements,
    preflight.InspectUpgrades: lambda primary: primary.preflight.upgrades.inspect_upgrades,
    preflight.CheckUpgrades: lambda primary: primary.preflight.upgrades.check_upgrades,
    preflight.DropTemplates: lambda primary: primary.preflight.drop_templates,
    preflight.SetDifferenceAcceptance: lambda primary: primary.preflight.set_difference_acceptance,
    postgres.LocateDatabase: lambda primary: primary.directory.locate_database,
    postgres.GetPrimaryAddress: lambda primary: primary.directory.get_primary_address,
    postgres.CreateRowTable: lambda primary: primary.directory.create_row_table,
    postgres.GetDatabaseDirectory: lambda primary: primary.directory.get_directory,
    postgres.GetConnectionDetails: lambda primary: primary.directory.get_connection_details,
    postgres.GetReleaseName: lambda primary: primary.directory.get_release_name,
    postgres.ListUnmanagedDatabases: lambda primary: primary.directory.list_unmanaged_databases,
    gateways.ConfirmPrimary: lambda primary: primary.directory.confirmer.confirm_primary,
    ConfirmCancellation: lambda primary: primary.cancellations.confirm_cancellation,
    gateways.GetLeaseDatabase: lambda primary: primary.directory.get_lease_database,
    gateways.LocateTenant: lambda primary: primary.gateway_requests.locate_tenant,
    gateways.ExpectListeners: lambda primary: primary.directory.listeners.expect_listeners,
    gateways.ConfirmListeners: lambda primary: primary.directory.listeners.confirm_listeners,
    gateways.WatchCopies: lambda primary: primary.gateway_requests.watch_copies,
    gateways.RenewQuota: lambda primary: primary.renew_quota,
    gateways.RenewStandbyReads: lambda primary: primary.standby_reads.renew_reads,
    gateways.FindActiveEpoch: lambda primary: primary.gateway_requests.find_active_epoch,
    gateways.GetLoginFacts: lambda primary: primary.gateway_requests.get_login_facts,
    gateways.SetPoolMode: lambda primary: primary.directory.set_pool_mode,
    ProvideFeeds: lambda primary: primary.driver.provide_feeds,
    ProvideAccess: lambda primary: primary.driver.provide_access,
    postgres.GetRoleVerifier: lambda primary: primary.roles.get_verifier,
    gateways.GetRoleVersion: lambda primary: primary.roles.get_version,
    postgres.SetRoleVerifier: lambda primary: primary.roles.set_verifier,
    postgres.UpdateTenantRoles: lambda primary: primary.roles.update_tenant_roles,
    role_lookup.ListAbsentRoles: lambda primary: primary.absent_roles.list_absent_roles,
    role_lookup.StoreRolePassword: lambda primary: primary.verifiers.store_password,
    role_lookup.ReportRoles: lambda primary: primary.absent_roles.report_roles,
    role_lookup.OfferRoles: lambda primary: primary.absent_roles.store_offer,
}
