"""Loads small tables and reads them back in groups, with one message and transaction for each.

Their cost is mostly that of each statement in the agent, and of each session's relation cache.
"""

import functools
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple

from tenantshift.postgres.schema.environment import CollationCheck
from tenantshift.postgres.sql.binary_copy import run_next_copy
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.messages import FinishTable, LoadRows, Step
from tenantshift.postgres.transfer.parallel_steps import Work
from tenantshift.postgres.transfer.row_queries import build_table_copy
from tenantshift.postgres.transfer.sender import check_result
from tenantshift.postgres.transfer.step_pipeline import MAX_STEP_COUNT
from tenantshift.postgres.transfer.writer import TargetWriter


class _SmallTable(NamedTuple):
    load: LoadRows
    finish: FinishTable
    statements: tuple[str, str]  # that store and read its rows


class SmallTableLoader:
    """`explain_errors` takes the subject of a step."""

    def __init__(
        self,
        writer: TargetWriter,
        collations: CollationCheck,
        explain_errors: Callable[[str], AbstractContextManager[None]],
    ) -> None:
        self._writer = writer
        self._collations = collations
        self._explain_errors = explain_errors
        self._loaded_names: set[str] = set()

    def group_steps(self, steps: Sequence[Step], is_paced: bool) -> tuple[list[Work], list[Step]]:
        """Return the work for the tables that have a single `LoadRows`, and the other steps.

        Call this with all parallel steps, in order, after `TargetWriter.prepare_tables`.
        """
        tables, other_steps = list[_SmallTable](), list[Step]()
        first_load = None  # the previous step, if it has the first rows of its table
        for step in steps:
            if first_load and not is_paced and (table := self._pair_steps(first_load, step)):
                tables.append(table)
                other_steps.pop()
            else:
                other_steps.append(step)
            first_load = None
            if isinstance(step, LoadRows) and step.table.target_name not in self._loaded_names:
                self._loaded_names.add(step.table.target_name)
                first_load = step
        starts = range(0, len(tables), MAX_STEP_COUNT)
        groups = (tables[start : start + MAX_STEP_COUNT] for start in starts)
        return [functools.partial(self._load_tables, group) for group in groups], other_steps

    def _pair_steps(self, load: LoadRows, step: Step) -> _SmallTable | None:
        writer, table = self._writer, load.table
        if not (isinstance(step, FinishTable) and step.expected_digest and step.table == table):
            return None
        if not (writer.writes_directly and writer.is_first_round) or table.routing_parent:
            return None
        storing, reading = writer.build_direct_load(table), build_table_copy(table)
        if storing and reading and not writer.is_reindexed(table):
            return _SmallTable(load, step, (storing, reading))
        return None

    async def _load_tables(self, tables: list[_SmallTable], session: SqlSession) -> None:
        for table in tables:
            self._collations.check_rows(table.load.table, table.load.data)
        digests = []
        with self._explain_errors("the tables"):
            await session.send_statements(*(text for t in tables for text in t.statements))
        for load, _, _ in tables:
            with self._explain_errors(load.subject):
                await run_next_copy(session, load.data)
                digests.append((await run_next_copy(session, b""))[0])
        with self._explain_errors("the tables"):
            await run_next_copy(session, b"")
        for (_, finish, _), digest in zip(tables, digests, strict=True):
            check_result(finish.subject, str(digest), str(finish.expected_digest))
