"""Stores rows on a target whose agent is no superuser, through the sessions of the import's login.

The first round loads tables that have no index, trigger or foreign key yet, and its end adds those.
A later round is a `PendingRound`. Checks and generated columns are evaluated again.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.restricted.restore import LoginRestore
from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable
from tenantshift.postgres.sql import binary_copy
from tenantshift.postgres.sql.binary_copy import RowDigest, fetch_fields, format_copy_out
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer import messages, row_queries
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.restricted.maintenance import TableMaintenance
from tenantshift.postgres.transfer.restricted.pending_round import (
    WRITE_COUNT_QUERY,
    PendingRound,
    check_write_counts,
)
from tenantshift.postgres.transfer.restricted.pending_rows import insert_rows
from tenantshift.postgres.transfer.restricted.table_facts import (
    Suspension,
    read_load_suspensions,
    read_table_facts,
)
from tenantshift.postgres.transfer.row_comparison import RowComparer
from tenantshift.postgres.transfer.sender import check_result
from tenantshift.postgres.transfer.server_hashes import build_digest_query, hash_target_table
from tenantshift.postgres.transfer.writer import TargetWriter, can_use_workers, format_source

# Only a volatile function can write.
_HAS_WRITING_CODE_QUERY = """
SELECT EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanpltrusted AND provolatile = 'v' AND prorettype <> 'trigger'::regtype
        AND pronamespace <> pg_my_temp_schema())
"""
_STORED_WRITES_QUERY = """
SELECT sum(pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid)
    + pg_stat_get_tuples_deleted(oid))::text
FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't'
    AND (oid >= 16384 OR relname = 'pg_largeobject')
