"""Refuses an index whose entries the target would compute differently.

A function that is declared IMMUTABLE can still depend on a session's settings or on other tables,
and it can have been replaced. Nothing records that. So the source looks each copied row up in its
own index, under the settings with which the target builds it. An index that cannot be checked is
refused too. See journal/design/index-verification.md.
"""

from collections import defaultdict

import msgspec
from msgspec import Struct

from tenantshift.postgres.schema.differences import format_acceptance_fix, is_accepted
from tenantshift.postgres.schema.rare_objects import fetch_rare_rows
from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.schema.substitute_owner import is_permission_error
from tenantshift.postgres.schema.tables import COMPILED_LANGUAGES
from tenantshift.postgres.schema.text_functions import STABLE_TEXT_TYPES, read_text_functions
from tenantshift.postgres.schema.unsupported import read_accepted_differences
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer import index_queries
from tenantshift.postgres.transfer.index_queries import LOOKUP, MISMATCH, IndexKey, IndexScope
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.protocol.errors import FailureCause, RefusedError

MIN_TIMEOUT_SECONDS = 30
MIN_BYTES_PER_SECOND = 100 << 10
"""A slower check takes quadratic time, because each lookup returns a large part of the table."""
MAX_REDUNDANT_CHECK_BYTES = 512 << 10
"""Of the table of a proven index that is no B-tree. Its lookups can take quadratic time."""

_VALUE_TYPE = r"(?:var|result|case|coalesce|minmax)type (\d+)"
_USED_FUNCTIONS = r"""
    FROM regexp_matches({0}::text, 'funcid (\d+)', 'g') captures
    JOIN pg_proc p ON p.oid = captures[1]::oid"""
_OWN_FUNCTIONS = f"""SELECT p.oid::int8 {_USED_FUNCTIONS} WHERE p.oid >= 16384
    AND (prolang NOT IN {COMPILED_LANGUAGES} OR NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')))"""
# PostgreSQL declares output functions, XML constructors and `quote_ident` IMMUTABLE, although
# settings such as `bytea_output` change their results.
_HAS_UNSTABLE_TEXT = f"""(EXISTS (SELECT {_USED_FUNCTIONS} WHERE p.oid < 16384
        AND (prorettype = 'cstring'::regtype OR proname = 'quote_ident'))
    OR strpos({{0}}::text, 'XMLEXPR') > 0 OR strpos({{0}}::text, 'COERCEVIAIO') > 0 AND EXISTS (
        SELECT FROM regexp_matches({{0}}::text, '{_VALUE_TYPE}', 'g')
            captures JOIN pg_type t ON t.oid = captures[1]::oid
        WHERE typcategory <> 'S' AND typname NOT IN {STABLE_TEXT_TYPES}))"""
_IS_SUSPECT = f"coalesce(EXISTS ({_OWN_FUNCTIONS}) OR {_HAS_UNSTABLE_TEXT}, false)"
# One match excludes most indexes. The OIDs are those of `quote_ident` and `cstring`.
_POSSIBLE_SUSPECT = "funcid (1282 |[0-9]{5})|COERCEVIAIO|XMLEXPR|funcresulttype 2275 "
_OPERATOR = "format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)"
_OPERATORS = """
    FROM pg_amop JOIN pg_operator o ON o.oid = amopopr
    WHERE (amopfamily, amoplefttype, amoppurpose) = (opcfamily, opcintype, 's')
        AND (amoprighttype = opcintype OR amoprighttype = 'tsquery'::regtype)"""
