"""Advances the target from one snapshot of the source to the next, in rounds.

A transfer's first round copies everything, or compares it with what an earlier transfer has left.
Later rounds copy what changed: with a change stream, the rows that it names; without one, the rows
with a new version. The last round runs under the freeze.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping, Set
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all, gather_pair
from tenantshift.postgres.schema.settings import OwnerSettings
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.table_shapes import TableShape, compare_shapes, read_table_shapes
from tenantshift.postgres.schema.tables import (
    ALL_ROWS,
    VERSIONS_HASH_QUERY,
    SqlTable,
    find_tables_newer_than_snapshot,
    omit_view_rows,
    read_table_sizes,
    read_table_versions,
)
from tenantshift.postgres.schema.type_oids import build_type_oid_assignment
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer.analyzed_tables import find_analyzed_tables
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT, ChangeStream
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind
from tenantshift.postgres.transfer.index_check import IndexCheck
from tenantshift.postgres.transfer.large_objects import LARGE_OBJECT_TABLES
from tenantshift.postgres.transfer.messages import (
    AlterSchema,
    CheckUpgrade,
    Execute,
    FinishRound,
    ImportState,
    ImportStatus,
    RebuildIndexes,
)
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.reconciliation import TableReconciler
from tenantshift.postgres.transfer.restricted.large_objects import LargeObjectCopier
from tenantshift.postgres.transfer.row_checks import SNAPSHOT_XMIN_QUERY, RowChecks
from tenantshift.postgres.transfer.row_samples import has_equal_sample
from tenantshift.postgres.transfer.row_versions import (
    MAX_SCANNED_BYTES,
    MAX_UNTRACKED_BYTES,
    RowVersionScanner,
)
from tenantshift.postgres.transfer.rows import RowCopier
from tenantshift.postgres.transfer.schema_export import SchemaExport
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.sequences import SequenceCopier
from tenantshift.postgres.transfer.server_hashes import is_large_table
from tenantshift.postgres.transfer.staged_versions import RelationVersions
from tenantshift.postgres.transfer.statistics import send_statistics
from tenantshift.postgres.transfer.text_check import TextCheck
from tenantshift.postgres.upgrades.comparison import UpgradePlan
from tenantshift.protocol.errors import CutoverBlockedError, FailureCause
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.types import Footprint

MAX_FOLLOWED_CHANGE_COUNT = 20
"""In a row. The move then waits, and keeps its import."""
MAX_DESCRIPTION_ATTEMPTS = 10
MAX_COMPARED_BYTES = 32 << 20
"""After ADD COLUMN, only a sample of a larger table is compared."""
MAX_LOGGED_COUNT = 20


logger = structlog.get_logger()


class _Catalogs(NamedTuple):
    """What the rounds derive from one schema."""

    tables: dict[str, SqlTable]
    shapes: dict[str, TableShape]
    index_check: IndexCheck
    type_assignment: str | None


class RoundCopier:
    """After an error, the state of the target is unknown and the transfer must end.

    `stream` can start between any two rounds. Until then, row versions identify the changes.
    """

    def __init__(
        self,
        session: SqlSession,
        reader: SourceReader,
        schema: SchemaExport,
        stream: ChangeStream | None,
        sender: StepSender,
    ) -> None:
        self._session = session
        self._reader = reader
        self._schema = schema
        self.stream = stream
        self._sender = sender
        self._rows = RowCopier(reader, sender)
        self._reconciler = TableReconciler(reader, sender, self._rows)
        self._row_checks = RowChecks(session)
        self._scanner = RowVersionScanner(reader, self._measure_tables)
        self._sequences = SequenceCopier(session, reader, sender)
        self._tables: dict[str, SqlTable] = {}
        self._versions: dict[str, str] = {}
        self._versions_hash = b""
        self._needs_verification = True
        self.schema_version = 0
        self._patched_tables: set[str] = set()  # changed row by row since their last full digest
        self._round_started_at = self.last_round_seconds = 0.0
        self.statistics_xid = ""
        self.version_digests = b""
        """Both are for `CloseImport`."""
        self.recopied_keyless_tables: list[str] = []
        """The tables that the last round copied in full for lack of a key."""

    def close(self) -> None:
        self._scanner.close()

    @property
    def copied_row_count(self) -> int:
        return self._rows.row_count

    def get_idle_seconds(self) -> float:
        """Return the time since the end of the last round."""
        return asyncio.get_running_loop().time() - self._round_started_at - self.last_round_seconds

    async def copy_everything(
        self,
        footprint: Footprint,
        original_name: str | None,
        settings: OwnerSettings,
        status: ImportStatus,
        is_only_round: bool,
    ) -> None:
        """With `is_only_round`, omit what the transfer that cuts over would have to repeat."""
        self._settings, self._target_version, state = settings, status.major_version, status.state
        self._is_target_restricted = status.is_restricted
        self._is_restricted = status.is_restricted or not self._session.is_superuser
        self._large_objects = LargeObjectCopier(
            self._session, self._sender, state is ImportState.NEW
        )
        self._schema.start_copy(
            await self._begin_schema_round(), footprint, original_name, status.stamp_key
        )
        digests = status.version_digests if await self._schema.is_staged() else b""
        # Without shapes, a schema change has all tables compared, which is short if they are small.
        has_shapes = not (is_only_round or (digests and footprint.size_bytes <= MAX_SCANNED_BYTES))
        catalogs = await self._read_catalogs(is_only_round and state is ImportState.NEW, has_shapes)
        if digests:
            catalogs = catalogs._replace(type_assignment=None)
        self._accept_catalogs(catalogs)
        if self.stream and self.stream.is_started:
            self.stream.read_ahead(self._tables)
        tables = filled = await self._measure_tables(self._tables)
        versions, idle_hashes = None, dict[str, bytes]()
        if state is ImportState.NEW:
            await self._rows.fill_tables(tables)
        else:
            if digests:
                versions = await self._read_versions(tables)
                names, idle_hashes = await self._reconcile_changed_tables(tables, versions, digests)
            else:
                names = await self._reconciler.reconcile_tables(tables)
                await self._sequences.request_target_states()
            await self._rebuild_indexes(catalogs.index_check.list_unproven_tables())
            await self._rebuild_indexes(catalogs.index_check.list_tables(), needs_patch=True)
            if state is ImportState.CLOSED:
                oids = await find_analyzed_tables(self._session, status.statistics_xid)
                filled = [table for table in tables if table.name in names or table.oid in oids]
        self.statistics_xid = await self._session.fetch_value(SNAPSHOT_XMIN_QUERY)
        await self._complete_tables(catalogs, filled)
        await self._sender.flush()
        if is_only_round:
            versions = versions or await self._read_versions(tables)
            await self._sequences.send_changes(versions.sequence_values)
            await self._finish_round()
            self.version_digests = versions.encode_digests(self._reader.stale_names)
            return
        self._row_checks.add_check(catalogs.index_check)
        await self._row_checks.check_whole_tables()
        is_streaming = self.stream and self.stream.is_started
        scanned = [t for t in tables if not (is_streaming and t.is_streamed)]
        finishing = self._finish_first_round(scanned, idle_hashes, versions)
        _, plan = await gather_pair(finishing, self._plan_upgrade())
        await self._check_upgrade(plan)

    async def _read_versions(self, tables: list[SqlTable]) -> RelationVersions:
        queries = self._sequences.state_queries
        return await RelationVersions.read(self._reader, tables, self._versions, queries)

    async def _reconcile_changed_tables(
        self, tables: list[SqlTable], versions: RelationVersions, staged_digests: bytes
    ) -> tuple[set[str], dict[str, bytes]]:
        """Return the tables that need their statistics again, and the hashes of unchanged ones."""
        row_hashes, changed_names, states = versions.compare_digests(staged_digests)
        self._sequences.assume_target_states(states)
        names = self._add_routed_siblings(self._tables.keys() - row_hashes.keys())
        for table in (table for table in tables if table.name not in names):
            await self._reader.refuse_values(table, ALL_ROWS)
        replaced_names = await self._reconciler.reconcile_tables(
            [table for table in tables if table.name in names],
            self._add_routed_siblings(changed_names),
        )
        logger.info(
            "unchanged_tables_skipped",
            database=self._session.info.dbname,
            compared_tables=sorted(names)[:MAX_LOGGED_COUNT],
        )
        large_names = {t.name for t in tables if t.size.size_bytes > MAX_UNTRACKED_BYTES}
        return replaced_names & large_names, row_hashes

    async def _finish_first_round(
        self,
        scanned: list[SqlTable],
        idle_hashes: Mapping[str, bytes],
        versions: RelationVersions | None,
    ) -> None:
        if versions:
            await self._sequences.send_changes(versions.sequence_values)
            await self._sender.flush()
        await self._scanner.record_tables(scanned, idle_hashes)
        if not versions:
            states = await self._reader.evaluate_queries(self._sequences.state_queries)
            await self._sequences.send_changes(states)
        await self._finish_round()

    async def copy_changes(self) -> None:
        """Run one round, after those that follow any changes to the schema.

        Each round verifies the rows that it copies. The first of these calls also compares the
        changed tables whole, which detects a row that it should have copied and did not.
        """
        async with self._schema.explain_failures():
            for _ in range(MAX_FOLLOWED_CHANGE_COUNT):
                await gather_all([self._schema.find_change(), self._schema.check_shared_objects()])
                if self._schema.known_change:
                    await self._follow_schema_change()
                elif await self._try_round():
                    return
        raise CutoverBlockedError(
            "the schema changes faster than the copy follows it: pause the migrations briefly",
            cause=FailureCause.TENANT,
        )

    async def copy_last_changes(self) -> None:
        """Run the round of the freeze. A schema change has the cutover repeated."""
        async with self._schema.explain_failures():
            checks = self._schema.find_change(), self._schema.check_shared_objects()
            await gather_all([*checks, self._try_round()])
        if change := self._schema.known_change:
            raise CutoverBlockedError(str(change), cause=FailureCause.TENANT)

    async def _try_round(self) -> bool:
        """Return False, and copy nothing, if the snapshot may have tables of a newer schema."""
        if self._schema.known_change:
            return False
        versions_hash = await self._begin_round()
        if versions_hash != self._versions_hash and await self._schema.find_change():
            await self._abandon_round()
            return False
        rewritten_names = await self._find_rewritten_tables(versions_hash)
        await self._copy_changed_rows(rewritten_names, self._needs_verification)
        if self._needs_verification:
            names, self._patched_tables = self._add_routed_siblings(self._patched_tables), set()
            await self._rows.verify_tables(await self._measure_tables(names))
        await self._finish_round()
        self._needs_verification = False
        return True

    async def _copy_changed_rows(
        self, rewritten_names: set[str], is_verified: bool, omitted_names: Set[str] = frozenset()
    ) -> None:
        """`omitted_names` are among `rewritten_names`, and the caller copies those tables."""
        with contextlib.closing(await self._find_changes(rewritten_names)) as changes:
            if is_verified:  # Their hashes could differ, although no comparison does.
                changes.invalid_tables |= changes.tables_with_nan
            replaced_names = self._add_routed_siblings(changes.invalid_tables & self._tables.keys())
            patched_names = (changes.locator_kinds.keys() & self._tables.keys()) - replaced_names
            patched = [self._tables[name] for name in sorted(patched_names)]
            failed = await self._rows.apply_changes(changes, patched)
            await self._row_checks.check_changed_rows(changes, patched)
        replaced_names |= self._add_routed_siblings({table.name for table in failed})
        stale_names = self._add_routed_siblings(self._reader.stale_names & self._tables.keys())
        replaced = await self._measure_tables(replaced_names - omitted_names - stale_names)
        await self._renew_tables(replaced)
        reindexed_names = await self._index_check.find_reindexed_tables()
        await self._rebuild_indexes(reindexed_names)
        await self._row_checks.check_whole_tables(replaced_names | reindexed_names)
        self.recopied_keyless_tables = [
            t.name for t in replaced if not t.key and t.size.size_bytes > MAX_UNTRACKED_BYTES
        ]
        self._patched_tables = (self._patched_tables | patched_names) - replaced_names

    async def _renew_tables(self, tables: list[SqlTable]) -> None:
        """Copy tables whose changes are unknown. Most rows of a large one are usually unchanged."""
        compared = [table for table in tables if is_large_table(table) and not table.routing_parent]
        names = {table.name for table in compared}
        await self._rows.replace_tables([table for table in tables if table.name not in names])
        if compared:
            await self._reconciler.reconcile_tables(compared)

    async def _rebuild_indexes(self, names: Set[str], needs_patch: bool = False) -> None:
        for name in sorted(names):
            await self._sender.add_step(RebuildIndexes(name, self._tables[name], needs_patch))

    async def _follow_schema_change(self) -> None:
        """Run a round that alters the target's schema. See journal/design/following-ddl.md."""
        step, catalogs = await self._describe_schema_change()
        changes = compare_shapes(self._tables, self._shapes, catalogs.tables, catalogs.shapes)
        stale_names, self._reader.stale_names = self._reader.stale_names, set()
        earlier_check = self._index_check
        self.schema_version += 1
        self._accept_catalogs(catalogs)
        await self._sender.add_step(replace(step, table_names=list(self._tables)))
        self._sender.expect_result(step.subject, None)
        await self._sender.flush()
        await self._measure_tables(self._tables)
        reindexed_names = catalogs.index_check.list_changed_tables(earlier_check)
        self._row_checks.add_check(catalogs.index_check, reindexed_names)
        plan = await self._plan_upgrade()
        kept_flags = (await self._sender.verify_results())[step.subject]
        emptied_names = {n for n, flag in zip(self._tables, kept_flags, strict=True) if flag == "0"}
        names = changes.altered_names | emptied_names | (stale_names & self._tables.keys())
        names = self._add_routed_siblings(names)
        await self._sequences.request_target_states()
        await self._copy_changed_rows(names, is_verified=False, omitted_names=names)
        for table in await self._measure_tables(changes.extended_names - names):
            self._patched_tables.add(table.name)
            is_large = table.size.size_bytes > MAX_COMPARED_BYTES
            if not (is_large and await has_equal_sample(self._reader, self._sender, table)):
                names.add(table.name)
        tables = await self._measure_tables(names)
        filled_names = await self._reconciler.reconcile_tables(tables) | emptied_names
        await self._rebuild_indexes(reindexed_names)
        await self._complete_tables(catalogs, [t for t in tables if t.name in filled_names], names)
        await self._finish_round()
        await self._check_upgrade(plan)
        logger.info("schema_change_followed", compared_tables=sorted(names)[:MAX_LOGGED_COUNT])

    async def _describe_schema_change(self) -> tuple[AlterSchema, _Catalogs]:
        """Begin a round whose schema has lasted until it was described."""
        for remaining_count in reversed(range(MAX_DESCRIPTION_ATTEMPTS)):
            await self._schema.check_no_concurrent_ddl()
            try:
                await self._reader.reset_session()
                step = await self._schema.describe_change(await self._begin_schema_round())
                catalogs = await self._read_catalogs(is_first_copy=False, has_shapes=True)
                await self._schema.accept_change()
                return step, catalogs
            except (SchemaChangedError, SqlError):
                await self._abandon_round()
                if not remaining_count:
                    raise
        raise AssertionError("MAX_DESCRIPTION_ATTEMPTS is not positive")

    async def _begin_schema_round(self) -> str:
        """Begin a round that reads the catalogs again, and return its exported snapshot."""
        self._versions_hash = await self._begin_round()
        await self._reader.check_relations_unchanged()
        if self.stream:
            await self.stream.check_schema_names(self._session)
        return str(await self._session.fetch_value("SELECT pg_export_snapshot()"))

    async def _abandon_round(self) -> None:
        """The round has sent no step, and has read no change."""
        if not self._session.is_idle:
            await self._session.execute("ROLLBACK")
            if self.stream and self.stream.is_started:
                self.stream.discard_snapshot()

    async def _read_catalogs(self, is_first_copy: bool, has_shapes: bool) -> _Catalogs:
        """Read the catalogs before the rows, because later DDL changes what PostgreSQL prints.

        `is_first_copy` says that the round neither follows nor precedes another one.
        """
        session = self._session
        tables = await self._schema.read_tables(session)
        if self._is_target_restricted:
            tables = {name: omit_view_rows(table) for name, table in tables.items()}
        if not self._is_restricted:
            tables |= LARGE_OBJECT_TABLES
        await self._sequences.read_initial_states()
        index_check = IndexCheck(session, self._reader, self._settings)
        self._versions = await read_table_versions(session)
        shapes = await read_table_shapes(session) if has_shapes else {}
        if not is_first_copy:
            await index_check.read_indexes()
        assignment = (
            None if self._is_target_restricted else await build_type_oid_assignment(session)
        )
        return _Catalogs(tables, shapes, index_check, assignment)

    def _accept_catalogs(self, catalogs: _Catalogs) -> None:
        self._tables.clear()  # The stream's deferred changes share this dictionary.
        self._tables.update(catalogs.tables)
        self._patched_tables &= catalogs.tables.keys()
        self._shapes, self._index_check = catalogs.shapes, catalogs.index_check

    async def _complete_tables(
        self, catalogs: _Catalogs, filled: list[SqlTable], names: Collection[str] | None = None
    ) -> None:
        """Send what follows the rows of `names`, or of all tables. `filled` were copied whole."""
        if assignment := catalogs.type_assignment:
            await self._sender.add_step(Execute("the OIDs of row types", assignment))
            # Only a text form can depend on the OID of a type.
            tables = [t for t in self._tables.values() if names is None or t.name in names]
            names = self._add_routed_siblings([t.name for t in tables if not t.is_binary])
            await self._rows.verify_tables([t for t in tables if t.name in names])
        await send_statistics(self._session, self._sender, filled, self._is_restricted)

    async def _plan_upgrade(self) -> UpgradePlan | None:
        if self._target_version == self._session.major_version:
            return None
        plan, sampler = await self._schema.plan_upgrade(self._target_version)
        check = TextCheck(sampler, self._reader, self._sender)
        check.table_names &= self._tables.keys()  # The plan can be newer than the snapshot.
        self._row_checks.add_check(check)
        return plan

    async def _check_upgrade(self, plan: UpgradePlan | None) -> None:
        if plan:
            await self._sender.add_step(CheckUpgrade("the database", plan))
            await self._sender.verify_results()

    def _add_routed_siblings(self, names: Collection[str]) -> set[str]:
        """The target mixes the rows of the partitions that share a `routing_parent`."""
        target_names = {self._tables[name].target_name for name in names}
        return {name for name, table in self._tables.items() if table.target_name in target_names}

    async def _measure_tables(self, names: Collection[str]) -> list[SqlTable]:
        """Return the tables with their current sizes, in the order of their creation."""
        sizes = await read_table_sizes(self._session, names) if names else {}
        for name, size in sizes.items():
            self._tables[name] = replace(self._tables[name], size=size)
        return [table for name, table in self._tables.items() if name in sizes]

    async def _begin_round(self) -> bytes:
        """Take the round's snapshot, and return the hash of the tables' versions."""
        self._round_started_at = asyncio.get_running_loop().time()
        if self.stream and self.stream.is_started:
            return await self.stream.begin_snapshot(self._session, VERSIONS_HASH_QUERY)
        statement = format_copy_out(VERSIONS_HASH_QUERY)
        ((versions_hash,),) = await fetch_fields(self._session, BEGIN_SNAPSHOT, statement)
        return versions_hash

    async def _finish_round(self) -> None:
        if self._is_restricted:
            await self._large_objects.send_changes()
        await reach_task_failpoint("postgres.before_round_end")
        await self._sender.add_step(FinishRound("the indexes and constraints"))
        await gather_pair(self._sender.verify_results(), self._session.execute("COMMIT"))
        self.last_round_seconds = asyncio.get_running_loop().time() - self._round_started_at

    async def _find_rewritten_tables(self, versions_hash: bytes) -> set[str]:
        if versions_hash == self._versions_hash:
            return set()
        previous, self._versions = self._versions, await read_table_versions(self._session)
        self._versions_hash = versions_hash
        for name in sorted(previous.keys() ^ self._versions.keys()):
            raise SchemaChangedError(f"table {name}")
        return {name for name, _ in previous.items() - self._versions.items()}

    async def _find_changes(self, rewritten_names: set[str]) -> ChangeSet:
        """Also send the sequences, while the stream's changes are on their way."""
        stream = self.stream if self.stream and self.stream.covers_previous_snapshot else None
        scanned = [t for t in self._tables.values() if not (stream and t.is_logged)]
        hashed = [table for table in scanned if table.name not in rewritten_names]
        hashing = self._scanner.hash_versions(hashed, self._sequences.state_queries)
        if stream:
            changes, values = await gather_pair(stream.read_changes(self._tables), hashing)
            changed_names = changes.unscanned_tables | rewritten_names
            scanned += [
                table
                for table in self._tables.values()
                if table.is_logged and table.name in changed_names and not table.is_streamed
            ]
        else:
            changes, values = ChangeSet(self._tables), await hashing
        changes.invalid_tables |= rewritten_names
        await self._sequences.send_changes(values)
        await self._scanner.collect_changes(changes, scanned, values)
        kinds = changes.locator_kinds.items()
        located = [self._tables[name] for name, kind in kinds if kind is LocatorKind.POSITION]
        changes.invalid_tables |= await find_tables_newer_than_snapshot(self._session, located)
        return changes
