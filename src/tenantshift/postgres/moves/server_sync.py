"""Takes a server into the unsynced state, and makes it durable again.

The ledger refuses everything irreplaceable from before the first instance records that state
until after the last one has left it. See journal/design/unsynced-staging.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Mapping
from typing import Any

import structlog

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff import records
from tenantshift.handoff.jobs import Jobs
from tenantshift.handoff.primary import get_failpoint_names
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.moves.audit import list_unmanaged_data
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_with_timeout
from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.postgres.state.sync_phases import OPEN_PHASE_SETTING, AdvanceSyncPhase, SyncPhase
from tenantshift.protocol.commands import describe_unmanaged_data
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.server_sync import EnterUnsynced, MakeDurable
from tenantshift.protocol.types import SyncState

REPLY_TIMEOUT_SECONDS = 5.0
WRITE_BACK_TIMEOUT_SECONDS = 120.0
TRANSACTION_WAIT_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.02

_OPEN_PHASE_QUERY = f"SELECT coalesce(current_setting('{OPEN_PHASE_SETTING}', true), '')"
_EARLIER_TRANSACTIONS_QUERY = f"""
SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'
    AND xact_start < %s AND application_name !~ '^({APPLICATION_NAME}|Patroni)'
"""
_SERVER_CHANGES_QUERY = r"""
SELECT 'role ' || rolname FROM pg_authid WHERE oid >= 16384 AND rolname !~ '^tenantshift_'
UNION ALL SELECT 'tablespace ' || spcname FROM pg_tablespace WHERE oid >= 16384
UNION ALL SELECT 'setting ' || item FROM pg_db_role_setting, unnest(setconfig) item
    WHERE setdatabase < 16384 AND item !~ '^tenantshift\.'
        AND setrole::regrole::text !~ '^tenantshift_'
UNION ALL SELECT 'setting ' || name FROM pg_file_settings
    WHERE sourcefile ~ 'postgresql\.auto\.conf$'
        AND name !~ '^(tenantshift\.|synchronous_standby_names$)'
UNION ALL SELECT 'a WAL archive' WHERE current_setting('archive_mode') <> 'off'
"""
_DATABASE_CHANGES_QUERY = """
SELECT pg_describe_object(classid, objid, 0) || ' in ' || current_database() FROM pg_depend
WHERE refclassid = 'pg_namespace'::regclass AND objid >= 16384
    AND refobjid::regnamespace::text !~ '^(tenantshift$|pg_temp_|pg_toast)'
UNION ALL SELECT 'extension ' || extname FROM pg_extension WHERE extname <> 'plpgsql' LIMIT 1
"""

logger = structlog.get_logger()


async def _write_back_files(parameters: Mapping[str, Any]) -> None:
    """Write an instance's files in one pass, so that its next checkpoint finds them clean."""
    parameters = {**parameters, "target_session_attrs": "any"}
    try:
        async with connect_with_timeout(parameters, WRITE_BACK_TIMEOUT_SECONDS) as session:
            await session.execute("COPY (SELECT WHERE false) TO PROGRAM 'sync -f .'")
    except TenantshiftError as error:  # Durability does not depend on it.
        logger.warning("files_not_written_back", error=str(error))


