"""The relations that store rows, and the SQL that reads, replaces and hashes those rows."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct

from tenantshift.postgres.session import Session

_STORED_RELATIONS = "c.relkind IN ('r', 'm') AND c.relpersistence <> 't' AND c.oid >= 16384"

_VERSIONS_QUERY = f"""
SELECT format('%I.%I', nspname, relname), concat_ws(' ', c.xmin, relfilenode)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE {_STORED_RELATIONS}
"""

# A function in an index or a generated column may rely on the path that the application has.
_OWNER_SEARCH_PATH = """
SELECT replace(coalesce((
    SELECT substr(setting, length('search_path=') + 1)
    FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE starts_with(setting, 'search_path=')
        AND setdatabase IN (0, d.oid) AND setrole IN (0, datdba)
    ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'),
    '"$user"', datdba::regrole::text)
FROM pg_database d WHERE datname = current_database()
"""

# Each row has a table, a statement that lets the copy write to it, and the statement's reverse.
_WRITE_ADJUSTMENTS = f"""
SELECT oid, format('ALTER TABLE ONLY %s DISABLE %s', oid::regclass, name),
    format('ALTER TABLE ONLY %s ENABLE %s %s', oid::regclass,
           CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, name)
    FROM (SELECT tgrelid, format('TRIGGER %I', tgname), tgenabled FROM pg_trigger
          UNION ALL SELECT ev_class, format('RULE %I', rulename), ev_enabled FROM pg_rewrite
         ) fired_on_replica(oid, name, mode) WHERE mode IN ('A', 'R')
-- A stored row can fail a check that is NOT VALID, reads another table or reads the clock.
UNION ALL SELECT oid, format(statement, 0, oid::regclass),
    format(statement, relchecks, oid::regclass)
    FROM pg_class, concat('UPDATE pg_class SET relchecks = %s WHERE oid = %L::regclass') statement
    WHERE relchecks > 0
-- A published table without a replica identity rejects DELETE.
UNION ALL SELECT oid, format(statement, oid::regclass, 'FULL'),
    format(statement, oid::regclass, CASE relreplident WHEN 'n' THEN 'NOTHING' ELSE 'DEFAULT' END)
    FROM pg_class, concat('ALTER TABLE ONLY %s REPLICA IDENTITY %s') statement
    WHERE relkind = 'r' AND relreplident IN ('d', 'n') AND oid NOT IN (SELECT oid FROM keys)
        AND EXISTS (SELECT FROM pg_publication WHERE pubdelete)
UNION ALL SELECT DISTINCT part.refobjid,
    format('SELECT set_config(%L, %L, false)', 'search_path', ({_OWNER_SEARCH_PATH})),
    'RESET search_path'
    FROM pg_depend part JOIN pg_depend call USING (classid, objid)
    WHERE part.refclassid = 'pg_class'::regclass AND call.refclassid = 'pg_proc'::regclass
        AND classid IN ('pg_class'::regclass, 'pg_attrdef'::regclass)
"""

_TABLES_QUERY = f"""
WITH RECURSIVE columns AS (
    SELECT attrelid AS oid, json_agg(json_build_array(
        quote_ident(attname), format_type(atttypid, atttypmod), attgenerated <> '')
        ORDER BY attnum) AS items
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE {_STORED_RELATIONS} AND attnum > 0 AND NOT attisdropped GROUP BY 1),
domains(type_id, base_id) AS (
    SELECT d.oid, b.oid FROM pg_type d JOIN pg_type b ON b.oid = d.typbasetype
    WHERE d.typtype = 'd' AND b.typtype <> 'd'
    UNION ALL SELECT oid, base_id FROM pg_type JOIN domains ON typbasetype = type_id),
keys AS (
    SELECT indrelid AS oid, json_agg(json_build_array(
        quote_ident(attname),
        format_type(coalesce((SELECT base_id FROM domains WHERE type_id = atttypid), atttypid), -1),
        (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
         FROM pg_opclass oc
         JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy)
                       = (opcfamily, opcintype, opcintype, 3)
         JOIN pg_operator o ON o.oid = amopopr WHERE oc.oid = indclass[position]),
        coalesce('COLLATE ' || nullif(indcollation[position], 0)::regcollation, ''))) AS items
    FROM pg_index JOIN pg_class c ON c.oid = indrelid
    CROSS JOIN generate_series(0, indnkeyatts - 1) position
    JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[position]
    WHERE {_STORED_RELATIONS} AND indimmediate AND CASE relreplident
        WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    GROUP BY 1),
adjustments AS (
    SELECT oid, json_agg(json_build_array(statement, reverse)) AS items
    FROM ({_WRITE_ADJUSTMENTS}) a(oid, statement, reverse) GROUP BY 1)
SELECT coalesce(json_agg(json_strip_nulls(json_build_object(
    'name', format('%I.%I', nspname, relname),
    'columns', columns.items,
    'key', keys.items,
    'write_adjustments', adjustments.items,
    'size_bytes', pg_relation_size(c.oid) + CASE WHEN pg_relation_size(c.oid) > 0
        THEN coalesce(pg_relation_size(reltoastrelid), 0) ELSE 0 END,
    'is_logged', relpersistence = 'p',
    'is_materialized_view', relkind = 'm',
    'is_extension_member', c.oid IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
    )) ORDER BY c.oid), '[]')::text
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN columns ON columns.oid = c.oid
LEFT JOIN keys ON keys.oid = c.oid
LEFT JOIN adjustments ON adjustments.oid = c.oid
WHERE {_STORED_RELATIONS}
"""

Literals = tuple[str, ...]
"""The SQL literals of one row or key."""


class Column(Struct, frozen=True, array_like=True):
    name: str
    type_name: str
    is_generated: bool = False


class KeyColumn(Struct, frozen=True, array_like=True):
    name: str
    type_name: str  # never a domain, because a domain over an enum has no operators
    equality_operator: str = "="
    collate_clause: str = ""


class WriteAdjustment(Struct, frozen=True, array_like=True):
    """Runs on the target around each write to a table."""

    statement: str
    reverse_statement: str


class Table(Struct, frozen=True):
    """A table, partition or materialized view. All names are quoted."""

    name: str
    columns: list[Column] = []
    key: list[KeyColumn] = []  # empty unless the change stream identifies updated rows
    write_adjustments: list[WriteAdjustment] = []
    size_bytes: int = 0  # with TOAST
    is_logged: bool = True
    is_materialized_view: bool = False
    is_extension_member: bool = False  # the extension's script may have inserted rows

    @property
    def stored_columns(self) -> list[Column]:
        return [column for column in self.columns if not column.is_generated]

    def build_key_condition(self, keys: Iterable[Literals]) -> str:
        comparisons = " AND ".join(
            f"t.{c.name}::{c.type_name} {c.equality_operator} k.{c.name} {c.collate_clause}"
            for c in self.key
        )
        return f"EXISTS (SELECT FROM ({_build_values(self.key, keys)}) k WHERE {comparisons})"

    def build_key_hash(self) -> str:
        return _build_row_hash(self.key)

    def build_delete(self, condition: str) -> str:
        return f"DELETE FROM ONLY {self.name} t WHERE {condition}"

    def build_copy_out(self, condition: str) -> str:
        columns = _join_names(self.stored_columns)
        return f"COPY (SELECT {columns} FROM ONLY {self.name} t WHERE {condition}) TO STDOUT"

    def build_copy_in(self) -> str:
        return f"COPY {self.name} FROM STDIN"

    def build_digest_query(self, condition: str) -> str:
        return _build_digest_query(self.columns, f"ONLY {self.name} t WHERE {condition}")

    def build_append(self, rows: Iterable[Literals]) -> tuple[str, str]:
        """Return a query for the digest of `rows`, and an INSERT that returns the same digest."""
        columns = self.stored_columns
        values = _build_values(columns, rows)
        digest_query = _build_digest_query(columns, "t")
        insert = (
            f"INSERT INTO {self.name} ({_join_names(columns)}) OVERRIDING SYSTEM VALUE {values}"
        )
        return (
            f"WITH t AS ({values}) {digest_query}",
            f"WITH t AS ({insert} RETURNING *) {digest_query}",
        )


def _join_names(columns: Iterable[Column | KeyColumn]) -> str:
    return ", ".join(column.name for column in columns)


def _build_values(columns: Sequence[Column | KeyColumn], rows: Iterable[Literals]) -> str:
    """The casts of the first row give the other rows' literals their types."""
    first_row, *other_rows = rows
    casts = tuple(f"{v}::{column.type_name}" for v, column in zip(first_row, columns, strict=True))
    values = "), (".join(map(", ".join, (casts, *other_rows)))
    return f"SELECT * FROM (VALUES ({values})) v({_join_names(columns)})"


def _build_row_hash(columns: Iterable[Column | KeyColumn]) -> str:
    return f'hashtextextended(ROW({_join_names(columns)})::text COLLATE "C", 0)'


def _build_digest_query(columns: list[Column], source: str) -> str:
    """The digest is independent of the order of the rows."""
    row_hash = _build_row_hash(columns)
    return f"SELECT count(*) || ' rows, hash ' || coalesce(sum({row_hash}), 0) FROM {source}"


async def read_tables(session: Session) -> dict[str, Table]:
    tables = msgspec.json.decode(await session.fetch_value(_TABLES_QUERY), type=list[Table])
    return {table.name: table for table in tables}


async def read_table_versions(session: Session) -> dict[str, str]:
    """A version changes when the table is truncated, rewritten, refreshed or renamed."""
    return dict(await session.fetch_rows(_VERSIONS_QUERY))
