"""Builds the one statement that applies a round's changes to all tables.

Only a superuser can keep a foreign key's triggers from firing. They fire at the end of a statement,
when all tables equal the snapshot, so each check passes and each action finds no row.
"""

from collections.abc import Mapping, Sequence
from enum import Enum, auto

from tenantshift.postgres.schema.tables import Column
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.transfer.restricted.pending_rows import PendingRows
from tenantshift.postgres.transfer.server_hashes import build_hashed_value
from tenantshift.postgres.transfer.writer import format_source


class WriteMethod(Enum):
    MERGE = auto()  # leaves equal rows alone, and updates those that must not be deleted
    DELETE = auto()  # only deletes the old rows
    INSERT = auto()  # only inserts the new rows


def _build_image(columns: Sequence[Column]) -> str:
    """Return bytes that are equal only for identical values of the row `t`."""
    return f"pg_catalog.record_send(ROW({', '.join(map(build_hashed_value, columns))}))"


def _build_digest(columns: Sequence[Column], source: str) -> str:
    row_hash = f"pg_catalog.hash_record_extended(ROW({_build_image(columns)}), 0::int8)"
    return f"(SELECT coalesce(pg_catalog.sum({row_hash}), 0) FROM {source} t)"


class _TableChange:
    """`pairs` has an old row, a new row, or both. `new_rows` has the values under their names."""

    def __init__(self, pending: PendingRows, index: int, method: WriteMethod) -> None:
        table, facts = pending.table, pending.facts
        self._pending, self._columns, self._method = pending, table.columns, method
        self._pairs, self._suffix = f"pairs_{index}", index
        self._fields = {column.name: f"c{i}" for i, column in enumerate(table.columns)}
        self._written = [name for name in self._fields if name not in facts.generated_names]
        self._assigned = [name for name in self._written if name not in facts.identity_names]
        self._identity = table.columns
        if table.key and facts.needs_updates and self._assigned and method is WriteMethod.MERGE:
            names = {*facts.identity_names, *(column.name for column in table.key)}
            self._identity = [column for column in table.columns if column.name in names]
        self._has_updates = len(self._identity) < len(table.columns)

    def _build_side(self, fields: str, source: str, condition: str) -> str:
        image = _build_image(self._columns) if self._has_updates else "NULL::bytea"
        return f"""(
            SELECT *, pg_catalog.row_number() OVER (PARTITION BY identity) AS rank FROM (
                SELECT {_build_image(self._identity)} AS identity, {image} AS image, {fields}
                FROM {source} t WHERE {condition}) side)"""

    def build_definitions(self) -> list[str]:
        pending, pairs, suffix = self._pending, self._pairs, self._suffix
        target, fields = format_source(pending.table), self._fields
        is_old = "false" if self._method is WriteMethod.INSERT else pending.deletion_condition
        old = self._build_side("t.tableoid AS relation, t.ctid AS position", target, is_old)
        values = ", ".join(
            ["true AS is_new", *(f"t.{n} AS {field}" for n, field in fields.items())]
        )
        new = self._build_side(
            values, pending.staging_name, str(self._method is not WriteMethod.DELETE)
        )
        is_paired = f"{is_old} AND t.tableoid = p.relation AND t.ctid = p.position"
        stored = ", ".join(f"t.{c.name}::{c.type_name} AS {c.name}" for c in self._columns) or "1"
        names = f"({', '.join(self._written)})" if self._written else ""
        definitions = [
            f"""{pairs} AS MATERIALIZED (
                SELECT {", ".join(["relation, position, is_new", *fields.values()])}
                FROM {old} o FULL JOIN {new} n USING (identity, rank)
                WHERE position IS NULL OR is_new IS NULL OR o.image <> n.image)""",
            f"""deleted_{suffix} AS (
                DELETE FROM {target} t USING {pairs} p WHERE p.is_new IS NULL AND {is_paired}
                RETURNING 1)""",
            f"""inserted_{suffix} AS (
                INSERT INTO {pending.table.target_name} AS t {names} OVERRIDING SYSTEM VALUE
                SELECT {", ".join(fields[name] for name in self._written)} FROM {pairs}
                WHERE position IS NULL RETURNING {stored})""",
        ]
        if self._has_updates:
            assignments = ", ".join(f"{name} = p.{fields[name]}" for name in self._assigned)
            definitions.append(f"""updated_{suffix} AS (
                UPDATE {target} t SET {assignments} FROM {pairs} p WHERE p.is_new AND {is_paired}
                RETURNING {stored})""")
        return definitions

    def build_expected_count(self) -> str:
        return f"SELECT pg_catalog.count(*)::text FROM {self._pairs}"

    def build_writes(self) -> str:
        """Return a query that runs the writes, in an order that frees each unique value first."""
        kinds = ["deleted", *["updated"] * self._has_updates, "inserted"]
        rows = " UNION ALL ".join(f"SELECT FROM {kind}_{self._suffix}" for kind in kinds)
        return f"SELECT pg_catalog.count(*)::text FROM ({rows}) written"

    def build_comparison(self) -> str:
        """Return a query for whether the stored rows, with their generated values, are the new."""
        values = ", ".join(f"{field} AS {name}" for name, field in self._fields.items())
        expected = _build_digest(
            self._columns, f"(SELECT {values} FROM {self._pairs} WHERE is_new)"
        )
        kinds = ["inserted", *["updated"] * self._has_updates]
        actual = " + ".join(_build_digest(self._columns, f"{k}_{self._suffix}") for k in kinds)
        return f"SELECT ({expected} = {actual})::text"


def _build_settings(values: Mapping[str, str | None]) -> str:
    calls = ", ".join(
        f"pg_catalog.set_config({quote_literal(name)}, {quote_literal(value)}, true)"
        for name, value in values.items()
    )
    return f"SELECT pg_catalog.num_nulls({calls})::text"


def build_round_query(
    changes: Sequence[PendingRows], method: WriteMethod, settings: Mapping[str, str]
) -> str:
    """Return a query for `parse_round_result`. Only its writes run under `settings`.

    The branches of a UNION ALL run in their order, and a data-modifying WITH when it is first read.
    """
    tables = [_TableChange(pending, index, method) for index, pending in enumerate(changes)]
    branches = [
        _build_settings({"search_path": None}),
        *(table.build_expected_count() for table in tables),
        _build_settings(settings),
        *(table.build_writes() for table in tables),
        _build_settings(dict.fromkeys(settings)),
        *(table.build_comparison() for table in tables),
    ]
    definitions = ", ".join(text for table in tables for text in table.build_definitions())
    return f"WITH {definitions} {' UNION ALL '.join(branches)}"


def parse_round_result(
    changes: Sequence[PendingRows], values: Sequence[bytes]
) -> tuple[int, list[str]]:
    """Return the number of written rows, and the names of the tables that have other rows."""
    step = len(changes) + 1
    expected, actual, are_equal = (
        values[start + 1 : start + step] for start in (0, step, 2 * step)
    )
    results = zip(changes, expected, actual, are_equal, strict=True)
    names = [p.table.target_name for p, a, b, is_equal in results if a != b or is_equal != b"true"]
    return sum(map(int, actual)), names