_KEYS = f"""
SELECT json_agg(json_build_array(
    format('(%s) %s', pg_get_indexdef(indexrelid, position::int, false),
        'COLLATE ' || nullif(collation_id, 0)::regcollation::text),
    indkey[position - 1] = 0,
    pg_index_column_has_property(indexrelid, position::int, 'search_nulls'),
    ARRAY(SELECT {_OPERATOR} FROM (
        SELECT o.*, CASE amname WHEN 'btree' THEN array_position('{{3, 4, 2}}', amopstrategy)
            WHEN 'hash' THEN 1 ELSE array_position('{{=, ~=, @>, &&, @@, %}}', oprname) END AS rank
        {_OPERATORS} AND (oprname <> '@@' OR opcintype = 'tsvector'::regtype)
    ) operators WHERE rank IS NOT NULL ORDER BY rank),
    coalesce((
        SELECT concat('USING ', {_OPERATOR}, ' NULLS ',
            CASE indoption[position - 1] & 2 WHEN 0 THEN 'LAST' ELSE 'FIRST' END)
        {_OPERATORS} AND amname = 'btree'
            AND amopstrategy = CASE indoption[position - 1] & 1 WHEN 0 THEN 1 ELSE 5 END), ''))
    ORDER BY position)
FROM unnest(indclass::oid[], indcollation::oid[]) WITH ORDINALITY
    keys(opclass, collation_id, position)
JOIN pg_opclass oc ON oc.oid = opclass JOIN pg_am am ON am.oid = opcmethod
"""
_INDEXES_QUERY = f"""
SELECT json_build_object(
    'name', indexrelid::regclass::text, 'oid', indexrelid::int8,
    'table', format('%I.%I', nspname, relname), 'alias', quote_ident(relname),
    'predicate', coalesce(pg_get_expr(indpred, indrelid), 'true'),
    'size_bytes', pg_table_size(indrelid), 'keys', ({_KEYS}),
    'function_oids', ARRAY({_OWN_FUNCTIONS.format("concat(indexprs, indpred)")}),
    'has_unstable_text', {_HAS_UNSTABLE_TEXT.format("concat(indexprs, indpred)")},
    'has_suspect_key', has_suspect_key, 'has_suspect_predicate', has_suspect_predicate)::text
FROM (SELECT *, {_IS_SUSPECT.format("indexprs")} AS has_suspect_key,
        {_IS_SUSPECT.format("indpred")} AS has_suspect_predicate
      FROM pg_index WHERE concat(indexprs, indpred) ~ '{_POSSIBLE_SUSPECT}' OFFSET 0) indexes
JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND relispopulated AND c.oid >= 16384
    AND (has_suspect_key OR has_suspect_predicate)
"""
# Only the ASCII words, because the file's encoding need not be the database's.
_STOP_WORDS_QUERY = r"""
SELECT ARRAY(
    SELECT DISTINCT word FROM pg_config, pg_ts_dict d,
        concat(setting, '/tsearch_data/',
            substring(dictinitoption FROM '(?i)\mstopwords = ''?(\w+)'), '.stop') path,
        regexp_split_to_table(encode(
            pg_read_binary_file(path, 0, (pg_stat_file(path, true)).size), 'escape'), '\s') word
    WHERE name = 'SHAREDIR' AND word ~ '^[a-z]+$' AND d.oid = ANY(ARRAY(
        SELECT mapdict FROM pg_ts_config_map JOIN pg_ts_config c ON c.oid = mapcfg
        WHERE cfgname = split_part(
            coalesce(%s::text, current_setting('default_text_search_config')), '.', -1))))
"""
# Only a superuser can read that file. These are frequent words of several languages.
_COMMON_STOP_WORDS_QUERY = """
SELECT ARRAY(
    SELECT word FROM string_to_table('the a an and or of to in on is it for with that this at by '
        'der die das und ist le la les et de un el los y que en il di che o e', ' ') word
    WHERE EXISTS (SELECT FROM pg_ts_config c WHERE length(to_tsvector(c.oid, word)) = 0
        AND cfgname = split_part(
            coalesce(%s::text, current_setting('default_text_search_config')), '.', -1)
        AND cfgnamespace = 'pg_catalog'::regnamespace))
"""
_FILES_QUERY = "SELECT oid::int8, relfilenode::int8 FROM pg_class WHERE oid = ANY(%s::oid[])"
_SCAN_COUNTS_QUERY = "SELECT id::int8, pg_stat_get_xact_numscans(id) FROM unnest(%s::oid[]) id"
_PLANNER_SETTINGS = {
    **dict.fromkeys(("enable_indexscan", "enable_bitmapscan", "enable_tidscan"), "on"),
    **dict.fromkeys(("enable_seqscan", "enable_indexonlyscan", "enable_hashagg"), "off"),
    **dict.fromkeys(("enable_sort", "enable_incremental_sort"), "off"),
    "standard_conforming_strings": "on",  # The queries' literals are in the standard form.
}
# A bitmap that exceeds `work_mem` would find every row of a page.
_EXECUTION_SETTINGS = {
    "gin_fuzzy_search_limit": "0",
    "pg_trgm.similarity_threshold": "1",
    "work_mem": "64MB",
}


