"""Creates an import's database, or opens the one that an earlier transfer has left."""

import contextlib
import hashlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec
import structlog
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.lifecycle.import_schemas import read_import_schema, store_import_schema
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.schema.detached_storage import MissingValues
from tenantshift.postgres.schema.environment import CollationCheck, check_environment
from tenantshift.postgres.schema.index_builds import IndexBuilder
from tenantshift.postgres.schema.libraries import check_preloaded_libraries
from tenantshift.postgres.schema.migration import migrate_database
from tenantshift.postgres.schema.properties import apply_properties, reset_properties
from tenantshift.postgres.schema.relation_oids import (
    read_relation_oids,
    skip_former_oids,
    store_former_oids,
)
from tenantshift.postgres.schema.restore import PACED_SERVER_SESSION_COUNT
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.schema.schema_roles import resolve_roles
from tenantshift.postgres.schema.tablespaces import provide_tablespace
from tenantshift.postgres.schema.type_renumbering import renumber_types
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import APPLICATION_NAME, PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.names import DatabaseNames, format_database_name
from tenantshift.postgres.transfer.adjustments import build_function_resets
from tenantshift.postgres.transfer.checkpoints import ImportCheckpointer
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.import_progress import CheckpointWriter, ImportCheckpoint
from tenantshift.postgres.transfer.messages import (
    AlterSchema,
    BeginImport,
    CloseImport,
    CreateDatabase,
    ImportState,
    ImportStatus,
)
from tenantshift.postgres.transfer.templates import TemplateCache
from tenantshift.postgres.transfer.vacuum_counters import reset_vacuum_counters
from tenantshift.postgres.transfer.writer import TargetWriter
from tenantshift.postgres.upgrades.comparison import UpgradePlan, apply_upgrade
from tenantshift.protocol.errors import RefusedError, TenantshiftError, TransferInterruptedError
from tenantshift.protocol.types import CopyId, Footprint

MAX_SESSION_COUNT = 8
"""Storing and indexing rows costs about eight times as much as reading them."""
SHARED_SESSION_COUNT = 24
MIN_SESSION_SHARE = 3
SATURATING_IMPORT_COUNT = 4
"""So many imports of one session each write as much WAL as a standby can replay."""
BYTES_PER_SESSION = 50 << 20
"""Each session must fill its own catalog caches, and they compete for the same index pages."""

_SESSION_SETUP = (
    "SET lock_timeout = 0",  # These sessions wait for each other's loads and index builds.
    "SET session_replication_role = replica",
    "SET constraint_exclusion = off",
    "SET max_parallel_workers = 0",  # `TargetWriter` knows when a statement can have any.
    "SET deadlock_timeout = '20ms'",  # Then a statement cancels an autovacuum that blocks it.
)
_OID_QUERY = "SELECT oid::int8 FROM pg_database WHERE datname = %s"
# A backend does not notice its closed connection while it runs a statement.
_STOP_CREATION_QUERY = f"""
SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_get_activity(NULL)
WHERE starts_with(application_name, '{APPLICATION_NAME}') AND state = 'active'
    AND starts_with(query, %s)
"""

logger = structlog.get_logger()


@dataclass(frozen=True)
class ImportContext:
    server: PostgresServer
    names: DatabaseNames
    usage: UsageTracker
    templates: TemplateCache
    provide_roles: Callable[[CopyId, DatabaseRoles], Awaitable[None]]
    extend_reservation: Callable[[CopyId, Footprint], Awaitable[None]]
    pacer: ImportPacer
    checkpointer: ImportCheckpointer
    loading_copies: set[CopyId] = field(default_factory=set)  # these share `SHARED_SESSION_COUNT`
    unloaded_copies: set[CopyId] = field(default_factory=set)  # also those that have not begun


def _hash_types(step: BeginImport) -> bytes:
    return hashlib.sha256((step.type_oids or "").encode()).digest()


