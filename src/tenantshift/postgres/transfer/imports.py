"""The target's side of one transfer: runs the source's steps, in order and exactly once."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Iterable, Iterator

import msgspec

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.lifecycle.partial_imports import PartialImports
from tenantshift.postgres.schema.tables import read_table_sizes
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.transfer import messages
from tenantshift.postgres.transfer.import_database import ImportContext, ImportDatabase
from tenantshift.postgres.transfer.import_progress import build_interruption_error
from tenantshift.postgres.transfer.parallel_steps import ParallelSteps
from tenantshift.postgres.transfer.restricted.import_database import RestrictedImportDatabase
from tenantshift.postgres.transfer.restricted.writer import RestrictedWriter
from tenantshift.postgres.transfer.row_comparison import RowComparer
from tenantshift.postgres.transfer.sender import check_result
from tenantshift.postgres.transfer.small_tables import SmallTableLoader
from tenantshift.postgres.transfer.statistics import merge_statistics
from tenantshift.postgres.transfer.step_pipeline import StepPipeline
from tenantshift.postgres.transfer.visibility_maps import vacuum_tables
from tenantshift.postgres.upgrades.comparison import refuse_differences
from tenantshift.postgres.upgrades.text_samples import find_text_differences
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import (
    FailureCause,
    RefusedError,
    TransferInterruptedError,
    UnavailableError,
)
from tenantshift.protocol.types import CopyId

MAX_IMPORT_WAIT_SECONDS = 20.0
IMPORT_POLL_INTERVAL_SECONDS = 0.05
MAX_UNPACED_BYTES = 16 << 20
"""Of the tables that a catch-up scans. A loaded byte counts `LOAD_COST_FACTOR` times."""
LOAD_COST_FACTOR = 16
_CAUSES_BY_SQLSTATE_CLASS = {
    "22": FailureCause.TENANT,  # data exception
    "23": FailureCause.TENANT,  # integrity constraint violation
    "53": FailureCause.TARGET,  # insufficient resources
    "54": FailureCause.TENANT,  # program limit exceeded
    "58": FailureCause.TARGET,  # system error
    "P0": FailureCause.TENANT,  # raised by a function
}
_SCHEDULING_STEPS = (
    messages.OpenImport,
    messages.CloseImport,
    messages.AwaitImports,
    messages.BeginCutover,
)


@contextlib.contextmanager
def _explain_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except SessionLostError as error:
        raise TransferInterruptedError(f"the target cannot store {subject}: {error}") from None
    except SqlError as error:
        cause = error.cause or _CAUSES_BY_SQLSTATE_CLASS.get((error.sqlstate or "")[:2])
        raise RefusedError(f"the target cannot store {subject}: {error}", cause=cause) from None


class Import:
    """Commits are asynchronous. The ledger's `ImportPrepared` record flushes them.

    The first session runs the sequential steps. The others run parallel steps and tenant code.
    """

    def __init__(
        self, context: ImportContext, copy: CopyId, transfer_id: bytes, is_prepared: bool
    ) -> None:
        self._context = context
        self._copy = copy
        is_superuser = context.server.capabilities.is_superuser
        database_type = ImportDatabase if is_superuser else RestrictedImportDatabase
        self._database = database_type(context, copy, transfer_id)
        self._transfer_id = transfer_id
        self._sequence = 0
        self._batch: asyncio.Task[list[str] | RefusedError] | None = None
        self._comparer = RowComparer(context.pacer)
        self._parallel = ParallelSteps([], None)
        self._pipeline: StepPipeline | None = None
        self._partial_data = b""
        self._catch_up_bytes = 0
        self._early_steps: list[messages.Step] | None = []  # None once the schema is confirmed
        self._has_early_error = False
        self._unvacuumed_names: list[str] = []
        self._partial_imports = PartialImports(context.server)
        self._may_be_prepared = is_prepared
        self._is_partial = self._has_finished_round = False

    @property
    def has_new_type_oids(self) -> bool:
        return self._database.has_new_type_oids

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
        self._comparer.close()
        self._database.close_sessions()
        self._context.pacer.gate.end_cutover(self._copy)

    def _is_complete(self) -> bool:
        batch = self._batch
        return batch is None or (batch.done() and isinstance(batch.result(), list))

    async def _run_steps(self, steps: list[messages.Step]) -> list[str] | RefusedError:
        results: list[str | None] = []
        try:
            await self._mark_partial(steps)
            for is_parallel, adjacent in itertools.groupby(steps, self._choose_parallel):
                if is_parallel and self._early_steps is not None:
                    self._early_steps += await self._try_early_steps(list(adjacent))
                elif is_parallel:
                    await self._start_parallel_steps(list(adjacent))
                else:
                    results += await self._run_sequential_steps(adjacent)
            await self._mark_complete(steps)
        except RefusedError as error:
            return await self._database.handle_failure(error)
        return [result for result in results if result is not None]

    def _choose_parallel(self, step: messages.Step) -> bool:
        """A short catch-up runs in one session, where it waits for no pacer and no cutover."""
        if not (isinstance(step, messages.TableStep) and getattr(step, "is_parallel", False)):
            return False
        if self._database.state is not messages.ImportState.CLOSED:
            return True
        if isinstance(step, messages.LoadRows):
            self._catch_up_bytes += len(step.data) * LOAD_COST_FACTOR
        else:
            self._catch_up_bytes += step.table.size.size_bytes
        return self._catch_up_bytes > MAX_UNPACED_BYTES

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
        for step in steps if self._context.pacer.has_traffic() else merge_statistics(steps):
            await self._parallel.finish()
            pipeline = self._pipeline
            is_added = pipeline and not self._partial_data and pipeline.add_step(step)
            if is_added and isinstance(step, messages.LoadRows):
                self._database.collations.check_rows(step.table, step.data)
            if pipeline and (pipeline.is_full or not is_added):
                results += await pipeline.run_steps()
            if not is_added:
                results.append(await self._run_step(step))
        return [*results, *(await self._pipeline.run_steps() if self._pipeline else ())]

    async def _try_early_steps(self, steps: list[messages.Step]) -> list[messages.Step]:
        """Load rows into the predicted template's copy. An error may mean a wrong prediction."""
        if self._database.is_open and not self._has_early_error:
            try:
                await self._start_parallel_steps(steps)
                await self._parallel.finish()
            except RefusedError:
                self._has_early_error = True
        return steps

    async def _start_parallel_steps(self, steps: list[messages.Step]) -> None:
        writer = self._database.writer
        with _explain_errors("the tables"):
            await writer.prepare_tables(
                step.table for step in steps if isinstance(step, messages.TableStep)
            )
        groups, steps = self._small_tables.group_steps(steps, self._context.pacer.has_traffic())
        loads = (
            functools.partial(self._run_step, s) for s in steps if type(s) is messages.LoadRows
        )
        await self._parallel.add_loads([*loads, *groups])
        for step in steps:
            if isinstance(step, messages.ScanRows | messages.VerifyTable):
                self._parallel.add_task(functools.partial(self._run_step, step))
            elif isinstance(step, messages.FinishTable):
                with _explain_errors(step.subject):
                    builds = await writer.list_index_builds(step.table)
                tasks: list[messages.Step] = [messages.Execute(step.subject, b) for b in builds]
                for task in [step, *tasks]:
                    self._parallel.add_task(functools.partial(self._run_step, task))

    async def _run_step(self, step: messages.Step, session: SqlSession | None = None) -> str | None:
        database = self._database
        with _explain_errors(step.subject):
            match step:
                case messages.OpenImport():
                    return msgspec.json.encode(await database.claim_import()).decode()
                case messages.CloseImport():
                    await database.close_import(step)
                case messages.BeginImport():
                    await database.begin_import(step)
                    self._attach_sessions()
                case messages.CreateDatabase():
                    await self._confirm_schema(step)
                case messages.AlterSchema():
                    await self._parallel.close()
                    kept_flags = await database.alter_schema(step)
                    self._has_finished_round = False
                    self._attach_sessions()
                    return "".join(str(int(flag)) for flag in kept_flags)
                case messages.TableStep():
                    return await self._run_table_step(step, session or database.sessions[0])
                case messages.ListFilledTables(table_names=names):
                    sizes = await read_table_sizes(database.sessions[0], names)
                    return "".join(str(min(sizes[name].page_count, 1)) for name in names)
                case messages.LoadStatistics():
                    async with self._context.pacer.admit_statement():
                        await database.writer.load_statistics(step)
                case messages.AnalyzeTables():
                    database.writer.unanalyzed_names.update(step.table_names)
                case messages.VacuumTables():
                    self._unvacuumed_names += step.table_names
                case messages.Execute():
                    await (session or database.sessions[0]).execute(step.statement)
                case messages.FinishRound():
                    await self._finish_round()
                case messages.CheckUpgrade():
                    await database.apply_upgrade(step.plan)
                case messages.CheckText():
                    refuse_differences(
                        await find_text_differences(self._context.server, step.sample)
                    )
                case messages.AwaitImports():
                    await self._wait_for_other_imports()
                case messages.BeginCutover():
                    await self._context.pacer.gate.begin_cutover(self._copy)
                    self._context.usage.assume_request_rate(database.name, step.request_rate)
        return None

    async def _run_table_step(self, step: messages.TableStep, session: SqlSession) -> str | None:
        writer, table = self._database.writer, step.table
        if isinstance(step, messages.LoadRows):
            data, self._partial_data = self._partial_data + step.data, b""
            if step.is_partial:
                self._partial_data = data
                return None
            self._database.collations.check_rows(table, data)
            step = msgspec.structs.replace(step, data=data)
        if isinstance(writer, RestrictedWriter):
            return await writer.run_step(step, session, self._comparer)
        await writer.prepare_tables([table])
        match step:
            case messages.ClearTable():
                await writer.clear_table(table)
            case messages.HashTable():
                return await writer.hash_table_on_server(session, table)
            case messages.VerifyTable():
                digest = await writer.hash_table_on_server(session, table)
                check_result(step.subject, digest, step.expected_digest)
            case messages.RebuildIndexes():
                if self._database.is_patched or not step.needs_patch:
                    await writer.rebuild_indexes([table])
            case messages.ScanRows():
                await self._comparer.scan_rows(session, step)
            case messages.CompareRows():
                return await self._comparer.compare_rows(session, step)
            case messages.FinishTable(expected_digest=str(expected_digest)):
                check_result(step.subject, await writer.hash_table(session, table), expected_digest)
            case messages.LoadRows(is_hashed=True):
                return await writer.load_and_hash_rows(table, step.data)
            case messages.LoadRows():
                await writer.load_rows(session, table, step.data)
        return None

    async def _finish_round(self) -> None:
        database = self._database
        await database.writer.finish_round(database.sessions[1:])
        names, self._unvacuumed_names = self._unvacuumed_names, []
        await vacuum_tables(database.sessions[1:], names, self._context.pacer)
        if not self._has_finished_round:
            self._has_finished_round = True
            await database.finish_first_round()
            self._parallel = ParallelSteps(database.sessions[1:], None)  # Later rounds catch up.
            self._context.unloaded_copies.discard(self._copy)

    async def _wait_for_other_imports(self) -> None:
        context = self._context
        awaited_copies = set(context.unloaded_copies)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_IMPORT_WAIT_SECONDS):
                while awaited_copies & context.unloaded_copies and not context.usage.has_traffic():
                    await asyncio.sleep(IMPORT_POLL_INTERVAL_SECONDS)

    async def _confirm_schema(self, step: messages.CreateDatabase) -> None:
        early_steps, self._early_steps = self._early_steps or [], None
        has_rows = await self._database.confirm_schema(step, self._has_early_error)
        self._attach_sessions()
        if not has_rows:
            await self._start_parallel_steps(early_steps)

    def _attach_sessions(self) -> None:
        database = self._database
        if database.is_open:
            self._parallel = ParallelSteps(database.sessions[1:], self._context.pacer)
            self._pipeline = StepPipeline(database.sessions[0], database.writer, _explain_errors)
            self._small_tables = SmallTableLoader(
                database.writer, database.collations, _explain_errors
            )
