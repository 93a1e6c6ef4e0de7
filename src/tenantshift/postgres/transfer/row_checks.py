"""Applies checks of the source's rows to every row that a move copies, including the last ones."""

from collections.abc import Collection, Sequence
from typing import Protocol

from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.postgres.transfer.rows import build_locator_condition

SNAPSHOT_XMIN_QUERY = "SELECT pg_snapshot_xmin(pg_current_snapshot())::xid::text"


class RowCheck(Protocol):
    table_names: set[str]

    async def check_rows(self, name: str, condition: str) -> None:
        """Refuse the move because of a row `t` of the table that satisfies `condition`."""


class RowChecks:
    """Each round calls `check_changed_rows`, if it has any, and then `check_whole_tables`."""

    def __init__(self, session: SqlSession) -> None:
        """`session` has the rounds' snapshots."""
        self._session = session
        self._checks: dict[type, RowCheck] = {}
        self._unchecked_names: dict[type, set[str]] = {}
        self._previous_xmin = ""

    def add_check(self, check: RowCheck, changed_names: Collection[str] = ()) -> None:
        """Replace the check of the same type, if any.

        The next `check_whole_tables` applies it to `changed_names`, and to each table that the
        replaced check has not covered.
        """
        kind = type(check)
        checked_names = self._checks[kind].table_names if kind in self._checks else set()
        checked_names = checked_names - self._unchecked_names.get(kind, set()) - set(changed_names)
        self._checks[kind], self._unchecked_names[kind] = check, check.table_names - checked_names

    async def check_changed_rows(self, changes: ChangeSet, tables: Sequence[SqlTable]) -> None:
        for check_type, check in self._checks.items():
            names = check.table_names - self._unchecked_names[check_type]
            for table in (table for table in tables if table.name in names):
                kind = changes.locator_kinds[table.name]
                for rows in changes.iterate_new_rows(table.name):
                    condition = build_locator_condition(table, kind, rows.locators)
                    await check.check_rows(table.name, condition or self._build_age_condition())
                    if not condition:
                        break

    def _build_age_condition(self) -> str:
        """Select at least the rows that the previous snapshot did not show."""
        return f"pg_catalog.age(t.xmin) <= pg_catalog.age('{self._previous_xmin}'::pg_catalog.xid)"

    async def check_whole_tables(self, replaced_names: Collection[str] = ()) -> None:
        for kind, check in self._checks.items():
            for name in sorted(check.table_names):
                if name in self._unchecked_names[kind] or name in replaced_names:
                    await check.check_rows(name, ALL_ROWS)
            self._unchecked_names[kind] = set()
        if any(check.table_names for check in self._checks.values()):
            self._previous_xmin = await self._session.fetch_value(SNAPSHOT_XMIN_QUERY)