class ImportDatabase:
    """The first of `sessions` runs no tenant code. `writer` exists while `is_open` is true."""

    def __init__(self, context: ImportContext, copy: CopyId, transfer_id: bytes) -> None:
        self._context = context
        self._server = context.server
        self._copy = copy
        self._progress = CheckpointWriter(context.server, copy, transfer_id)
        self._predicted_template: str | None = None
        self.name = format_database_name(copy)
        self.sessions: list[SqlSession] = []
        self.state = ImportState.NEW
        """In which this transfer has found the database."""

    @property
    def is_open(self) -> bool:
        return bool(self.sessions)

    @property
    def is_patched(self) -> bool:
        """Whether a patch has altered the schema since the last complete round."""
        return bool(self._progress.checkpoint and self._progress.checkpoint.is_unverified)

    @property
    def has_new_type_oids(self) -> bool:
        """Whether the OIDs that a client has cached for the source's types can mislead it."""
        return False

    def close_sessions(self, kept_count: int = 0) -> None:
        self._context.loading_copies.discard(self._copy)
        while len(self.sessions) > kept_count:
            self.sessions.pop().close()

    async def claim_import(self) -> ImportStatus:
        """Exclude the earlier transfers, and set `state`."""
        status = await self._progress.claim_import()
        self.state = status.state
        return status

    async def begin_import(self, step: BeginImport) -> None:
        """Open an earlier transfer's database, or else a copy of the predicted template."""
        context, roles = self._context, step.roles.roles
        if self.state is not ImportState.CLOSED:
            context.pacer.start_probing()
        await context.extend_reservation(self._copy, step.footprint)
        await check_preloaded_libraries(self._server, step.properties.collect_settings(roles))
        self._defaults = await check_environment(self._server, step.environment)
        await context.provide_roles(self._copy, step.roles)
        for tablespace in step.tablespaces:
            await provide_tablespace(self._server, tablespace, [role.name for role in roles])
        if step.original_name is not None:
            await context.names.store_original_name(self._copy, step.original_name)
        self._first_step = step
        self._roles = await resolve_roles(self._server, step.schema_role_names)
        if self._progress.checkpoint and await self._reopen_database(self._progress.checkpoint):
            return
        await self._drop_database()
        self._predicted_template = await context.templates.copy_predicted_template(
            self.name, step, self._roles
        )
        if self._predicted_template:
            await self._open_new_database()

    async def confirm_schema(self, creation: CreateDatabase, has_failed_load: bool) -> bool:
        """Return False if the database had to be created now, and therefore has no rows."""
        context, step, schema = self._context, self._first_step, creation.schema
        if schema is None:
            await self._keep_schema()
            return True
        self._schema = schema
        if checkpoint := self._progress.checkpoint:
            if (checkpoint.fingerprint, checkpoint.type_digest) == (
                schema.fingerprint,
                _hash_types(step),
            ):
                is_kept = await self._avoids_former_oids()
            else:
                is_kept = await self._migrate_schema(creation.missing_values, []) is not None
        else:
            predicted = self._predicted_template
            is_kept = bool(predicted and context.templates.check_prediction(predicted, schema))
        if has_failed_load or not is_kept:
            await self._drop_database()
            await self._create_database()
        self.collations.check_ascii()
        if not self._progress.checkpoint:
            context.checkpointer.add_files(step.footprint.file_count)
            self._progress.checkpoint = self._describe_schema(await self._compute_identity())
        await self._record_schema()
        return is_kept and not has_failed_load

    async def _keep_schema(self) -> None:
        if not (self._progress.checkpoint and await self._avoids_former_oids()):
            await self._drop_database()
            raise TransferInterruptedError("the staged copy cannot be continued")
        self.collations.check_ascii()
        await store_former_oids(self._server, self.name, self._first_step.former_oids)
        await self._store_checkpoint()

    async def alter_schema(self, step: AlterSchema) -> list[bool]:
        """Call between two rounds. Return whether each of the step's tables has kept its rows."""
        self._schema, self.state = step.schema, ImportState.CLOSED
        self._first_step = replace(
            self._first_step, former_oids=step.former_oids, type_oids=step.type_oids
        )
        kept_flags = await self._migrate_schema(step.missing_values, step.table_names)
        if kept_flags is None:
            raise TransferInterruptedError("the target cannot follow a change to the schema")
        await self._record_schema()
        return kept_flags

    async def handle_failure(self, error: RefusedError) -> RefusedError:
        """A wrong patch can cause any error, so the next transfer then creates a new database."""
        if not self.is_patched or isinstance(error, TransferInterruptedError):
            return error
        logger.warning("import_patch_failed", copy=str(self._copy), error=str(error))
        with contextlib.suppress(TenantshiftError):  # The next transfer would come here again.
            await self._progress.clear_stored_checkpoint()
        return TransferInterruptedError(f"the target's patched schema is discarded: {error}")

    async def finish_first_round(self) -> None:
        """Verify the schema, and extend the reservation to what the import uses.

        The first round of an altered schema also counts.
        """
        checkpoint, checks = self._progress.checkpoint, [self._extend_reservation()]
        assert checkpoint is not None
        if self.state is not ImportState.CLOSED:
            await reset_vacuum_counters(self.sessions)
        is_verified = self.state is ImportState.CLOSED and not checkpoint.is_unverified
        if not is_verified and not checkpoint.upgrade_statements:
            verifier = self._context.templates.verifier
            checks.append(verifier.verify_schema(self.sessions[0], self._schema, self._roles))
        self.close_sessions(kept_count=2)
        pacer = self._context.pacer  # Its gate waits for cutovers, which a mere count need not do.
        async with contextlib.nullcontext() if is_verified else pacer.admit_statement():
            await gather_all(checks)
        if checkpoint.is_unverified:
            self._progress.checkpoint = replace(checkpoint, is_unverified=False)
            await self._store_checkpoint()

    def _describe_schema(self, identity: bytes) -> ImportCheckpoint:
        return ImportCheckpoint(
            identity,
            self._schema.fingerprint,
            self.collations.digest,
            [role.oid for role in self._roles],
            _hash_types(self._first_step),
        )

    async def _record_schema(self) -> None:
        await store_former_oids(self._server, self.name, self._first_step.former_oids)
        await store_import_schema(self._server, self.name, self._schema)
        await self._store_checkpoint()

    async def _avoids_former_oids(self) -> bool:
        oids = await read_relation_oids(self.sessions[0])
        return oids.isdisjoint(self._first_step.former_oids)

    async def _migrate_schema(
        self, missing_values: MissingValues, table_names: list[str]
    ) -> list[bool] | None:
        """Return `MigrationResult.kept_flags`, or None if the database must be created again."""
        server, step, checkpoint = self._server, self._first_step, self._progress.checkpoint
        assert checkpoint is not None
        await self._progress.clear_stored_checkpoint()
        if not (old_schema := await read_import_schema(server, checkpoint.fingerprint)):
            return None
        if checkpoint.function_resets:
            await self.sessions[0].execute(*checkpoint.function_resets)
        self.close_sessions()
        await Fence(server, self.name).terminate_sessions()
        await reset_properties(server, self.name)
        await skip_former_oids(server, step.former_oids, step.footprint.file_count)
        try:
            result = await migrate_database(
                server,
                self._context.templates.restorer,
                await server.open_session(self.name, step.properties.client_encoding),
                old_schema,
                self._schema,
                step.type_oids,
                missing_values,
                table_names,
            )
        except RefusedError as error:
            logger.warning("import_patch_failed", copy=str(self._copy), error=str(error))
            return None
        await self._open_sessions()
        await self._create_writer()
        self.writer.expect_suspended_indexes(result.unanalyzed_names)
        self._progress.checkpoint = replace(
            self._describe_schema(checkpoint.identity), is_unverified=True
        )
        logger.info("import_patched", copy=str(self._copy))
        return result.kept_flags if await self._avoids_former_oids() else None

    async def apply_upgrade(self, plan: UpgradePlan) -> None:
        """Every transfer repeats the plan's checks. Its statements run only once."""
        assert self._progress.checkpoint is not None
        applied, (admin_session, worker_session) = (
            self._progress.checkpoint.upgrade_statements,
            self.sessions,
        )
        if plan.statements == applied:
            plan = replace(plan, statements=[])
        else:
            await self._progress.clear_stored_checkpoint()
            if applied:
                raise TransferInterruptedError("the statements of the upgrade have changed")
        resets = await build_function_resets(admin_session) if plan.statements else []
        await apply_upgrade(self._server, admin_session, worker_session, plan)
        if plan.statements:
            self._progress.checkpoint = replace(
                self._progress.checkpoint,
                upgrade_statements=plan.statements,
                function_resets=resets,
            )
            await self.writer.read_undo_statements()
            await self._store_checkpoint()

    async def close_import(self, step: CloseImport) -> None:
        """Call between two rounds. The next transfer then has nothing to undo."""
        await self._progress.store_closed_checkpoint(step)
        self.close_sessions()

    async def _store_checkpoint(self) -> None:
        await self._progress.store_open_checkpoint(self.writer.undo_statements)

    async def _compute_identity(self) -> bytes:
        """Return a hash of what the stored rows and indexes depend on, apart from the schema."""
        environment = self._first_step.environment
        inputs = (
            await self._server.fetch_column(_OID_QUERY, self.name),
            self._server.major_version,
            environment.major_version,
            environment.file_hashes,
            environment.zone_hashes,
            environment.collation_probes,
        )
        return hashlib.sha256(msgspec.msgpack.encode(inputs, order="deterministic")).digest()

    async def _extend_reservation(self) -> None:
        footprint = await self._context.usage.measure_database(self.name)
        await self._context.extend_reservation(self._copy, footprint)

    async def _drop_database(self) -> None:
        self.close_sessions()
        if self._progress.checkpoint:
            logger.info("import_started_over", copy=str(self._copy))
            await self._progress.clear_stored_checkpoint()
        self._progress.checkpoint, self.state = None, ImportState.NEW
        creation = f"CREATE DATABASE {quote_identifier(self.name)} "
        await self._server.fetch_rows(_STOP_CREATION_QUERY, creation)
        if await self._server.fetch_rows(_OID_QUERY, self.name):
            await self._context.usage.drop_database(self.name)

    async def _reopen_database(self, checkpoint: ImportCheckpoint) -> bool:
        """Return False if the database cannot be continued."""
        # A schema can gain or lose roles, but the others must keep their positions.
        role_pairs = zip(self._roles, checkpoint.role_oids, strict=False)
        has_same_roles = all(role.oid == oid for role, oid in role_pairs)
        if not has_same_roles or checkpoint.identity != await self._compute_identity():
            return False
        try:
            await self._reset_properties()
            await self._open_sessions()
            if checkpoint.undo_statements:
                await self.sessions[0].execute(*checkpoint.undo_statements)
        except RefusedError as error:  # A new database reports a lasting cause again.
            logger.warning("import_not_reopened", copy=str(self._copy), error=str(error))
            return False
        await self._create_writer()
        return checkpoint.changed_characters == self.collations.digest

    async def _reset_properties(self) -> None:
        await reset_properties(self._server, self.name)

    async def _create_database(self) -> None:
        step, templates = self._first_step, self._context.templates
        await templates.create_database(self.name, step, self._roles, self._schema)
        await self._open_new_database()

    async def _open_new_database(self) -> None:
        await self._renumber_types()
        await self._open_sessions()
        await self._create_writer()

    async def _renumber_types(self) -> None:
        server, step = self._server, self._first_step
        if step.type_oids is None:
            return
        async with self._context.pacer.admit_statement():
            session = await server.open_session(self.name, step.properties.client_encoding)
            with contextlib.closing(session):
                await session.execute(*_SESSION_SETUP)
                await renumber_types(session, IndexBuilder(server, self.name), step.type_oids)

    def _choose_loading_session_count(self) -> int:
        context = self._context
        if self.state is ImportState.CLOSED:  # Two loads into one table could both alter it.
            return 1
        context.loading_copies.add(self._copy)
        fair_count = max(MIN_SESSION_SHARE, SHARED_SESSION_COUNT // len(context.loading_copies))
        if context.usage.has_traffic():
            fair_count = max(1, PACED_SERVER_SESSION_COUNT // len(context.loading_copies))
        useful_count = self._first_step.footprint.size_bytes // BYTES_PER_SESSION
        if not useful_count or len(context.loading_copies) < SATURATING_IMPORT_COUNT:
            useful_count += 1
        return min(fair_count, useful_count, MAX_SESSION_COUNT)

    async def _connect_sessions(self) -> None:
        encoding = self._first_step.properties.client_encoding

        async def open_session() -> None:
            session = await self._server.open_session(self.name, encoding)
            self.sessions.append(session)
            await session.execute(*_SESSION_SETUP)

        await gather_all(open_session() for _ in range(self._choose_loading_session_count() + 1))

    async def _open_sessions(self) -> None:
        """Open the sessions, then set the database's properties, which blocks other sessions."""
        server, step = self._server, self._first_step
        properties = step.properties
        await self._connect_sessions()
        await apply_properties(server, self.name, properties, self._defaults)
        self.collations = await CollationCheck.create(
            server, self.sessions[0], step.environment, properties.client_encoding
        )
        await Fence(server, self.name, [own.pid for own in self.sessions]).terminate_sessions()

    async def _create_writer(self) -> None:
        admin_session, worker_session = self.sessions[:2]
        self.writer = TargetWriter(
            self._server, self.name, admin_session, worker_session, self._context.pacer, self.state
        )
        await self.writer.read_catalogs()
