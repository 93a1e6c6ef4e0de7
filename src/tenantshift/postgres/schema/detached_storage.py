"""Separates an import's tables from their files while a patch alters its schema.

The patch then runs on empty tables, like a restore: it validates no row and builds no index entry,
and it can drop a table and create it again. Afterwards a table gets its files back if its old rows
are valid under its new columns. See journal/design/following-ddl.md.
"""

import secrets
from collections.abc import Container, Mapping

import msgspec
from msgspec import Struct

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

MissingValues = dict[str, dict[str, str]]
"""By table and column: a one-element array with the value of rows that predate the column."""

_QUOTED_NAME = """concat('"', replace(nspname::text, '"', '""'), '"."',
    replace(relname::text, '"', '""'), '"')"""
# The input function of any other type could run a tenant's code, or need another server's OIDs.
_HAS_PLAIN_TYPE = """atttypid IN (
    SELECT oid FROM pg_type WHERE typtype = 'e' OR oid < 10000 AND typname !~ '^_?(reg|aclitem)')"""
# A value that is not ASCII must travel in rows, which the checks of collations and of words read.
HAS_PORTABLE_MISSING_VALUE = rf"""CASE WHEN atthasmissing AND {_HAS_PLAIN_TYPE}
    THEN attmissingval::text !~ '[^\x01-\x7f]' ELSE false END"""
_MISSING_VALUES_QUERY = f"""
SELECT {_QUOTED_NAME}, json_object_agg(attname, attmissingval::text)
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE relpersistence <> 't' AND {HAS_PORTABLE_MISSING_VALUE} GROUP BY 1
"""
_SET_MISSING_VALUE = """
UPDATE pg_attribute SET atthasmissing = true, attmissingval = array_in({}, atttypid, atttypmod)
WHERE (attrelid, attnum) = ({}, {}) AND NOT atthasmissing AND {}
"""
_NAMES_QUERY = f"""
WITH RECURSIVE lineage(oid, ancestor) AS (
    SELECT oid, oid FROM pg_class
    WHERE CASE WHEN oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't' THEN
        pg_relation_size(oid) > 0 OR oid IN (SELECT indrelid FROM pg_index WHERE NOT indisready) END
    UNION SELECT oid, inhparent FROM lineage JOIN pg_inherits ON inhrelid = ancestor)
SELECT lineage.oid, {_QUOTED_NAME}
FROM lineage JOIN pg_class c ON c.oid = ancestor JOIN pg_namespace n ON n.oid = relnamespace
"""
# A function, type or operator class that the patch has created again has another OID.
_TABLES_QUERY = rf"""
SELECT json_build_object(
    'oid', c.oid::int8, 'name', {_QUOTED_NAME}, 'schema', quote_ident(nspname),
    'is_logged', relpersistence = 'p', 'toast_oid', reltoastrelid::int8,
    'columns', ARRAY(
        SELECT json_build_array(attname, concat(atttypid, attgenerated = 'v'),
            CASE WHEN atthasmissing THEN attmissingval::text END)
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
    'indexes', ARRAY(
        SELECT json_build_array(indexrelid::int8, indisready, regexp_replace(
            ROW(i.relam, i.reloptions, indnkeyatts, indisunique, indnullsnotdistinct,
                indisexclusion, indkey, indcollation, indclass, indoption, indexprs, indpred, ARRAY(
                    SELECT ROW(atttypid, attoptions) FROM pg_attribute
                    WHERE attrelid = indexrelid ORDER BY attnum))::text,
            ' :\w*location -?\d+', '', 'g'))
        FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = c.oid))::text
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'm') AND c.oid = ANY(%s::oid[])
"""
_OIDS_QUERY = "SELECT to_regclass(name)::oid FROM unnest(%s::text[]) name"
_BUILT_FILES_QUERY = """
SELECT ARRAY(SELECT relfilenode FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisready)
"""
_SUSPEND_STATEMENT = """
WITH suspended AS (
    UPDATE pg_index SET indislive = false, indisready = false, indisvalid = false FROM pg_class c
    WHERE c.oid = indexrelid AND relkind = 'i' AND relnamespace <> 'pg_toast'::regnamespace
        AND relfilenode NOT IN (SELECT unnest(%s::oid[]))
        AND CASE WHEN c.oid >= 16384 AND relpersistence <> 't'
            THEN pg_relation_size(indrelid) > 0 END
    RETURNING indrelid)
UPDATE pg_class SET relchecks = relchecks WHERE oid IN (TABLE suspended)
RETURNING oid::regclass::text
"""
_INDEX_FILE_COLUMNS = "relfilenode, relpages, reltuples"
_TABLE_FILE_COLUMNS = (
    f"{_INDEX_FILE_COLUMNS}, relallvisible, relfrozenxid, relminmxid, relispopulated"
)
_SWAP_FILES = """
UPDATE pg_class c SET ({columns}) = (
    SELECT {columns} FROM pg_class WHERE oid IN ({old}, {new}) AND oid <> c.oid)
WHERE oid IN ({old}, {new});
UPDATE pg_statistic SET starelid = {new} WHERE starelid = {old}
"""
# Each value that is stored out of line names its TOAST table, so that keeps its OID.
_MOVE_TOAST_TABLE = """
UPDATE pg_class SET reltoastrelid = CASE oid WHEN {new} THEN {toast} ELSE 0::oid END
WHERE oid IN ({old}, {new});
UPDATE pg_depend SET refobjid = {new}
WHERE (classid, objid, deptype) = ('pg_class'::regclass, {toast}, 'i');
UPDATE pg_class SET relowner = (SELECT relowner FROM pg_class WHERE oid = {new}),
    relname = concat('pg_toast_', {new}, CASE relkind WHEN 'i' THEN '_index' END)
WHERE oid = {toast} OR oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = {toast})
"""
_COPY_OPTIONS = """
UPDATE pg_class SET reloptions = (SELECT reloptions FROM pg_class WHERE oid = {}) WHERE oid = {}
"""


