"""Advances the target from one snapshot of the source to the next, after the `FirstRound`.

A round copies what changed: with a change stream, the rows that it names; without one, the rows
with a new version. The last round runs under the freeze.
"""

import contextlib
from collections.abc import Set

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all, gather_pair
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.table_shapes import TableShape, compare_shapes
from tenantshift.postgres.schema.tables import (
    SqlTable,
    find_tables_newer_than_snapshot,
)
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind
from tenantshift.postgres.transfer.messages import (
    AlterSchema,
)
from tenantshift.postgres.transfer.round_context import MAX_LOGGED_COUNT, Catalogs, RoundContext
from tenantshift.postgres.transfer.row_samples import has_equal_missing_values, has_equal_sample
from tenantshift.postgres.transfer.row_versions import (
    MAX_UNTRACKED_BYTES,
)
from tenantshift.postgres.transfer.server_hashes import is_large_table
from tenantshift.protocol.errors import CutoverBlockedError, FailureCause

MAX_FOLLOWED_CHANGE_COUNT = 20
"""In a row. The move then waits, and keeps its import."""
MAX_DESCRIPTION_ATTEMPTS = 10
MAX_COMPARED_BYTES = 32 << 20
"""After ADD COLUMN, a larger table is verified as `row_samples` describes."""

logger = structlog.get_logger()