class _Index(Struct, frozen=True):
    name: str
    oid: int
    table: str
    alias: str
    predicate: str
    size_bytes: int  # of its table
    keys: list[IndexKey]
    function_oids: set[int]  # without the compiled functions of extensions
    has_unstable_text: bool
    has_suspect_key: bool
    has_suspect_predicate: bool

    def refuse(self, problem: str, fix: str) -> RefusedError:
        acceptance = format_acceptance_fix(
            f"index:{self.name}", "its entries may be computed again"
        )
        message = f"index {self.name} {problem}: {fix}, or {acceptance}"
        return RefusedError(message, cause=FailureCause.TENANT)


class IndexCheck:
    """A `RowCheck` for the indexes whose expressions can depend on more than their row."""

    def __init__(self, session: SqlSession, reader: SourceReader, settings: OwnerSettings) -> None:
        self._session = session
        self._reader = reader
        self._owner_settings = settings
        self._indexes = defaultdict[str, list[_Index]](list)  # by table
        self._checked_oids: set[int] = set()
        self._proven_oids: set[int] = set()
        """Every session computes the same entries for these, until a function is replaced."""
        self._file_nodes: dict[int, int] = {}  # by index, as of the latest snapshot
        self._stop_words: list[str] = []
        self.table_names: set[str] = set()

    def list_changed_tables(self, earlier: "IndexCheck") -> set[str]:
        """Return the tables with an index that `earlier` did not have, or had in another file."""
        return self._list_tables_with_other_files(earlier._file_nodes)

    async def find_reindexed_tables(self) -> set[str]:
        """Return the tables with an index that was built again since the previous snapshot.

        Its functions may now return other values for rows that have not changed.
        """
        earlier_nodes = self._file_nodes
        await self._read_file_nodes()
        return self._list_tables_with_other_files(earlier_nodes)

    async def _read_file_nodes(self) -> None:
        if oids := [index.oid for indexes in self._indexes.values() for index in indexes]:
            self._file_nodes = dict(await self._session.fetch_rows(_FILES_QUERY, oids))

    def _list_tables_with_other_files(self, nodes: dict[int, int]) -> set[str]:
        return {
            name
            for name, indexes in self._indexes.items()
            if any(nodes.get(index.oid) != self._file_nodes.get(index.oid) for index in indexes)
        }

    def list_tables(self) -> set[str]:
        """Return the tables with an index that a change to a function can affect."""
        return set(self._indexes)

    def list_unproven_tables(self) -> set[str]:
        """Return the tables whose index entries can depend on settings or on other tables."""
        return {
            name
            for name, indexes in self._indexes.items()
            if any(index.oid not in self._proven_oids for index in indexes)
        }

    async def read_indexes(self) -> None:
        """Run in the first snapshot."""
        session = self._session
        await session.execute("SAVEPOINT catalogs")  # Printing an expression can lock its table.
        rows = await fetch_rare_rows(session, _INDEXES_QUERY)
        await session.execute("ROLLBACK TO catalogs", "RELEASE catalogs")
        if not rows:
            return
        accepted = await read_accepted_differences(session)
        text_functions = await read_text_functions(session)
        for index in (msgspec.json.decode(document, type=_Index) for (document,) in rows):
            self._indexes[index.table].append(index)
            if not index.has_unstable_text and index.function_oids <= text_functions:
                self._proven_oids.add(index.oid)
            if not is_accepted(f"index:{index.name}", accepted):
                self._checked_oids.add(index.oid)
                self.table_names.add(index.table)
        await self._read_file_nodes()
        configuration = self._owner_settings.statement_values.get("default_text_search_config")
        query = _STOP_WORDS_QUERY if session.is_superuser else _COMMON_STOP_WORDS_QUERY
        self._stop_words = await session.fetch_value(query, configuration)

    async def check_rows(self, name: str, condition: str) -> None:
        source = self._reader.get_source(name)
        for index in (i for i in self._indexes[name] if i.oid in self._checked_oids):
            is_proven = index.oid in self._proven_oids
            if is_proven:  # Only a replaced function can show, and only in the existing rows.
                self._checked_oids.remove(index.oid)
                if not index.keys[0].ordering and index.size_bytes > MAX_REDUNDANT_CHECK_BYTES:
                    continue
            scope = IndexScope(source, index.alias, index.predicate, condition)
            try:
                is_checked = await self._check_index(index, scope)
            except SqlError as error:
                # Under row security, no role may both read all rows and call the function.
                if is_proven and is_permission_error(error):
                    continue
                problem = f"cannot be compared with its functions ({error})"
                raise index.refuse(problem, "remove that cause") from None
            if not is_checked and not is_proven:
                raise index.refuse(
                    "offers no lookup that shows its entries", "drop it for the move"
                )

    async def _check_index(self, index: _Index, scope: IndexScope) -> bool:
        """Return False if the planner has used no index that shows the entries."""
        if index.has_suspect_predicate:
            query = index_queries.build_predicate_query(scope, index.keys)
            twins = [i.oid for i in self._indexes[index.table] if i.predicate == index.predicate]
            if await self._run_lookups(index, query, twins) is None:
                return False
        positions = [i for i, key in enumerate(index.keys) if key.is_expression]
        if not index.has_suspect_key:
            return True
        if index.keys[0].ordering:
            return await self._check_keys(index, scope, index.keys, positions[-1] + 1)
        for key in (index.keys[position] for position in positions):
            for operator in key.operators:
                if await self._check_keys(index, scope, [key._replace(operators=[operator])], 1):
                    break
            else:
                return False
            if index_queries.TEXT_SEARCH_OPERATOR in key.operators and self._stop_words:
                query = index_queries.build_stop_word_query(scope, key, self._stop_words)
                await self._run_query(index, query)
        return True

    async def _check_keys(
        self, index: _Index, scope: IndexScope, keys: list[IndexKey], count: int
    ) -> bool:
        """Another index on the same expression can answer, because the same sessions wrote it."""
        key = keys[count - 1]
        twins = [
            other.oid
            for other in self._indexes[index.table]
            if any(item.expression == key.expression for item in other.keys)
            and bool(other.keys[0].ordering) >= bool(key.ordering)
        ]
        remaining_patterns, checked_patterns = {"0" * count}, set()
        while remaining_patterns:
            checked_patterns.add(pattern := remaining_patterns.pop())
            query = index_queries.build_key_query(scope, keys, count, pattern)
            if (values := await self._run_lookups(index, query, twins)) is None:
                return False
            if key.can_search_nulls:
                remaining_patterns = values - checked_patterns - {LOOKUP}
        return True

    async def _run_lookups(self, index: _Index, query: str, oids: list[int]) -> set[str] | None:
        """Return None if the query's lookups have scanned none of the indexes `oids`."""
        counts = await self._session.fetch_rows(_SCAN_COUNTS_QUERY, oids)
        values = await self._run_query(index, query)
        if LOOKUP in values and counts == await self._session.fetch_rows(_SCAN_COUNTS_QUERY, oids):
            return None
        return values

    async def _run_query(self, index: _Index, query: str) -> set[str]:
        """The functions' own settings take effect once it is planned, and its timeout has begun."""
        statement_values, function_values = self._owner_settings
        timeout = f"{MIN_TIMEOUT_SECONDS + index.size_bytes // MIN_BYTES_PER_SECOND}s"
        settings = statement_values | _PLANNER_SETTINGS | {"statement_timeout": timeout}
        if self._session.is_superuser:  # Without the counters, the index counts as unchecked.
            settings["track_counts"] = "on"
        late_settings = _EXECUTION_SETTINGS | statement_values | function_values
        late_settings["gin_fuzzy_search_limit"] = "0"
        assignments = build_setting_statement(late_settings, is_local=True)
        query = f"""SELECT DISTINCT value::text FROM ({query} OFFSET 0) results(value)
            WHERE (SELECT true FROM ({assignments}) settings)"""
        chunks = self._reader.read_query(index.table, query, ["text"], settings)
        values = {value.decode() async for chunk in chunks for (value,) in chunk.parse_rows()}
        if MISMATCH in values:
            raise index.refuse(
                "has entries that its functions do not return under the database's settings",
                "give them SET clauses if they need any, and REINDEX it",
            )
        return values
