"""Advances the target from one snapshot of the source to the next, in rounds.

The first round copies everything. Later rounds copy what changed: with a change stream, the rows
that it names; without one, the rows with a new version. The last round runs under the freeze.
"""

import asyncio

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.tables import Table, read_table_versions, read_tables
from tenantshift.postgres.session import Session
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT, ChangeStream
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.postgres.transfer.large_objects import LargeObjectCopier
from tenantshift.postgres.transfer.messages import FinishFirstRound
from tenantshift.postgres.transfer.row_versions import RowVersionScanner
from tenantshift.postgres.transfer.rows import ALL_ROWS, RowCopier
from tenantshift.postgres.transfer.scans import release_locks_afterwards
from tenantshift.postgres.transfer.schema_export import SchemaExport
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.sequences import SequenceCopier
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import Footprint


class RoundCopier:
    """After an error, the state of the target is unknown and the move must roll back."""

    def __init__(
        self,
        session: Session,
        schema: SchemaExport,
        stream: ChangeStream | None,
        sender: StepSender,
    ) -> None:
        self._session = session
        self._schema = schema
        self._stream = stream
        self._sender = sender
        self._rows = RowCopier(session, sender)
        self._sequences = SequenceCopier(session, sender)
        self._large_objects = LargeObjectCopier(session, sender)
        self._tables: dict[str, Table] = {}
        self._versions: dict[str, str] = {}
        self._patched_tables: set[str] = set()  # changed row by row since their last full digest
        self._round_started_at = self.last_round_seconds = 0.0
        self.recopied_tables: list[str] = []
        """The tables that the last round copied in full."""

    async def copy_everything(self, footprint: Footprint, original_name: str | None) -> None:
        await self._begin_round()
        snapshot = await self._session.fetch_value("SELECT pg_export_snapshot()")
        self._schema.start_copy(snapshot, footprint, original_name)
        await self._read_catalogs()
        await self._rows.fill_tables(
            [
                table
                for table in self._tables.values()
                if table.size_bytes or table.is_extension_member or table.is_materialized_view
            ]
        )
        await self._sender.add_step(FinishFirstRound("the reservation"))
        await self._finish_round()

    async def _read_catalogs(self) -> None:
        self._tables = await read_tables(self._session)
        self._versions = await read_table_versions(self._session)
        unstreamed = [t for t in self._tables.values() if not (self._stream and t.is_logged)]
        self._scanner = RowVersionScanner(self._session, unstreamed)
        await self._scanner.record_snapshot()

    async def copy_changes(self, verify_whole_tables: bool = False) -> None:
        """Each round verifies the rows that it copies.

        `verify_whole_tables` also detects a row that it should have copied and did not.
        """
        await self._begin_round()
        # A schema change is reported first, because it explains a failure to copy rows.
        checks = self._schema.check_catalogs(), self._schema.check_shared_objects()
        await gather_all([*checks, self._copy_changed_rows(verify_whole_tables)])

    async def _copy_changed_rows(self, verify_whole_tables: bool) -> None:
        changes = await self._find_changes()
        try:
            self._patched_tables |= await self._rows.apply_changes(changes)
        finally:
            changes.close()
        for name in sorted(changes.tables_with_unknown_deletions - changes.invalid_tables):
            await self._rows.delete_surplus_rows(self._tables[name])
        self.recopied_tables = sorted(changes.invalid_tables)
        for name in self.recopied_tables:
            await self._replace_table(self._tables[name])
        while verify_whole_tables and self._patched_tables:
            async with release_locks_afterwards(self._session):
                await self._rows.verify_rows(self._tables[self._patched_tables.pop()], ALL_ROWS)
        await self._finish_round()

    async def _begin_round(self) -> None:
        self._round_started_at = asyncio.get_running_loop().time()
        if self._stream:
            await self._stream.begin_snapshot(self._session)
        else:
            await self._session.execute(BEGIN_SNAPSHOT)

    async def _finish_round(self) -> None:
        await self._sender.flush()
        await self._large_objects.copy_changes()
        await self._sequences.copy_changes()
        await self._session.execute("COMMIT")
        await self._sender.verify_results()
        self.last_round_seconds = asyncio.get_running_loop().time() - self._round_started_at

    async def _replace_table(self, table: Table) -> None:
        async with release_locks_afterwards(self._session):
            await self._rows.replace_table(table)
        self._patched_tables.discard(table.name)

    async def _find_changes(self) -> ChangeSet:
        previous, self._versions = self._versions, await read_table_versions(self._session)
        for name in sorted(previous.keys() ^ self._versions.keys()):
            raise RefusedError(f"the schema changed during the move: table {name}")
        if self._stream:
            changes = await self._stream.read_changes(self._session, self._tables)
        else:
            changes = ChangeSet(self._tables)
        changes.invalid_tables.update(name for name, _ in previous.items() - self._versions.items())
        await self._scanner.collect_changes(changes)
        return changes
