"""A transfer's first round: it copies everything, or corrects what an earlier transfer has left."""

from collections.abc import Mapping

import structlog

from tenantshift.concurrency.tasks import gather_pair
from tenantshift.postgres.schema.tables import (
    ALL_ROWS,
    SqlTable,
)
from tenantshift.postgres.transfer.analyzed_tables import find_analyzed_tables
from tenantshift.postgres.transfer.messages import (
    ImportState,
)
from tenantshift.postgres.transfer.round_context import MAX_LOGGED_COUNT, RoundContext
from tenantshift.postgres.transfer.row_checks import SNAPSHOT_XMIN_QUERY
from tenantshift.postgres.transfer.row_versions import (
    MAX_SCANNED_BYTES,
    MAX_UNTRACKED_BYTES,
)
from tenantshift.postgres.transfer.staged_versions import RelationVersions
from tenantshift.protocol.types import Footprint

logger = structlog.get_logger()


class FirstRound:
    """With `is_only_round`, it omits what the transfer that cuts over would have to repeat."""

    def __init__(self, context: RoundContext, is_only_round: bool) -> None:
        self._context = context
        self._is_only_round = is_only_round
        self._versions: RelationVersions | None = None
        self._idle_hashes: Mapping[str, bytes] = {}
        self.statistics_xid = ""
        self.version_digests = b""
        """Both are for `CloseImport`."""

    async def copy_database(self, footprint: Footprint, original_name: str | None) -> None:
        context, status = self._context, self._context.status
        is_new = status.state is ImportState.NEW
        snapshot = await context.begin_schema_round()
        context.schema.start_copy(snapshot, footprint, original_name, status.stamp_key)
        digests = status.version_digests if await context.schema.is_staged() else b""
        # Without shapes, a schema change has all tables compared, which is short if they are small.
        is_short = bool(digests) and footprint.size_bytes <= MAX_SCANNED_BYTES
        catalogs = await context.read_catalogs(
            is_first_copy=self._is_only_round and is_new,
            has_shapes=not (self._is_only_round or is_short),
            has_types=bool(digests),
        )
        context.accept_catalogs(catalogs)
        if context.stream and context.stream.is_started:
            context.stream.read_ahead(context.tables)
        tables = filled = await context.measure_tables(context.tables)
        if is_new:
            await context.rows.fill_tables(tables)
        else:
            filled = await self._correct_tables(tables, digests)
        self.statistics_xid = await context.session.fetch_value(SNAPSHOT_XMIN_QUERY)
        await context.complete_tables(catalogs, filled)
        await context.sender.flush()
        if self._is_only_round:
            await self._finish_only_round(tables)
            return
        context.row_checks.add_check(catalogs.index_check)
        await context.row_checks.check_whole_tables()
        _, plan = await gather_pair(self._finish_round(tables), context.plan_upgrade())
        await context.check_upgrade(plan)

    async def _correct_tables(self, tables: list[SqlTable], digests: bytes) -> list[SqlTable]:
        """Return the tables that need their statistics."""
        context = self._context
        if digests:
            names = await self._reconcile_changed_tables(tables, digests)
        else:
            names = await context.reconciler.reconcile_tables(tables)
            await context.sequences.request_target_states()
        await context.rebuild_indexes(context.index_check.list_unproven_tables())
        await context.rebuild_indexes(context.index_check.list_tables(), needs_patch=True)
        if context.status.state is not ImportState.CLOSED:
            return tables
        oids = await find_analyzed_tables(context.session, context.status.statistics_xid)
        return [table for table in tables if table.name in names or table.oid in oids]

    async def _read_versions(self, tables: list[SqlTable]) -> RelationVersions:
        context = self._context
        self._versions = self._versions or await RelationVersions.read(
            context.reader, tables, context.table_versions, context.sequences.state_queries
        )
        return self._versions

    async def _reconcile_changed_tables(self, tables: list[SqlTable], digests: bytes) -> set[str]:
        """Return the names of the tables that were copied whole, apart from very small ones."""
        context, versions = self._context, await self._read_versions(tables)
        self._idle_hashes, changed_names, states = versions.compare_digests(digests)
        context.sequences.assume_target_states(states)
        names = context.add_routed_siblings(context.tables.keys() - self._idle_hashes.keys())
        for table in (table for table in tables if table.name not in names):
            await context.reader.refuse_values(table, ALL_ROWS)
        replaced_names = await context.reconciler.reconcile_tables(
            [table for table in tables if table.name in names],
            context.add_routed_siblings(changed_names),
        )
        logger.info(
            "unchanged_tables_skipped",
            database=context.session.info.dbname,
            compared_tables=sorted(names)[:MAX_LOGGED_COUNT],
        )
        return replaced_names & {t.name for t in tables if t.size.size_bytes > MAX_UNTRACKED_BYTES}

    async def _finish_only_round(self, tables: list[SqlTable]) -> None:
        context, versions = self._context, await self._read_versions(tables)
        await context.sequences.send_changes(versions.sequence_values)
        await context.finish_round()
        self.version_digests = versions.encode_digests(context.reader.stale_names)

    async def _finish_round(self, tables: list[SqlTable]) -> None:
        context = self._context
        is_streaming = context.stream and context.stream.is_started
        scanned = [table for table in tables if not (is_streaming and table.is_streamed)]
        await context.scanner.record_tables(scanned, self._idle_hashes)
        if self._versions:
            states = self._versions.sequence_values
        else:
            states = await context.reader.evaluate_queries(context.sequences.state_queries)
        await context.sequences.send_changes(states)
        await context.finish_round()
