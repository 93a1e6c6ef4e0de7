"""Sends the short steps of a round to the target's server together, to shorten the write pause."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import NamedTuple

from tenantshift.postgres.sql.binary_copy import RowChunk, format_copy_out, run_next_copy
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer import messages
from tenantshift.postgres.transfer.row_queries import build_key_condition
from tenantshift.postgres.transfer.server_hashes import build_digest_query, is_large_table
from tenantshift.postgres.transfer.writer import (
    TargetWriter,
    build_deletion,
    build_row_copy,
    format_source,
)

MAX_STEP_COUNT = 32
"""They share a transaction, which keeps the locks of their tables and indexes."""


class _Entry(NamedTuple):
    step: messages.Step
    statement: str
    data: bytes = b""


class StepPipeline:
    """The steps take one round trip together, and one more for each `LoadRows`.

    `explain_errors` takes the subject of a step.
    """

    def __init__(
        self,
        session: SqlSession,
        writer: TargetWriter,
        explain_errors: Callable[[str], AbstractContextManager[None]],
    ) -> None:
        self._session = session
        self._writer = writer
        self._explain_errors = explain_errors
        self._entries: list[_Entry] = []

    @property
    def is_full(self) -> bool:
        return len(self._entries) >= MAX_STEP_COUNT

    def add_step(self, step: messages.Step) -> bool:
        """Return False if `step` is not a single statement. The caller then runs it."""
        match step:
            case messages.TableStep() if not self._writer.writes_directly:
                return False
            case messages.Evaluate():
                entry = _Entry(step, format_copy_out(step.query))
            case messages.DeleteRows(table=table, keys=keys):
                entry = _Entry(step, build_deletion(table, build_key_condition(table, keys)))
            case messages.HashRows(table=table, keys=keys):
                entry = _Entry(step, build_row_copy(table, build_key_condition(table, keys)))
            case messages.HashTable(table=table) if not is_large_table(table):
                query = build_digest_query(table, format_source(table))
                entry = _Entry(step, format_copy_out(query))
            case messages.LoadRows(is_hashed=False, is_partial=False) if (
                statement := self._writer.build_direct_load(step.table)
            ):
                entry = _Entry(step, statement, step.data)
            case _:
                return False
        self._entries.append(entry)
        return True

    async def run_steps(self) -> list[str]:
        """Run the added steps in order, and return what they add to the reply."""
        entries, self._entries, results = self._entries, [], list[str]()
        if not entries:
            return results
        with self._explain_errors("the tables"):
            if tables := [e.step.table for e in entries if isinstance(e.step, messages.TableStep)]:
                await self._writer.prepare_tables(tables)
            await self._session.send_statements(*(entry.statement for entry in entries))
        for step, _, data in entries:
            with self._explain_errors(step.subject):
                digest, first_row = await run_next_copy(self._session, data)
            if isinstance(step, messages.HashRows):
                results.append(str(digest))
            elif not isinstance(step, messages.LoadRows):
                ((value,),) = RowChunk(first_row, digest).parse_rows()
                results.append(value.decode())
        with self._explain_errors("the tables"):
            await run_next_copy(self._session, b"")
        return results