class ServerSync:
    """`instance_addresses` has the supervisors by name. Without them, `fsync` stays on."""

    def __init__(
        self,
        driver: PostgresDriver,
        host: PrimaryHost,
        problems: ProblemBoard,
        network: Network,
        instance_addresses: Mapping[str, str],
        incarnation: int,
    ) -> None:
        self._driver = driver
        self._server = driver.server
        self._host = host
        self._problems = problems
        self._network = network
        self._instance_addresses = instance_addresses
        self._incarnation = incarnation
        self.jobs = Jobs()

    @property
    def _state(self) -> SyncState | None:
        return self._driver.ledger.state.sync_state

    async def close_orphaned_phases(self) -> None:
        """Call this before serving. A new ledger does not know that the instances are unsynced."""
        if not self._driver.ledger.state.is_unsynced and await self._read_open_phase():
            if not self._instance_addresses:
                raise RefusedError("the instances are unsynced: run `tenantshift restart`")
            await self._sync_instances()

    async def enter_unsynced(self, command: EnterUnsynced) -> bool:
        if self._state is None:
            if names := await list_unmanaged_data(self._server, self._driver.names):
                raise RefusedError(describe_unmanaged_data(command.server, names))
            await self._commit(records.UnsyncedEntered(keeps_fsync=True, catalog=command.catalog))
        may_disable_fsync = command.may_disable_fsync and self._instance_addresses
        if self._state is SyncState.UNSYNCED and may_disable_fsync:
            try:
                await self._disable_fsync(command)
            except TenantshiftError as error:  # The copies are staged all the same.
                logger.warning("fsync_stays_on", reason=str(error))
        return self._state is SyncState.UNSYNCED

    async def _disable_fsync(self, command: EnterUnsynced) -> None:
        if (standbys := self._driver.standbys.state).is_degraded:
            raise RefusedError(standbys.describe_shortfall(command.server))
        await self._refuse_irreplaceable_data(command)
        await self._advance_instances(SyncPhase.RECORDED)
        await self._refuse_irreplaceable_data(command)
        await self._commit(records.FsyncDisabled())
        await self._advance_instances(SyncPhase.UNSYNCED)

    async def make_durable(self, command: MakeDurable) -> bool:
        await self._commit(records.SyncStarted(catalog=command.catalog))
        await self._continue_sync(command.wait_seconds)
        return self._state is SyncState.DURABLE

    async def monitor_server(self) -> None:
        """End the state if a user has stored data, and include a replaced instance."""
        if self._state is SyncState.UNSYNCED:
            if names := await list_unmanaged_data(self._server, self._driver.names):
                logger.warning("unsynced_server_has_unmanaged_database", database=names[0])
                await self._commit(records.SyncStarted())
            elif await self._read_open_phase():
                with contextlib.suppress(TenantshiftError):  # Its own problem is reported.
                    await self._advance_instances(SyncPhase.RECORDED)
        await self._continue_sync(0)

    async def _read_open_phase(self) -> str:
        (phase,) = await self._server.fetch_column(_OPEN_PHASE_QUERY)
        return str(phase)

    async def _refuse_irreplaceable_data(self, command: EnterUnsynced) -> None:
        """An open phase makes new transactions read-only, so a check in one sees every write."""
        (now,) = await self._server.fetch_column("SELECT now()")
        deadline = time.monotonic() + TRANSACTION_WAIT_SECONDS
        while pids := await self._server.fetch_column(_EARLIER_TRANSACTIONS_QUERY, now):
            if time.monotonic() > deadline:
                raise RefusedError(f"backend {pids[0]} has a transaction that can still write")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if names := await list_unmanaged_data(self._server, self._driver.names):
            raise RefusedError(describe_unmanaged_data(command.server, names))
        if not command.is_reproducible:
            await self._refuse_changed_installation()

    async def _refuse_changed_installation(self) -> None:
        """An erasure keeps only what `initdb` and the fleet file define."""
        changes = await self._server.fetch_column(_SERVER_CHANGES_QUERY)
        for database in ("postgres", "template1"):
            with contextlib.closing(await self._server.open_session(database)) as session:
                changes += [name for (name,) in await session.fetch_rows(_DATABASE_CHANGES_QUERY)]
        if changes:
            raise RefusedError(f"the server has {changes[0]}, which no hook would create again")

    async def _continue_sync(self, wait_seconds: float) -> None:
        if self._state is SyncState.SYNCING:
            self.jobs.start("sync", self._finish_sync)
            await self.jobs.wait(wait_seconds, "sync")

    async def _finish_sync(self) -> None:
        with self._problems.tasks.track_failures("making the server durable"):
            await self._sync_instances()
            await self._commit(records.SyncFinished())

    async def _sync_instances(self) -> None:
        """While `fsync` is off, a checkpoint discards the requests to sync each file.

        With `fsync` on, it takes minutes, and the WAL has already made the copies durable.
        """
        lsn = 0
        if await self._read_open_phase() in (SyncPhase.UNSYNCED, SyncPhase.SYNCED):
            await self._server.execute("CHECKPOINT")
            (text,) = await self._server.fetch_column("SELECT pg_current_wal_flush_lsn()::text")
            lsn = parse_lsn(text)
        elif self._server.capabilities.is_superuser:
            hosts = [self._host.parameters, *self._host.other_hosts.values()]
            await gather_all(map(_write_back_files, hosts))
        if self._driver.ledger.state.keeps_fsync and self._driver.standbys.state.is_degraded:
            await self._close_live_instances()
        else:
            await self._advance_instances(SyncPhase.SYNCED, lsn)
            await self._advance_instances(SyncPhase.DURABLE)

    async def _close_live_instances(self) -> None:
        """An absent instance has intact files. Without a damaged peer, it never erases them."""
        request = AdvanceSyncPhase(self._incarnation, SyncPhase.DURABLE)
        calls = (
            self._network.call(address, request, REPLY_TIMEOUT_SECONDS)
            for address in self._instance_addresses.values()
        )
        await asyncio.gather(*calls, return_exceptions=True)
        deadline = time.monotonic() + REPLY_TIMEOUT_SECONDS
        while phase := await self._read_open_phase():  # It makes transactions read-only.
            if time.monotonic() > deadline:
                raise UnavailableError(f"the primary is still {phase}")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _advance_instances(self, phase: SyncPhase, checkpoint_lsn: int = 0) -> None:
        request = AdvanceSyncPhase(self._incarnation, phase, checkpoint_lsn)

        async def advance_instance(name: str, address: str) -> None:
            try:
                while not await self._network.call(address, request, REPLY_TIMEOUT_SECONDS):
                    await asyncio.sleep(0)
            except TenantshiftError as error:
                raise UnavailableError(f"instance {name} is not {phase} yet: {error}") from None

        await gather_all(advance_instance(*item) for item in self._instance_addresses.items())

    async def _commit(self, record: records.Record) -> None:
        before, after = get_failpoint_names(type(record))
        with contextlib.suppress(records.AlreadyAppliedError):
            self._driver.ledger.check_record(record)
            await reach_task_failpoint(before)
            await self._driver.commit(record)
            await reach_task_failpoint(after)
