"""The changes that a round has for one table, until its end applies those of all tables."""

import hashlib
from collections import defaultdict
from collections.abc import Sequence

from tenantshift.postgres.schema.tables import Column, SqlTable
from tenantshift.postgres.sql import binary_copy
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.restricted.table_facts import TableFacts
from tenantshift.postgres.transfer.writer import format_source


def format_stored_values(columns: Sequence[Column]) -> str:
    """Return the columns of the row `t`, with the types that they have in a staging table."""
    return ", ".join(f"t.{c.name}::{c.type_name} AS {c.name}" for c in columns)


async def insert_rows(
    session: SqlSession, table: SqlTable, destination: str, data: bytes, omitted: Sequence[str] = ()
) -> None:
    """Store the rows in `data` in `destination`, without the columns in `omitted`."""
    if table.is_binary and not omitted:
        columns = row_queries.format_column_list(table)
        statement = binary_copy.format_copy_in(f"{destination} {columns}")
        await binary_copy.write_rows(session, statement, data)
        return
    definitions = ", ".join(
        f"c{i} {column.transfer_type}" for i, column in enumerate(table.columns)
    )
    received = f"pg_temp.tenantshift_{hashlib.sha256(definitions.encode()).hexdigest()[:32]}"
    await session.execute(f"CREATE TABLE IF NOT EXISTS {received} ({definitions})")
    await binary_copy.write_rows(session, binary_copy.format_copy_in(received), data)
    values = {
        column.name: row_queries.build_input_expression(column, f"c{index}")
        for index, column in enumerate(table.columns)
        if column.name not in omitted
    }
    names = f"({', '.join(values)})" if values else ""
    await session.execute(
        f"INSERT INTO {destination} {names} OVERRIDING SYSTEM VALUE "
        f"SELECT {', '.join(values.values())} FROM {received}",
        f"TRUNCATE {received}",
    )


class PendingRows:
    """The new rows are in a temporary table, and the deleted ones are known by their positions.

    Only the session of the temporary table can use it. Nothing else writes to the table meanwhile.
    """

    def __init__(self, session: SqlSession, table: SqlTable, facts: TableFacts, index: int) -> None:
        self._session = session
        self.table = table
        self.facts = facts
        self.staging_name = f"pg_temp.tenantshift_new_{index}"
        self.is_cleared = self.has_new_rows = False
        self._deleted_positions = defaultdict[int, list[bytes]](list)  # by relation

    def build_creation(self) -> str:
        columns = ", ".join(f"{column.name} {column.type_name}" for column in self.table.columns)
        return f"CREATE TABLE {self.staging_name} ({columns})"

    @property
    def has_changes(self) -> bool:
        return self.is_cleared or self.has_new_rows or bool(self._deleted_positions)

    @property
    def deletion_condition(self) -> str:
        """Selects the deleted rows `t` of the table."""
        conditions = (
            f"t.tableoid = {oid}::oid AND {row_queries.build_position_condition(positions)}"
            for oid, positions in self._deleted_positions.items()
        )
        return "true" if self.is_cleared else f"({' OR '.join(conditions) or 'false'})"

    @property
    def source(self) -> str:
        """A FROM item with the rows that the table will have."""
        if not self.has_changes:
            return format_source(self.table)
        values = format_stored_values(self.table.columns)
        return (
            f"(SELECT {values} FROM {format_source(self.table)} t "
            f"WHERE NOT {self.deletion_condition} "
            f"UNION ALL SELECT {values} FROM {self.staging_name} t)"
        )

    def build_position_query(self, condition: str) -> str:
        """Return a query whose rows `add_deletions` takes."""
        return (
            "SELECT t.tableoid, pg_catalog.string_agg(pg_catalog.concat(t.ctid), ' ') "
            f"FROM {format_source(self.table)} t WHERE {condition} GROUP BY 1"
        )

    def add_deletions(self, rows: list[list[bytes]]) -> int:
        """Return the number of positions."""
        positions = {int.from_bytes(oid): text.split() for oid, text in rows}
        for oid, items in positions.items():
            self._deleted_positions[oid] += items
        return sum(map(len, positions.values()))

    async def add_rows(self, data: bytes) -> None:
        self.has_new_rows = True
        await insert_rows(self._session, self.table, self.staging_name, data)

    def build_reset(self) -> list[str]:
        """Forget the changes. The caller must run the returned statements."""
        statements = [f"TRUNCATE {self.staging_name}"] if self.has_new_rows else []
        self.is_cleared = self.has_new_rows = False
        self._deleted_positions.clear()
        return statements
