"""Refuses an index whose entries the target would compute differently.

A function that is declared IMMUTABLE can still depend on a session's settings or on other tables,
and it can have been replaced. Nothing records that. So the source looks each key up in its own
index, under the settings with which the target builds it.
"""

import string
from collections.abc import Mapping

import structlog

from tenantshift.postgres.schema.differences import format_acceptance_fix, is_accepted
from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.schema.tables import ALL_ROWS, COMPILED_LANGUAGES
from tenantshift.postgres.schema.unsupported import read_accepted_differences
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.protocol.errors import FailureCause, RefusedError

MIN_TIMEOUT_SECONDS = 30
MIN_BYTES_PER_SECOND = 100 << 10
"""A slower check has a plan that ignores the index, and would take quadratic time."""
MIN_PROBE_SECONDS = 2
PROBE_SECONDS_PER_PAGE = 0.0008
"""Probing each row takes quadratic time if many have one key. A scan that is behind skips rows."""
MAX_ROWS_PER_INITIAL = 1000

_KEY = """format('(%s) %s', pg_get_indexdef(indexrelid, position::int, false),
    'COLLATE ' || nullif(collation_id, 0)::regcollation::text)"""
_KEY_CLASSES = """unnest(indclass::oid[], indcollation::oid[]) WITH ORDINALITY
        keys(opclass, collation_id, position)
    JOIN pg_opclass oc ON oc.oid = opclass JOIN pg_am am ON am.oid = opcmethod"""
_ELAPSED_TIME = "clock_timestamp() - (SELECT clock_timestamp())"  # since its first evaluation
_TEXT_SEARCH_OPERATOR = "OPERATOR(pg_catalog.@@)"
_ALL_LEXEMES = r"""pg_catalog.regexp_replace(
    pg_catalog.strip(g.tenantshift_key)::text, '(''(?:[^'']|'''')*'') ', '\1 & ', 'g')::tsquery"""