class RoundCopier:
    def __init__(self, context: RoundContext) -> None:
        self._context = context
        self._needs_verification = True
        self.schema_version = 0
        self._patched_tables: set[str] = set()  # changed row by row since their last full digest
        self.recopied_keyless_tables: list[str] = []
        """The tables that the last round copied in full for lack of a key."""

    async def copy_changes(self) -> None:
        """Run one round, after those that follow any changes to the schema.

        Each round verifies the rows that it copies. The first of these calls also compares the
        changed tables whole, which detects a row that it should have copied and did not.
        """
        context = self._context
        async with context.schema.explain_failures():
            for _ in range(MAX_FOLLOWED_CHANGE_COUNT):
                await gather_all(
                    [context.schema.find_change(), context.schema.check_shared_objects()]
                )
                if context.schema.known_change:
                    await self._follow_schema_change()
                elif await self._try_round():
                    return
        raise CutoverBlockedError(
            "the schema changes faster than the copy follows it: pause the migrations briefly",
            cause=FailureCause.TENANT,
        )

    async def copy_last_changes(self) -> None:
        """Run the round of the freeze. A schema change has the cutover repeated."""
        context = self._context
        async with context.schema.explain_failures():
            checks = context.schema.find_change(), context.schema.check_shared_objects()
            await gather_all([*checks, self._try_round()])
        if change := context.schema.known_change:
            raise CutoverBlockedError(str(change), cause=FailureCause.TENANT)

    async def _try_round(self) -> bool:
        """Return False, and copy nothing, if the snapshot may have tables of a newer schema."""
        context = self._context
        if context.schema.known_change:
            return False
        versions_hash = await context.begin_round()
        if versions_hash != context.versions_hash and await context.schema.find_change():
            await context.abandon_round()
            return False
        rewritten_names = await context.find_rewritten_tables(versions_hash)
        await self._copy_changed_rows(rewritten_names, self._needs_verification)
        if self._needs_verification:
            names, self._patched_tables = context.add_routed_siblings(self._patched_tables), set()
            await context.rows.verify_tables(await context.measure_tables(names))
        await context.finish_round()
        self._needs_verification = False
        return True

    async def _copy_changed_rows(
        self, rewritten_names: set[str], is_verified: bool, omitted_names: Set[str] = frozenset()
    ) -> None:
        """`omitted_names` are among `rewritten_names`, and the caller copies those tables."""
        context = self._context
        with contextlib.closing(await self._find_changes(rewritten_names)) as changes:
            if is_verified:  # Their hashes could differ, although no comparison does.
                changes.invalid_tables |= changes.tables_with_nan
            replaced_names = context.add_routed_siblings(
                changes.invalid_tables & context.tables.keys()
            )
            patched_names = (changes.locator_kinds.keys() & context.tables.keys()) - replaced_names
            patched = [context.tables[name] for name in sorted(patched_names)]
            failed = await context.rows.apply_changes(changes, patched)
            await context.row_checks.check_changed_rows(changes, patched)
        replaced_names |= context.add_routed_siblings({table.name for table in failed})
        stale_names = context.add_routed_siblings(
            context.reader.stale_names & context.tables.keys()
        )
        replaced = await context.measure_tables(replaced_names - omitted_names - stale_names)
        await self._renew_tables(replaced)
        reindexed_names = await context.index_check.find_reindexed_tables()
        await context.rebuild_indexes(reindexed_names)
        await context.row_checks.check_whole_tables(replaced_names | reindexed_names)
        self.recopied_keyless_tables = [
            t.name for t in replaced if not t.key and t.size.size_bytes > MAX_UNTRACKED_BYTES
        ]
        self._patched_tables = (self._patched_tables | patched_names) - replaced_names

    async def _renew_tables(self, tables: list[SqlTable]) -> None:
        """Copy tables whose changes are unknown. Most rows of a large one are usually unchanged."""
        context = self._context
        compared = [table for table in tables if is_large_table(table) and not table.routing_parent]
        names = {table.name for table in compared}
        await context.rows.replace_tables([table for table in tables if table.name not in names])
        if compared:
            await context.reconciler.reconcile_tables(compared)

    async def _follow_schema_change(self) -> None:
        """Run a round that alters the target's schema. See journal/design/following-ddl.md."""
        context = self._context
        step, catalogs = await self._describe_schema_change()
        changes = compare_shapes(context.tables, context.shapes, catalogs.tables, catalogs.shapes)
        stale_names, context.reader.stale_names = context.reader.stale_names, set()
        earlier_check, earlier_shapes = context.index_check, context.shapes
        self.schema_version += 1
        context.accept_catalogs(catalogs)
        self._patched_tables &= context.tables.keys()
        await context.sender.add_step(replace(step, table_names=list(context.tables)))
        context.sender.expect_result(step.subject, None)
        await context.sender.flush()
        await context.measure_tables(context.tables)
        reindexed_names = catalogs.index_check.list_changed_tables(earlier_check)
        context.row_checks.add_check(catalogs.index_check, reindexed_names)
        plan = await context.plan_upgrade()
        kept_flags = (await context.sender.verify_results())[step.subject]
        emptied_names = {
            n for n, flag in zip(context.tables, kept_flags, strict=True) if flag == "0"
        }
        names = changes.altered_names | emptied_names | (stale_names & context.tables.keys())
        names = context.add_routed_siblings(names)
        await context.sequences.request_target_states()
        await self._copy_changed_rows(names, is_verified=False, omitted_names=names)
        for table in await context.measure_tables(changes.extended_names - names):
            self._patched_tables.add(table.name)
            if not await self._verify_added_columns(table, earlier_shapes[table.name]):
                names.add(table.name)
        tables = await context.measure_tables(names)
        filled_names = await context.reconciler.reconcile_tables(tables) | emptied_names
        await context.rebuild_indexes(reindexed_names)
        await context.complete_tables(
            catalogs, [t for t in tables if t.name in filled_names], names
        )
        await context.finish_round()
        await context.check_upgrade(plan)
        logger.info("schema_change_followed", compared_tables=sorted(names)[:MAX_LOGGED_COUNT])

    async def _verify_added_columns(self, table: SqlTable, earlier_shape: TableShape) -> bool:
        """Return False if all rows of `table` must be compared."""
        context = self._context
        names = context.shapes[table.name].versions.keys() - earlier_shape.versions.keys()
        return (
            table.size.size_bytes > MAX_COMPARED_BYTES
            and await has_equal_missing_values(context.session, context.sender, table, names)
            and await has_equal_sample(context.reader, context.sender, table)
        )

    async def _describe_schema_change(self) -> tuple[AlterSchema, Catalogs]:
        """Begin a round whose schema has lasted until it was described."""
        context = self._context
        for remaining_count in reversed(range(MAX_DESCRIPTION_ATTEMPTS)):
            await context.schema.check_no_concurrent_ddl()
            try:
                await context.reader.reset_session()
                step = await context.schema.describe_change(await context.begin_schema_round())
                catalogs = await context.read_catalogs(is_first_copy=False, has_shapes=True)
                await context.schema.accept_change()
                return step, catalogs
            except (SchemaChangedError, SqlError):
                await context.abandon_round()
                if not remaining_count:
                    raise
        raise AssertionError("MAX_DESCRIPTION_ATTEMPTS is not positive")

    async def _find_changes(self, rewritten_names: set[str]) -> ChangeSet:
        """Also send the sequences, while the stream's changes are on their way."""
        context = self._context
        stream = (
            context.stream if context.stream and context.stream.covers_previous_snapshot else None
        )
        scanned = [t for t in context.tables.values() if not (stream and t.is_logged)]
        hashed = [table for table in scanned if table.name not in rewritten_names]
        hashing = context.scanner.hash_versions(hashed, context.sequences.state_queries)
        if stream:
            changes, values = await gather_pair(stream.read_changes(context.tables), hashing)
            changed_names = changes.unscanned_tables | rewritten_names
            scanned += [
                table
                for table in context.tables.values()
                if table.is_logged and table.name in changed_names and not table.is_streamed
            ]
        else:
            changes, values = ChangeSet(context.tables), await hashing
        changes.invalid_tables |= rewritten_names
        await context.sequences.send_changes(values)
        await context.scanner.collect_changes(changes, scanned, values)
        kinds = changes.locator_kinds.items()
        located = [context.tables[name] for name, kind in kinds if kind is LocatorKind.POSITION]
        changes.invalid_tables |= await find_tables_newer_than_snapshot(context.session, located)
        return changes