class _StoredColumn(Struct, frozen=True, array_like=True):
    name: str
    layout: str
    missing_value: str | None


class _StoredIndex(Struct, frozen=True, array_like=True):
    oid: int
    is_built: bool
    definition: str


class _StoredTable(Struct, frozen=True):
    oid: int
    name: str
    schema: str
    is_logged: bool
    toast_oid: int
    columns: list[_StoredColumn]
    indexes: list[_StoredIndex]

    def build_lock(self) -> str:
        """LOCK would reject a materialized view. Most other statements add a TOAST table."""
        return f"ALTER TABLE {self.name} SET SCHEMA {self.schema}"

    def accepts_rows_of(self, old: "_StoredTable") -> bool:
        layouts = [column.layout for column in self.columns[: len(old.columns)]]
        return self.is_logged == old.is_logged and layouts == [c.layout for c in old.columns]


def _format_oid(oid: int) -> str:
    return f"'{oid}'::oid"


async def read_missing_values(session: SqlSession) -> MissingValues:
    return dict(await session.fetch_rows(_MISSING_VALUES_QUERY))


async def resolve_relations(session: SqlSession, names: list[str]) -> list[int | None]:
    return [oid for (oid,) in await session.fetch_rows(_OIDS_QUERY, names)]


class DetachedStorage:
    """Nothing else may use the database. After an error it must be dropped.

    An empty table without columns holds each detached file, so dropping those frees the rest.
    """

    def __init__(self, session: SqlSession) -> None:
        self._session = session
        self._schema = f"tenantshift_{secrets.token_hex(8)}"
        self._tables: list[_StoredTable] = []
        self._matches: list[tuple[_StoredTable, _StoredTable]] = []  # before and after the patch
        self._built_files: list[int] = []
        self._holder_names: list[list[str]] = []  # for each table

    @property
    def detached_oids(self) -> set[int]:
        return {table.oid for table in self._tables}

    def _format_holder(self, oid: int) -> str:
        return f"'{self._schema}.file_{oid}'::regclass::oid"

    def _build_holder(self, table: _StoredTable, oid: int) -> str:
        self._holder_names[-1].append(f"{self._schema}.file_{oid}")
        kind = "TABLE" if table.is_logged else "UNLOGGED TABLE"
        return f"CREATE {kind} {self._holder_names[-1][-1]} () WITH (autovacuum_enabled = off)"

    async def _read_tables(self, oids: list[int]) -> list[_StoredTable]:
        rows = await self._session.fetch_rows(_TABLES_QUERY, oids)
        return [msgspec.json.decode(document, type=_StoredTable) for (document,) in rows]

    async def detach_tables(self, names: Container[bytes]) -> None:
        """Empty the tables with the quoted `names`, and their partitions and children.

        The database's functions must be inactive, because this builds the empty indexes.
        """
        session = self._session
        self._built_files = await session.fetch_value(_BUILT_FILES_QUERY)
        rows = await session.fetch_rows(_NAMES_QUERY)
        oids = [oid for oid, name in rows if name.encode(session.info.encoding) in names]
        self._tables = await self._read_tables(oids)
        await session.execute(f"CREATE SCHEMA {self._schema}")
        for table in self._tables:
            await session.execute(*self._build_detachment(table))

    def _build_detachment(self, table: _StoredTable) -> list[str]:
        self._holder_names.append([])
        statements = [table.build_lock()]
        files = {table.oid: _TABLE_FILE_COLUMNS}
        files |= {index.oid: _INDEX_FILE_COLUMNS for index in table.indexes}
        for oid, columns in files.items():
            oids = {"old": _format_oid(oid), "new": self._format_holder(oid)}
            statements += (
                self._build_holder(table, oid),
                _SWAP_FILES.format(columns=columns, **oids),
            )
            if oid == table.oid and table.toast_oid:
                toast = _format_oid(table.toast_oid)
                statements.append(_MOVE_TOAST_TABLE.format(toast=toast, **oids))
        return [
            *statements,
            "UPDATE pg_index SET indislive = true, indisready = true, indisvalid = true "
            f"WHERE indrelid = {_format_oid(table.oid)}",
            f"UPDATE pg_class SET relchecks = relchecks WHERE oid = {_format_oid(table.oid)}",
            f"REINDEX TABLE {table.name}",
        ]

    async def match_tables(self) -> None:
        """Call after the patch, while each type that it has created still has a new OID."""
        oids = await resolve_relations(self._session, [table.name for table in self._tables])
        tables = {table.name: table for table in await self._read_tables(list(filter(None, oids)))}
        self._matches = [
            (old, new)
            for old in self._tables
            if (new := tables.get(old.name)) and new.accepts_rows_of(old)
        ]

    async def attach_tables(self, missing_values: MissingValues) -> set[int]:
        """Return the OIDs of the tables that have their rows again."""
        session, attached_oids = self._session, set()
        tables = {t.oid: t for t in await self._read_tables([new.oid for _, new in self._matches])}
        for old, new in self._matches:
            if tables[new.oid].accepts_rows_of(old):  # Its values can contain their types' OIDs.
                values = missing_values.get(new.name, {})
                await session.execute(*self._build_attachment(old, new, values))
                attached_oids.add(new.oid)
        for names in filter(None, self._holder_names):
            await session.execute(f"DROP TABLE {', '.join(names)}")
        await session.execute(f"DROP SCHEMA {self._schema}")
        return attached_oids

    def _build_attachment(
        self, old: _StoredTable, new: _StoredTable, values: Mapping[str, str]
    ) -> list[str]:
        self._holder_names.append([])
        oids = {"old": self._format_holder(old.oid), "new": _format_oid(new.oid)}
        statements = [new.build_lock(), _SWAP_FILES.format(columns=_TABLE_FILE_COLUMNS, **oids)]
        old_toast, new_toast = _format_oid(old.toast_oid), _format_oid(new.toast_oid)
        if old.toast_oid and new.toast_oid:
            holder = self._format_holder(new.toast_oid)
            statements.append(self._build_holder(new, new.toast_oid))
            statements.append(
                _MOVE_TOAST_TABLE.format(toast=new_toast, old=oids["new"], new=holder)
            )
        if old.toast_oid:
            statements.append(_MOVE_TOAST_TABLE.format(toast=old_toast, **oids))
        if old.toast_oid and new.oid != old.oid:
            statements.append(_COPY_OPTIONS.format(new_toast, old_toast))
        built_oids = {index.definition: index.oid for index in old.indexes if index.is_built}
        for index in new.indexes:
            if oid := built_oids.pop(index.definition, None):
                files = {"old": self._format_holder(oid), "new": _format_oid(index.oid)}
                statements.append(_SWAP_FILES.format(columns=_INDEX_FILE_COLUMNS, **files))
        missing = [column.missing_value for column in old.columns]
        missing += [values.get(column.name) for column in new.columns[len(missing) :]]
        return statements + [
            _SET_MISSING_VALUE.format(quote_literal(value), oids["new"], number, _HAS_PLAIN_TYPE)
            for number, value in enumerate(missing, start=1)
            if value
        ]

    async def suspend_empty_indexes(self) -> list[str]:
        """Return the tables with rows that now have an index for `IndexBuilder` to build."""
        rows = await self._session.fetch_rows(_SUSPEND_STATEMENT, self._built_files)
        return [name for (name,) in rows]