"""


class RestrictedWriter(TargetWriter):
    """`restore` has created the tables of a new import. It is None for one that has rows."""

    writes_directly = False

    def __init__(
        self,
        server: PostgresServer,
        database: str,
        sessions: Sequence[SqlSession],
        settings: OwnerSettings,
        restore: LoginRestore | None,
        pacer: ImportPacer,
    ) -> None:
        super().__init__(
            server, database, sessions[0], sessions[1], pacer, messages.ImportState.CLOSED
        )
        self.undo_statements = None if restore else []
        self._sessions = sessions
        self._owner_settings = settings
        self._restore = restore
        self._round = PendingRound(sessions[0], settings)
        self._round_lock = asyncio.Lock()
        self._maintenance = TableMaintenance(sessions, settings)
        self._load_suspensions: list[Suspension] = []
        self._has_writing_code = False
        self._generated_names: dict[str, list[str]] = {}
        self.unanalyzed_names = self._maintenance.unanalyzed_names

    async def prepare_tables(self, tables: Iterable[SqlTable]) -> None:
        """No table needs an adjustment."""

    async def read_undo_statements(self) -> None:
        """No round leaves anything to undo."""

    async def list_index_builds(self, table: SqlTable) -> list[str]:
        return []

    async def prepare_loads(self) -> None:
        """Call once for a new import."""
        assert self._restore is not None
        session = self._sessions[0]
        await self._restore.lend_settings(self._owner_settings)
        self._has_writing_code = await session.fetch_value(_HAS_WRITING_CODE_QUERY)
        self._load_suspensions = await read_load_suspensions(session)
        await self._restore.execute_batches([s.statement for s in self._load_suspensions])

    async def run_step(
        self, step: messages.TableStep, session: SqlSession, comparer: RowComparer
    ) -> str | None:
        """A `LoadRows` must have whole rows. `session` is one that no other step is using."""
        if step.table.is_materialized_view:  # The source sends none of its rows.
            self._maintenance.add_view(step.table)
            return str(RowDigest()) if isinstance(step, messages.HashTable) else None
        if self._restore:
            return await self._run_first_step(step, session)
        if isinstance(step, messages.ScanRows):
            async with self._round_lock:
                await self._round.discard_changes(step.table)
            async with self._use_planning_path(session):
                await comparer.scan_rows(session, step)
            return None
        async with self._round_lock:
            return await self._run_later_step(step, comparer)

    async def _run_first_step(self, step: messages.TableStep, session: SqlSession) -> str | None:
        table = step.table
        match step:
            case messages.LoadRows():
                await self._load_table(session, table, step.data)
            case messages.VerifyTable():
                has_workers = can_use_workers(session, self._pacer)
                digest = await hash_target_table(session, table, format_source(table), has_workers)
                check_result(step.subject, digest, step.expected_digest)
            case messages.FinishTable(expected_digest=str(expected_digest)):
                query = row_queries.build_select(table, format_source(table), ALL_ROWS)
                row_digest = await binary_copy.hash_copy(session, format_copy_out(query))
                check_result(step.subject, str(row_digest), expected_digest)
        return None

    async def _load_table(self, session: SqlSession, table: SqlTable, data: bytes) -> None:
        name = table.target_name
        if table.has_generated_column and name not in self._generated_names:
            self._generated_names[name] = (await read_table_facts(session, name)).generated_names
        omitted = self._generated_names.get(name, [])
        if not (self._has_writing_code or omitted):
            await insert_rows(session, table, name, data)
            return
        settings = self._owner_settings.statement_values if table.is_binary else {}
        tree = f"SELECT relid FROM pg_partition_tree({quote_literal(name)})"
        counting = format_copy_out(
            f"{WRITE_COUNT_QUERY} AND oid <> {quote_literal(name)}::regclass "
            f"AND oid NOT IN ({tree}) AND oid >= 16384"
        )
        setup = build_setting_statement(settings | {"search_path": "pg_catalog"}, is_local=True)
        ((before,),) = await fetch_fields(session, "BEGIN", setup, counting)
        await insert_rows(session, table, name, data, omitted)
        ((after,),) = await fetch_fields(session, counting, "COMMIT")
        check_write_counts(before or b"0", after or b"0")

    async def _run_later_step(self, step: messages.TableStep, comparer: RowComparer) -> str | None:
        session, table, pending_round = self._sessions[0], step.table, self._round
        match step:
            case messages.ClearTable():
                await pending_round.discard_changes(table)
                (await pending_round.provide_rows(table)).is_cleared = True
            case messages.DeleteRows():
                condition = row_queries.build_key_condition(table, step.keys)
                return f"{await pending_round.delete_rows(table, condition)} deleted rows"
            case messages.LoadRows():
                return await self._stage_rows(step)
            case messages.HashRows():
                return await self._hash_rows(
                    table, row_queries.build_key_condition(table, step.keys)
                )
            case messages.FinishTable(expected_digest=str(expected_digest)):
                check_result(step.subject, await self._hash_rows(table, ALL_ROWS), expected_digest)
            case messages.HashTable():
                return await self._hash_table(table)
            case messages.VerifyTable():
                check_result(step.subject, await self._hash_table(table), step.expected_digest)
            case messages.CompareRows():
                await pending_round.provide_rows(table)  # Its statements need qualified names.
                async with self._use_planning_path(session):
                    return await comparer.compare_rows(session, step, pending_round.delete_rows)
            case messages.RebuildIndexes(needs_patch=False):
                self._maintenance.reindexed_names.add(table.name)
        return None

    async def _stage_rows(self, step: messages.LoadRows) -> str | None:
        pending = await self._round.provide_rows(step.table)
        if not step.is_hashed:
            await pending.add_rows(step.data)
            return None
        session, staging = self._sessions[0], pending.staging_name
        await session.execute(f"CREATE TABLE IF NOT EXISTS {staging}_chunk (LIKE {staging})")
        await insert_rows(session, step.table, f"{staging}_chunk", step.data)
        digest = await self._read_digest(step.table, f"{staging}_chunk", ALL_ROWS)
        pending.has_new_rows = True
        await session.execute(
            f"INSERT INTO {staging} TABLE {staging}_chunk; TRUNCATE {staging}_chunk"
        )
        return str(digest)

    async def _read_digest(self, table: SqlTable, source: str, condition: str) -> RowDigest:
        statements = self._round.build_read(row_queries.build_select(table, source, condition))
        return await binary_copy.hash_chunks(
            binary_copy.read_chunks(self._sessions[0], *statements)
        )

    async def _hash_rows(self, table: SqlTable, condition: str) -> str:
        return str(await self._read_digest(table, self._round.get_source(table), condition))

    async def _hash_table(self, table: SqlTable) -> str:
        query = build_digest_query(table, self._round.get_source(table))
        ((digest,),) = await fetch_fields(self._sessions[0], *self._round.build_read(query))
        return digest.decode()

    @contextlib.asynccontextmanager
    async def _use_planning_path(self, session: SqlSession) -> AsyncIterator[None]:
        path = {"search_path": self._round.planning_path}
        await session.execute(build_setting_statement(path, is_local=False))
        yield
        await session.execute("RESET search_path")

    async def finish_round(self, build_sessions: Sequence[SqlSession]) -> None:
        restore, self._restore = self._restore, None
        if restore is None:
            self._maintenance.reindexed_names.update(await self._round.apply_changes())
            await self._maintenance.run_tasks()
            return
        before = await self._count_stored_writes()
        await restore.execute_batches([s.reverse_statement for s in self._load_suspensions])
        await restore.complete_schema(self._owner_settings)
        await self._maintenance.run_tasks()
        check_write_counts(before, await self._count_stored_writes())
        await restore.reset_functions()
        self.undo_statements = []

    async def _count_stored_writes(self) -> bytes:
        if not self._has_writing_code:
            return b"0"
        await gather_all(s.execute("SELECT pg_stat_force_next_flush()") for s in self._sessions)
        return str(await self._sessions[0].fetch_value(_STORED_WRITES_QUERY)).encode()
