"""Advances the target from one snapshot of the source to the next, in rounds.

A transfer's first round copies everything, or compares it with what an earlier transfer has left.
Later rounds copy what changed: with a change stream, the rows that it names; without one, the rows
with a new version. The last round runs under the freeze.
"""

import asyncio
import contextlib
from collections.abc import Collection

from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all, gather_pair
from tenantshift.postgres.schema.settings import OwnerSettings
from tenantshift.postgres.schema.tables import (
    VERSIONS_HASH_QUERY,
    SqlTable,
    find_tables_newer_than_snapshot,
    read_table_sizes,
    read_table_versions,
)
from tenantshift.postgres.schema.type_oids import build_type_oid_assignment
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT, ChangeStream
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind
from tenantshift.postgres.transfer.index_check import IndexCheck
from tenantshift.postgres.transfer.large_objects import LARGE_OBJECT_TABLES
from tenantshift.postgres.transfer.messages import CheckUpgrade, Execute, FinishRound, ReportVersion
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.reconciliation import TableReconciler
from tenantshift.postgres.transfer.row_checks import RowChecks
from tenantshift.postgres.transfer.row_versions import MAX_UNTRACKED_BYTES, RowVersionScanner
from tenantshift.postgres.transfer.rows import RowCopier
from tenantshift.postgres.transfer.schema_export import SchemaExport
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.sequences import SequenceCopier
from tenantshift.postgres.transfer.statistics import send_statistics
from tenantshift.postgres.transfer.text_check import TextCheck
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.types import Footprint

_VERSION_SUBJECT = "the major version"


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
        self._patched_tables: set[str] = set()  # changed row by row since their last full digest
        self._round_started_at = self.last_round_seconds = 0.0
        self.recopied_keyless_tables: list[str] = []
        """The tables that the last round copied in full for lack of a key."""

    def close(self) -> None:
        self._scanner.close()

    def get_idle_seconds(self) -> float:
        """Return the time since the end of the last round."""
        return asyncio.get_running_loop().time() - self._round_started_at - self.last_round_seconds

    async def copy_everything(
        self,
        footprint: Footprint,
        original_name: str | None,
        settings: OwnerSettings,
        is_resumed: bool,
        is_only_round: bool,
    ) -> None:
        """With `is_only_round`, omit what the transfer that cuts over would have to repeat."""
        self._versions_hash = await self._begin_round()
        await self._reader.check_relations_unchanged()
        if self.stream:
            await self.stream.check_schema_names(self._session)
        snapshot = await self._session.fetch_value("SELECT pg_export_snapshot()")
        self._schema.start_copy(snapshot, footprint, original_name)
        self._tables = await self._schema.read_tables(self._session) | LARGE_OBJECT_TABLES
        if self.stream and self.stream.is_started:
            self.stream.read_ahead(self._tables)
        self._versions = await read_table_versions(self._session)
        tables = await self._measure_tables(self._tables)
        await self._sequences.read_initial_states()
        index_check = IndexCheck(self._session, self._reader, settings)
        if is_resumed:
            await index_check.read_indexes()
            await self._sequences.read_target_states()
            await self._reconciler.reconcile_tables(tables, index_check.list_unproven_tables())
        else:
            await self._rows.fill_tables(tables)
        if assignment := await build_type_oid_assignment(self._session):
            await self._sender.add_step(Execute("the OIDs of row types", assignment))
            # Only a text form can depend on the OID of a type.
            names = self._add_routed_siblings([t.name for t in tables if not t.is_binary])
            await self._rows.verify_tables(self._session, [t for t in tables if t.name in names])
        await send_statistics(self._session, self._sender, tables)
        states = await self._reader.evaluate_queries(self._sequences.state_queries)
        await self._sequences.send_changes(states)
        await self._sender.flush()
        if is_only_round:
            await self._finish_round()
            return
        if not is_resumed:
            await index_check.read_indexes()
        self._row_checks.add_check(index_check)
        await self._row_checks.check_whole_tables()
        is_streaming = self.stream and self.stream.is_started
        await self._scanner.record_tables(
            [t for t in tables if not (is_streaming and t.is_streamed)]
        )
        await self._sender.add_step(ReportVersion(_VERSION_SUBJECT))
        self._sender.expect_result(_VERSION_SUBJECT, None)
        target_version = int((await self._finish_round())[_VERSION_SUBJECT])
        if target_version != self._session.major_version:
            plan, sampler = await self._schema.plan_upgrade(target_version)
            await self._sender.add_step(CheckUpgrade("the database", plan))
            await self._sender.verify_results()
            self._row_checks.add_check(TextCheck(sampler, self._reader, self._sender))

    async def copy_changes(self, verify_whole_tables: bool = False) -> None:
        """Each round verifies the rows that it copies.

        `verify_whole_tables` also detects a row that it should have copied and did not.
        """
        # A schema change is reported first, because it explains a failure to copy rows.
        checks = self._schema.check_catalogs(), self._schema.check_shared_objects()
        await gather_all([*checks, self._copy_changed_rows(verify_whole_tables)])

    async def _copy_changed_rows(self, verify_whole_tables: bool) -> None:
        versions_hash = await self._begin_round()
        with contextlib.closing(await self._find_changes(versions_hash)) as changes:
            if verify_whole_tables:  # Their hashes could differ, although no comparison does.
                changes.invalid_tables |= changes.tables_with_nan
            replaced_names = self._add_routed_siblings(changes.invalid_tables)
            patched_names = changes.locator_kinds.keys() - replaced_names
            patched = [self._tables[name] for name in sorted(patched_names)]
            failed = await self._rows.apply_changes(changes, patched)
            await self._row_checks.check_changed_rows(changes, patched)
        replaced_names |= self._add_routed_siblings({table.name for table in failed})
        replaced = await self._measure_tables(replaced_names)
        await self._rows.replace_tables(replaced)
        await self._row_checks.check_whole_tables(replaced_names)
        self.recopied_keyless_tables = [
            t.name for t in replaced if not t.key and t.size.size_bytes > MAX_UNTRACKED_BYTES
        ]
        self._patched_tables = (self._patched_tables | patched_names) - replaced_names
        if verify_whole_tables:
            names, self._patched_tables = self._add_routed_siblings(self._patched_tables), set()
            await self._rows.verify_tables(self._session, await self._measure_tables(names))
        await self._finish_round()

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

    async def _finish_round(self) -> dict[str, str]:
        """Return the target's results that had no expected value, by subject."""
        await reach_task_failpoint("postgres.before_round_end")
        await self._sender.add_step(FinishRound("the indexes and constraints"))
        results, _ = await gather_pair(
            self._sender.verify_results(), self._session.execute("COMMIT")
        )
        self.last_round_seconds = asyncio.get_running_loop().time() - self._round_started_at
        return results

    async def _find_rewritten_tables(self, versions_hash: bytes) -> set[str]:
        if versions_hash == self._versions_hash:
            return set()
        previous, self._versions = self._versions, await read_table_versions(self._session)
        self._versions_hash = versions_hash
        for name in sorted(previous.keys() ^ self._versions.keys()):
            raise RefusedError(f"the schema changed during the move: table {name}")
        return {name for name, _ in previous.items() - self._versions.items()}

    async def _find_changes(self, versions_hash: bytes) -> ChangeSet:
        """Also send the sequences, while the stream's changes are on their way."""
        rewritten_names = await self._find_rewritten_tables(versions_hash)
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
