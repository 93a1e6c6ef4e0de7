"""Finds changed rows without a change stream, from PostgreSQL's own row versions."""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.tables import KeyColumn, Table
from tenantshift.postgres.session import Session
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.postgres.transfer.scans import release_locks_afterwards, scan_relations

MAX_CHANGED_KEY_COUNT = 50_000

_NONEMPTY_TABLES_QUERY = (
    "SELECT name FROM unnest(%s::text[]) name WHERE pg_relation_size(name::regclass) > 0"
)


def _build_literal_expression(column: KeyColumn) -> str:
    """The value is in hexadecimal, because Python's codecs lack characters of some encodings."""
    return (
        "format('convert_from(%L, getdatabaseencoding())::%s', "
        f"convert_to(concat(t.{column.name}), getdatabaseencoding()), "
        f"{quote_literal(column.type_name)})"
    )


class RowVersionScanner:
    """Covers every table of a dump, and the unlogged tables of a stream.

    It reads only row headers, which is about nine times as fast as hashing the contents.
    """

    def __init__(self, session: Session, tables: list[Table]) -> None:
        self._session = session
        self._tables = {table.name: table for table in tables}
        self._stamps: dict[str, str] = {}
        self._oldest_running_xid = ""

    async def record_snapshot(self) -> None:
        """Make the session's snapshot the one that `collect_changes` compares with."""
        if not self._tables:
            return
        rows = await self._session.fetch_rows(_NONEMPTY_TABLES_QUERY, list(self._tables))
        query = "SELECT sum(hashtidextended(ctid, xmin::text::int8)) FROM ONLY "
        self._stamps = await scan_relations(self._session, {name: query + name for (name,) in rows})
        self._oldest_running_xid = await self._session.fetch_value(
            "SELECT pg_snapshot_xmin(pg_current_snapshot())::xid::text"
        )

    async def collect_changes(self, changes: ChangeSet) -> None:
        """Add a superset of the rows that were inserted or updated since the previous snapshot."""
        previous_stamps, oldest_xid = self._stamps, self._oldest_running_xid
        await self.record_snapshot()
        for name, table in self._tables.items():
            if self._stamps.get(name) != previous_stamps.get(name):
                await self._collect_keys(changes, table, oldest_xid)

    async def _collect_keys(self, changes: ChangeSet, table: Table, oldest_xid: str) -> None:
        if table.key and table.name not in changes.invalid_tables:
            literals = ", ".join(map(_build_literal_expression, table.key))
            async with release_locks_afterwards(self._session):
                keys = await self._session.fetch_rows(
                    f"SELECT {literals} FROM ONLY {table.name} t "
                    f"WHERE age(xmin) <= age(xid '{oldest_xid}') LIMIT {MAX_CHANGED_KEY_COUNT}"
                )
            if len(keys) < MAX_CHANGED_KEY_COUNT:
                changes.tables_with_unknown_deletions.add(table.name)
                for key in keys:
                    changes.add_row(table.name, key)
                return
        changes.invalid_tables.add(table.name)
