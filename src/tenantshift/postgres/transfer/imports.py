"""The target's side of one move: runs the source's steps, in order and exactly once."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import dataclass, field

from tenantshift.concurrency.tasks import cancel_tasks, gather_all
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.lifecycle.partial_imports import PartialImports
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.environment import CollationCheck, check_environment
from tenantshift.postgres.schema.index_builds import IndexBuilder
from tenantshift.postgres.schema.libraries import check_preloaded_libraries
from tenantshift.postgres.schema.properties import apply_properties
from tenantshift.postgres.schema.relation_oids import store_former_oids
from tenantshift.postgres.schema.restore import PACED_SERVER_SESSION_COUNT, verify_schema
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.schema.schema_roles import resolve_roles
from tenantshift.postgres.schema.tablespaces import provide_tablespace
from tenantshift.postgres.schema.type_renumbering import renumber_types
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.state.names import DatabaseNames, format_database_name
from tenantshift.postgres.transfer import messages
from tenantshift.postgres.transfer.checkpoints import ImportCheckpointer
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.parallel_steps import ParallelSteps
from tenantshift.postgres.transfer.sender import check_result
from tenantshift.postgres.transfer.step_pipeline import StepPipeline
from tenantshift.postgres.transfer.templates import TemplateCache
from tenantshift.postgres.transfer.vacuum_counters import reset_vacuum_counters
from tenantshift.postgres.transfer.writer import TargetWriter
from tenantshift.postgres.upgrades.comparison import apply_upgrade, refuse_differences
from tenantshift.postgres.upgrades.text_samples import find_text_differences
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import FailureCause, RefusedError, UnavailableError
from tenantshift.protocol.types import CopyId, Footprint

MAX_SESSION_COUNT = 8
"""Storing and indexing rows costs about eight times as much as reading them."""
SHARED_SESSION_COUNT = 24
MIN_SESSION_SHARE = 3
BYTES_PER_SESSION = 50 << 20
"""Each session must fill its own catalog caches, and they compete for the same index pages."""
MAX_IMPORT_WAIT_SECONDS = 20.0
IMPORT_POLL_INTERVAL_SECONDS = 0.05
_CAUSES_BY_SQLSTATE_CLASS = {
    "22": FailureCause.TENANT,  # data exception
    "23": FailureCause.TENANT,  # integrity constraint violation
    "53": FailureCause.TARGET,  # insufficient resources
    "54": FailureCause.TENANT,  # program limit exceeded
    "58": FailureCause.TARGET,  # system error
    "P0": FailureCause.TENANT,  # raised by a function
}
_SCHEDULING_STEPS = (messages.AwaitImports, messages.BeginCutover)
_SESSION_SETUP = (
    "SET lock_timeout = 0",  # These sessions wait for each other's loads and index builds.
    "SET session_replication_role = replica",
    "SET constraint_exclusion = off",
    # Before 15.11, 16.7 and 17.3, a worker cannot join a database that accepts no connections.
    "SET max_parallel_workers = 0",
    "SET deadlock_timeout = '20ms'",  # Then a statement cancels an autovacuum that blocks it.
)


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


def build_interruption_error(copy: CopyId) -> RefusedError:
    return RefusedError(f"an agent or server restarted during the transfer of copy {copy}")


@contextlib.contextmanager
def _explain_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except (SqlError, SessionLostError) as error:
        sqlstate = error.sqlstate if isinstance(error, SqlError) else None
        cause = error.cause or _CAUSES_BY_SQLSTATE_CLASS.get((sqlstate or "")[:2])
        raise RefusedError(f"the target cannot store {subject}: {error}", cause=cause) from None


def _is_parallel(step: messages.Step) -> bool:
    return getattr(step, "is_parallel", False)


class Import:
    """Commits are asynchronous. The ledger's `ImportPrepared` record flushes them.

    The first session runs the sequential steps. The others run parallel steps and tenant code.
    """

    def __init__(
        self, context: ImportContext, copy: CopyId, transfer_id: bytes, is_prepared: bool
    ) -> None:
        self._context = context
        self._copy = copy
        self._database = format_database_name(copy)
        self._transfer_id = transfer_id
        self._sequence = 0
        self._batch: asyncio.Task[list[str] | RefusedError] | None = None
        self._sessions: list[SqlSession] = []
        self._parallel = ParallelSteps([], None)
        self._pipeline: StepPipeline | None = None
        self._partial_data = b""
        self._early_steps: list[messages.Step] | None = []  # None once the schema is confirmed
        self._has_early_error = False
        self._partial_imports = PartialImports(context.server)
        self._may_be_prepared, self._is_partial = is_prepared, False

    async def apply_batch(self, request: messages.ApplyBatch) -> list[str] | None:
        if request.transfer_id != self._transfer_id:
            raise build_interruption_error(self._copy)
        if request.sequence == self._sequence + 1 and request.steps and self._is_complete():
            self._sequence += 1
            self._batch = asyncio.create_task(self._run_steps(request.steps))
        batch = self._batch
        if request.sequence != self._sequence or batch is None:
            raise build_interruption_error(self._copy)
        await asyncio.wait([batch], timeout=messages.BATCH_WAIT_SECONDS)
        result = batch.result() if batch.done() else None
        if isinstance(result, RefusedError):
            raise result
        return result

    def check_freeze_point(self, point: FreezePoint) -> None:
        """The source has already compared every result, so the same steps mean the same data."""
        if point.digest != self._transfer_id:
            raise build_interruption_error(self._copy)
        if point.lsn != self._sequence or not self._is_complete():
            raise UnavailableError(f"the import is at batch {self._sequence}, not {point.lsn}")
        self._may_be_prepared = True

    async def close(self) -> None:
        if self._batch:
            await cancel_tasks(self._batch)
        await self._parallel.close()
        self._close_sessions()
        self._context.pacer.gate.end_cutover(self._copy)

    def _close_sessions(self, kept_count: int = 0) -> None:
        self._context.loading_copies.discard(self._copy)
        while len(self._sessions) > kept_count:
            self._sessions.pop().close()

    def _is_complete(self) -> bool:
        batch = self._batch
        return batch is None or (batch.done() and isinstance(batch.result(), list))

    async def _run_steps(self, steps: list[messages.Step]) -> list[str] | RefusedError:
        results: list[str | None] = []
        try:
            await self._mark_partial(steps)
            for is_parallel, adjacent in itertools.groupby(steps, _is_parallel):
                if is_parallel and self._early_steps is not None:
                    self._early_steps += await self._try_early_steps(list(adjacent))
                elif is_parallel:
                    await self._start_parallel_steps(list(adjacent))
                else:
                    results += await self._run_sequential_steps(adjacent)
            await self._mark_complete(steps)
        except RefusedError as error:
            return error
        return [result for result in results if result is not None]

    async def _mark_partial(self, steps: list[messages.Step]) -> None:
        """A prepared import keeps its role if the source unfreezes and sends further rounds."""
        has_changes = not all(isinstance(step, _SCHEDULING_STEPS) for step in steps)
        if self._may_be_prepared and has_changes and not self._is_partial:
            with _explain_errors("the start of a round"):
                await self._partial_imports.add_copy(self._copy)
            self._is_partial = True

    async def _mark_complete(self, steps: list[messages.Step]) -> None:
        if self._is_partial and isinstance(steps[-1], messages.FinishRound):
            with _explain_errors("the end of a round"):
                await self._partial_imports.remove_copy(self._copy)
            self._is_partial = False

    async def _run_sequential_steps(self, steps: Iterable[messages.Step]) -> list[str | None]:
        results: list[str | None] = []
        for step in steps:
            await self._parallel.finish()
            pipeline = self._pipeline
            is_added = pipeline and not self._partial_data and pipeline.add_step(step)
            if is_added and isinstance(step, messages.LoadRows):
                self._collations.check_rows(step.table, step.data)
            if pipeline and (pipeline.is_full or not is_added):
                results += await pipeline.run_steps()
            if not is_added:
                results.append(await self._run_step(step))
        return [*results, *(await self._pipeline.run_steps() if self._pipeline else ())]

    async def _try_early_steps(self, steps: list[messages.Step]) -> list[messages.Step]:
        """Load rows into the predicted template's copy. An error may mean a wrong prediction."""
        if self._predicted_template and not self._has_early_error:
            try:
                await self._start_parallel_steps(steps)
                await self._parallel.finish()
            except RefusedError:
                self._has_early_error = True
        return steps

    async def _start_parallel_steps(self, steps: list[messages.Step]) -> None:
        with _explain_errors("the tables"):
            await self._writer.prepare_tables(
                step.table for step in steps if isinstance(step, messages.TableStep)
            )
        loads = [step for step in steps if isinstance(step, messages.LoadRows)]
        await self._parallel.add_loads([functools.partial(self._run_step, step) for step in loads])
        for step in steps:
            if isinstance(step, messages.FinishTable):
                with _explain_errors(step.subject):
                    builds = await self._writer.list_index_builds(step.table)
                tasks: list[messages.Step] = [messages.Execute(step.subject, b) for b in builds]
                for task in [step, *tasks]:
                    self._parallel.add_task(functools.partial(self._run_step, task))

    async def _run_step(self, step: messages.Step, session: SqlSession | None = None) -> str | None:
        with _explain_errors(step.subject):
            match step:
                case messages.BeginImport():
                    await self._begin_import(step)
                case messages.CreateDatabase():
                    await self._create_database(step.schema)
                case messages.TableStep():
                    return await self._run_table_step(step, session or self._sessions[0])
                case messages.LoadStatistics():
                    async with self._context.pacer.admit_statement():
                        await self._writer.load_statistics(step)
                case messages.AnalyzeTables():
                    self._writer.unanalyzed_names.update(step.table_names)
                case messages.Execute():
                    await (session or self._sessions[0]).execute(step.statement)
                case messages.FinishRound():
                    await self._finish_round()
                case messages.ReportVersion():
                    return str(self._context.server.major_version)
                case messages.CheckUpgrade():
                    admin_session, worker_session = self._sessions[:2]
                    await apply_upgrade(
                        self._context.server, admin_session, worker_session, step.plan
                    )
                case messages.CheckText():
                    refuse_differences(
                        await find_text_differences(self._context.server, step.sample)
                    )
                case messages.AwaitImports():
                    await self._wait_for_other_imports()
                case messages.BeginCutover():
                    await self._context.pacer.gate.begin_cutover(self._copy)
                    self._context.usage.assume_request_rate(self._database, step.request_rate)
        return None

    async def _run_table_step(self, step: messages.TableStep, session: SqlSession) -> str | None:
        writer, table = self._writer, step.table
        await writer.prepare_tables([table])
        match step:
            case messages.ClearTable():
                await writer.clear_table(table)
            case messages.HashRows():
                return await writer.hash_table(session, table)
            case messages.FinishTable():
                digest = await writer.hash_table(session, table)
                check_result(step.subject, digest, step.expected_digest)
            case messages.LoadRows(is_partial=True):
                self._partial_data += step.data
            case messages.LoadRows():
                data, self._partial_data = self._partial_data + step.data, b""
                self._collations.check_rows(table, data)
                if step.is_hashed:
                    return await writer.load_and_hash_rows(table, data)
                await writer.load_rows(session, table, data)
        return None

    async def _finish_round(self) -> None:
        is_first_round = self._writer.is_first_round
        await self._writer.finish_round(self._sessions[1:])
        if is_first_round:
            await reset_vacuum_counters(self._sessions)
            self._close_sessions(kept_count=2)
            self._parallel = ParallelSteps(self._sessions[1:], None)  # Later rounds must catch up.
            async with self._context.pacer.admit_statement():
                verification = verify_schema(self._sessions[0], self._schema, self._roles)
                await gather_all([verification, self._extend_reservation()])
            self._context.unloaded_copies.discard(self._copy)

    async def _wait_for_other_imports(self) -> None:
        context = self._context
        awaited_copies = set(context.unloaded_copies)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_IMPORT_WAIT_SECONDS):
                while awaited_copies & context.unloaded_copies and not context.usage.has_traffic():
                    await asyncio.sleep(IMPORT_POLL_INTERVAL_SECONDS)

    async def _extend_reservation(self) -> None:
        footprint = await self._context.usage.measure_database(self._database)
        await self._context.extend_reservation(self._copy, footprint)

    async def _begin_import(self, step: messages.BeginImport) -> None:
        context, roles = self._context, step.roles.roles
        context.pacer.start_probing()
        await context.extend_reservation(self._copy, step.footprint)
        await check_preloaded_libraries(context.server, step.properties.collect_settings(roles))
        self._defaults = await check_environment(context.server, step.environment)
        await context.provide_roles(self._copy, step.roles)
        for tablespace in step.tablespaces:
            await provide_tablespace(context.server, tablespace, [role.name for role in roles])
        if step.original_name is not None:
            await context.names.store_original_name(self._copy, step.original_name)
        self._first_step = step
        self._roles = await resolve_roles(context.server, step.schema_role_names)
        self._predicted_template = await context.templates.copy_predicted_template(
            self._database, step, self._roles
        )
        if self._predicted_template:
            await self._open_sessions()

    async def _create_database(self, schema: SchemaDefinition) -> None:
        templates, predicted = self._context.templates, self._predicted_template
        self._schema = schema
        early_steps, self._early_steps = self._early_steps or [], None
        is_copy = predicted is not None and templates.check_prediction(predicted, schema)
        if not is_copy or self._has_early_error:
            if predicted:
                self._close_sessions()
                await self._context.usage.drop_database(self._database)
            await templates.create_database(self._database, self._first_step, self._roles, schema)
            await self._open_sessions()
            await self._start_parallel_steps(early_steps)
        await store_former_oids(self._context.server, self._database, self._first_step.former_oids)
        self._collations.check_ascii()
        self._context.checkpointer.add_files(self._first_step.footprint.file_count)

    async def _renumber_types(self) -> None:
        server, step = self._context.server, self._first_step
        if step.type_oids is None:
            return
        async with self._context.pacer.admit_statement():
            session = await server.open_session(self._database, step.properties.client_encoding)
            with contextlib.closing(session):
                await session.execute(*_SESSION_SETUP)
                await renumber_types(session, IndexBuilder(server, self._database), step.type_oids)

    async def _open_sessions(self) -> None:
        """Then give the database its properties, which also blocks other sessions."""
        context, step = self._context, self._first_step
        properties = step.properties
        await self._renumber_types()
        context.loading_copies.add(self._copy)
        fair_count = max(MIN_SESSION_SHARE, SHARED_SESSION_COUNT // len(context.loading_copies))
        if context.usage.has_traffic():
            fair_count = max(1, PACED_SERVER_SESSION_COUNT // len(context.loading_copies))
        useful_count = 1 + step.footprint.size_bytes // BYTES_PER_SESSION

        async def open_session() -> None:
            session = await context.server.open_session(self._database, properties.client_encoding)
            self._sessions.append(session)
            await session.execute(*_SESSION_SETUP)

        session_count = min(fair_count, useful_count, MAX_SESSION_COUNT) + 1
        await gather_all(open_session() for _ in range(session_count))
        await apply_properties(context.server, self._database, properties, self._defaults)
        self._collations = await CollationCheck.create(
            context.server, self._sessions[0], step.environment, properties.client_encoding
        )
        own_pids = [session.pid for session in self._sessions]
        await Fence(context.server, self._database, own_pids).terminate_sessions()
        self._parallel = ParallelSteps(self._sessions[1:], context.pacer)
        admin_session, worker_session = self._sessions[:2]
        self._writer = TargetWriter(
            context.server, self._database, admin_session, worker_session, context.pacer
        )
        self._pipeline = StepPipeline(admin_session, self._writer, _explain_errors)
        await self._writer.read_catalogs()