# Each key column has its expression with the index's collation, its equality operator, and a sort
# order that agrees with that operator. Other access methods have an operator that matches the key.
_INDEXES_QUERY = f"""
SELECT indexrelid::regclass::text, format('%I.%I', nspname, relname),
    coalesce(pg_get_expr(indpred, indrelid), 'true'), pg_relation_size(indrelid), ARRAY(
    SELECT ARRAY[
        {_KEY},
        format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname),
        coalesce((
            SELECT format('USING OPERATOR(%s.%s)', s.oprnamespace::regnamespace, s.oprname)
            FROM pg_amop equality
            JOIN pg_amop ordering USING (amopmethod, amopfamily, amoplefttype, amoprighttype)
            JOIN pg_am m ON m.oid = amopmethod JOIN pg_operator s ON s.oid = ordering.amopopr
            WHERE equality.amopopr = o.oid AND m.amname = 'btree' AND ordering.amopstrategy = 1
            ORDER BY s.oid LIMIT 1), '')]
    FROM {_KEY_CLASSES}
    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
        AND amopstrategy = CASE amname WHEN 'btree' THEN 3 WHEN 'hash' THEN 1 END
    JOIN pg_operator o ON o.oid = amopopr ORDER BY position), ARRAY(
    SELECT DISTINCT ON (position)
        ARRAY[{_KEY}, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)]
    FROM {_KEY_CLASSES}
    JOIN pg_amop ON (amopfamily, amoplefttype, amoppurpose) = (opcfamily, opcintype, 's')
    JOIN pg_operator o ON o.oid = amopopr,
        array_position('{{=, ~=, @>, &&, @@}}', oprname) preference
    WHERE amname NOT IN ('btree', 'hash') AND preference IS NOT NULL AND CASE oprname
        WHEN '@@' THEN opcintype = 'tsvector'::regtype ELSE amoprighttype = opcintype END
    ORDER BY position, preference)
FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND relispopulated AND indexrelid IN (
    SELECT objid FROM pg_depend
    LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
    JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) OR p.oid = oprcode
    WHERE classid = 'pg_class'::regclass AND objid >= 16384 AND prolang NOT IN {COMPILED_LANGUAGES})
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
_LOOKUP_SETTINGS = {
    "enable_seqscan": "off",
    "enable_indexscan": "on",
    "enable_bitmapscan": "on",
    "gin_fuzzy_search_limit": "0",
}

logger = structlog.get_logger()


def _build_key_query(scan: str, lookup: str, keys: list[list[str]]) -> str:
    """Select each key for which the index has another number of rows. A lookup finds no NULL.

    GROUP BY takes its equality from ORDER BY. The type's own can differ from the index's.
    """
    values = ", ".join(f"{key} AS tenantshift_{index}" for index, (key, *_) in enumerate(keys))
    names = ", ".join(f"tenantshift_{index}" for index in range(len(keys)))
    orders = ", ".join(f"tenantshift_{index} {order}" for index, (*_, order) in enumerate(keys))
    conditions = " AND ".join(
        f"{key} {equals} g.tenantshift_{index}" for index, (key, equals, _) in enumerate(keys)
    )
    return f"""
        SELECT FROM (
            SELECT {names}, pg_catalog.count(*) AS tenantshift_count
            FROM (SELECT {values} {scan} OFFSET 0) keys
            WHERE pg_catalog.num_nulls({names}) = 0 GROUP BY {names} ORDER BY {orders}) g
        WHERE tenantshift_count <> (SELECT pg_catalog.count(*) {lookup} AND {conditions})"""


def _build_probe_query(scan: str, lookup: str, key: str, operator: str) -> str:
    """Select each row that matches its own key, and that the index does not find by that key."""
    probe = _ALL_LEXEMES if operator == _TEXT_SEARCH_OPERATOR else "g.tenantshift_key"
    return f"""
        SELECT FROM (
            SELECT t.ctid AS tenantshift_ctid, {key} AS tenantshift_key {scan}
                AND {_ELAPSED_TIME} < interval '{MIN_PROBE_SECONDS} s'
                    + (t.ctid::text::point)[0] * interval '{PROBE_SECONDS_PER_PAGE} s' OFFSET 0) g
        WHERE CASE WHEN g.tenantshift_key {operator} {probe} THEN NOT EXISTS (
            SELECT {lookup} AND {key} {operator} {probe}
                AND CASE WHEN t.ctid = g.tenantshift_ctid THEN true END OFFSET 0) END"""


def _build_initials_query(lookup: str, key: str, stop_words: list[str]) -> str:
    """Select a row that the index finds by an initial or a stop word that its lexemes lack.

    No SQL lists an index's entries, but this reveals additional ones.
    """
    condition = f"{key} {_TEXT_SEARCH_OPERATOR} g.tenantshift_prefix"
    prefixes = ",".join([*(f"{letter}:*" for letter in string.ascii_lowercase), *stop_words])
    return f"""
        SELECT FROM pg_catalog.unnest('{{{prefixes}}}'::tsquery[]) g(tenantshift_prefix)
        WHERE CASE WHEN {_ELAPSED_TIME} < interval '{MIN_PROBE_SECONDS} s' THEN EXISTS (
            SELECT FROM (
                SELECT {condition} {lookup} AND {condition} LIMIT {MAX_ROWS_PER_INITIAL}
            ) found(is_match) WHERE NOT is_match) END"""


def _build_mismatch_query(
    source: str,
    predicate: str,
    keys: list[list[str]],
    probed_keys: list[list[str]],
    stop_words: list[str],
    late_settings: Mapping[str, str],
) -> str:
    """The range of `ctid` and the CASE keep `scan` from using the index.

    The query sets `late_settings` when it has been planned, and its timeout has started.
    """
    scan = f"FROM {source} t WHERE t.ctid >= '(0,0)'::tid AND CASE WHEN {predicate} THEN true END"
    lookup = f"FROM {source} t WHERE {predicate}"
    queries = [_build_key_query(scan, lookup, keys)] if keys else []
    queries += [_build_probe_query(scan, lookup, key, call) for key, call in probed_keys]
    text_keys = [key for key, call in probed_keys if call == _TEXT_SEARCH_OPERATOR]
    queries += [_build_initials_query(lookup, key, stop_words) for key in text_keys]
    if predicate != ALL_ROWS:
        count = "SELECT pg_catalog.count(*)"
        queries.append(f"SELECT WHERE ({count} {scan}) <> ({count} {lookup})")
    assignments = build_setting_statement(late_settings, is_local=True)
    return f"""
        SELECT FROM ({" UNION ALL ".join(queries)} OFFSET 0) mismatches
        WHERE (SELECT true FROM ({assignments}) settings)
        LIMIT 1"""


async def refuse_irreproducible_indexes(
    session: SqlSession, reader: SourceReader, owner_settings: OwnerSettings
) -> None:
    """Run in the first snapshot."""
    await session.execute("SAVEPOINT catalogs")  # Printing an expression can lock its table.
    indexes = await session.fetch_rows(_INDEXES_QUERY)
    await session.execute("ROLLBACK TO catalogs", "RELEASE catalogs")
    accepted = await read_accepted_differences(session) if indexes else set()
    # The query's literals are in the standard form.
    settings = owner_settings.statement_values | {"standard_conforming_strings": "on"}
    settings |= _LOOKUP_SETTINGS
    late_settings = owner_settings.function_values | {"search_path": settings["search_path"]}
    late_settings.pop("gin_fuzzy_search_limit", None)
    configuration = settings.get("default_text_search_config")
    stop_words = await session.fetch_value(_STOP_WORDS_QUERY, configuration) if indexes else []
    for index, table, predicate, size_bytes, keys, probed_keys in indexes:
        difference = f"index:{index}"
        if (not keys and not probed_keys and predicate == ALL_ROWS) or is_accepted(
            difference, accepted
        ):
            continue
        source = reader.get_source(table)
        query = _build_mismatch_query(
            source, predicate, keys, probed_keys, stop_words, late_settings
        )
        timeout = f"{MIN_TIMEOUT_SECONDS + size_bytes // MIN_BYTES_PER_SECOND}s"
        try:
            has_mismatch = await reader.has_row(
                table, query, settings | {"statement_timeout": timeout}
            )
        except SqlError as error:  # The target's build reports a function that fails.
            logger.warning("index_not_checked", index=index, error=str(error))
            continue
        if has_mismatch:
            fix = format_acceptance_fix(difference, "its entries may be computed again")
            raise RefusedError(
                f"index {index} has entries that its functions do not return under the database's "
                f"settings: give them SET clauses if they need any, and REINDEX it, or {fix}",
                cause=FailureCause.TENANT,
            )
