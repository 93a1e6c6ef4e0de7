"""What all kinds of rounds share: a snapshot, its tables, and the objects that copy them."""

import asyncio
from collections.abc import Collection, Set
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_pair
from tenantshift.postgres.schema.settings import OwnerSettings
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.table_shapes import TableShape, read_table_shapes
from tenantshift.postgres.schema.tables import (
    VERSIONS_HASH_QUERY,
    SqlTable,
    omit_view_rows,
    read_table_sizes,
    read_table_versions,
)
from tenantshift.postgres.schema.type_oids import build_type_oid_assignment
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT, ChangeStream
from tenantshift.postgres.transfer.index_check import IndexCheck
from tenantshift.postgres.transfer.large_objects import LARGE_OBJECT_TABLES
from tenantshift.postgres.transfer.messages import (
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
from tenantshift.postgres.transfer.row_checks import RowChecks
from tenantshift.postgres.transfer.row_versions import (
    RowVersionScanner,
)
from tenantshift.postgres.transfer.rows import RowCopier
from tenantshift.postgres.transfer.schema_export import SchemaExport
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.sequences import SequenceCopier
from tenantshift.postgres.transfer.statistics import send_statistics
from tenantshift.postgres.transfer.text_check import TextCheck
from tenantshift.postgres.upgrades.comparison import UpgradePlan
from tenantshift.protocol.errors import RefusedError, TransferInterruptedError
from tenantshift.protocol.failpoints import reach_task_failpoint

MAX_LOGGED_COUNT = 20


class Catalogs(NamedTuple):
    """What the rounds derive from one schema."""

    tables: dict[str, SqlTable]
    shapes: dict[str, TableShape]
    index_check: IndexCheck
    type_assignment: str | None


class RoundContext:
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
        settings: OwnerSettings,
        status: ImportStatus,
    ) -> None:
        self.session = session
        self.reader = reader
        self.schema = schema
        self.stream = stream
        self.sender = sender
        self.status = status
        self._settings = settings
        self._is_restricted = status.is_restricted or not session.is_superuser
        self._large_objects = LargeObjectCopier(session, sender, status.state is ImportState.NEW)
        self.rows = RowCopier(reader, sender)
        self.reconciler = TableReconciler(reader, sender, self.rows)
        self.row_checks = RowChecks(session)
        self.scanner = RowVersionScanner(reader, self.measure_tables)
        self.sequences = SequenceCopier(session, reader, sender)
        self.tables: dict[str, SqlTable] = {}
        self.table_versions: dict[str, str] = {}
        self.versions_hash = b""
        self._round_started_at = self.last_round_seconds = 0.0

    def close(self) -> None:
        self.scanner.close()

    def get_idle_seconds(self) -> float:
        """Return the time since the end of the last round."""
        return asyncio.get_running_loop().time() - self._round_started_at - self.last_round_seconds

    async def begin_round(self) -> bytes:
        """Take the round's snapshot, and return the hash of the tables' versions."""
        self._round_started_at = asyncio.get_running_loop().time()
        if self.stream and self.stream.is_started:
            return await self.stream.begin_snapshot(self.session, VERSIONS_HASH_QUERY)
        statement = format_copy_out(VERSIONS_HASH_QUERY)
        ((versions_hash,),) = await fetch_fields(self.session, BEGIN_SNAPSHOT, statement)
        return versions_hash

    async def begin_schema_round(self) -> str:
        """Begin a round that reads the catalogs again, and return its exported snapshot."""
        self.versions_hash = await self.begin_round()
        await self.reader.check_relations_unchanged()
        if self.stream:
            await self.stream.check_schema_names(self.session)
        return str(await self.session.fetch_value("SELECT pg_export_snapshot()"))

    async def abandon_round(self) -> None:
        """The round has sent no step, and has read no change."""
        if not self.session.is_idle:
            await self.session.execute("ROLLBACK")
            if self.stream and self.stream.is_started:
                self.stream.discard_snapshot()

    async def finish_round(self) -> None:
        if self._is_restricted:
            await self._large_objects.send_changes()
        await reach_task_failpoint("postgres.before_round_end")
        await self.sender.add_step(FinishRound("the indexes and constraints"))
        if self.status.is_restricted:
            await self._verify_constraints()
        await gather_pair(self.sender.verify_results(), self.session.execute("COMMIT"))
        self.last_round_seconds = asyncio.get_running_loop().time() - self._round_started_at

    async def _verify_constraints(self) -> None:
        """A restricted target checks foreign keys, which a table with newer rows can violate."""
        try:
            await self.sender.verify_results()
        except RefusedError as error:
            for name in sorted(await self.reader.find_outdated_tables(self.tables.values())):
                message = f"{name} was rewritten during a round, which can explain: {error}"
                raise TransferInterruptedError(message) from None
            raise

    async def read_catalogs(
        self, is_first_copy: bool, has_shapes: bool, has_types: bool = False
    ) -> Catalogs:
        """Read the catalogs before the rows, because later DDL changes what PostgreSQL prints.

        `is_first_copy` says that the round neither follows nor precedes another one.
        `has_types` says that the target's types have their OIDs already.
        """
        session = self.session
        tables = await self.schema.read_tables(session)
        if self.status.is_restricted:
            tables = {name: omit_view_rows(table) for name, table in tables.items()}
        if not self._is_restricted:
            tables |= LARGE_OBJECT_TABLES
        await self.sequences.read_initial_states()
        index_check = IndexCheck(session, self.reader, self._settings)
        self.table_versions = await read_table_versions(session)
        shapes = await read_table_shapes(session) if has_shapes else {}
        if not is_first_copy:
            await index_check.read_indexes()
        assignment = None
        if not (has_types or self.status.is_restricted):
            assignment = await build_type_oid_assignment(session)
        return Catalogs(tables, shapes, index_check, assignment)

    def accept_catalogs(self, catalogs: Catalogs) -> None:
        self.tables.clear()  # The stream's deferred changes share this dictionary.
        self.tables.update(catalogs.tables)
        self.shapes, self.index_check = catalogs.shapes, catalogs.index_check

    async def find_rewritten_tables(self, versions_hash: bytes) -> set[str]:
        if versions_hash == self.versions_hash:
            return set()
        previous, self.table_versions = self.table_versions, await read_table_versions(self.session)
        self.versions_hash = versions_hash
        for name in sorted(previous.keys() ^ self.table_versions.keys()):
            raise SchemaChangedError(f"table {name}")
        return {name for name, _ in previous.items() - self.table_versions.items()}

    async def measure_tables(self, names: Collection[str]) -> list[SqlTable]:
        """Return the tables with their current sizes, in the order of their creation."""
        sizes = await read_table_sizes(self.session, names) if names else {}
        for name, size in sizes.items():
            self.tables[name] = replace(self.tables[name], size=size)
        return [table for name, table in self.tables.items() if name in sizes]

    def add_routed_siblings(self, names: Collection[str]) -> set[str]:
        """The target mixes the rows of the partitions that share a `routing_parent`."""
        target_names = {self.tables[name].target_name for name in names}
        return {name for name, table in self.tables.items() if table.target_name in target_names}

    async def rebuild_indexes(self, names: Set[str], needs_patch: bool = False) -> None:
        for name in sorted(names):
            await self.sender.add_step(RebuildIndexes(name, self.tables[name], needs_patch))

    async def complete_tables(
        self, catalogs: Catalogs, filled: list[SqlTable], names: Collection[str] | None = None
    ) -> None:
        """Send what follows the rows of `names`, or of all tables. `filled` were copied whole."""
        if assignment := catalogs.type_assignment:
            await self.sender.add_step(Execute("the OIDs of row types", assignment))
            # Only a text form can depend on the OID of a type.
            tables = [t for t in self.tables.values() if names is None or t.name in names]
            names = self.add_routed_siblings([t.name for t in tables if not t.is_binary])
            await self.rows.verify_tables([t for t in tables if t.name in names])
        await send_statistics(self.session, self.sender, filled, self._is_restricted)

    async def plan_upgrade(self) -> UpgradePlan | None:
        if self.status.major_version == self.session.major_version:
            return None
        plan, sampler = await self.schema.plan_upgrade(self.status.major_version)
        check = TextCheck(sampler, self.reader, self.sender)
        check.table_names &= self.tables.keys()  # The plan can be newer than the snapshot.
        self.row_checks.add_check(check)
        return plan

    async def check_upgrade(self, plan: UpgradePlan | None) -> None:
        if plan:
            await self.sender.add_step(CheckUpgrade("the database", plan))
            await self.sender.verify_results()
