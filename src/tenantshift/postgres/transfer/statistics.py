"""Copies the planner's statistics. The target analyzes only tables whose statistics are missing."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import cast

from tenantshift.postgres.schema.tables import BASE_TYPES, SqlTable
from tenantshift.postgres.sql.binary_copy import format_copy_out, read_chunks
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlError, SqlSession, embed_bytes
from tenantshift.postgres.transfer.messages import (
    AnalyzeTables,
    Execute,
    LoadStatistics,
    Step,
    VacuumTables,
)
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.visibility_maps import find_visible_tables

MIN_ANALYZED_BYTES = 1 << 20
"""A smaller table is cheap to scan under any plan, so it can wait for autovacuum."""

_SLOTS = range(1, 6)


def _join_slots(template: str) -> str:
    return ", ".join(template.replace("#", str(slot)) for slot in _SLOTS)


# An index's column has the type of its expression only if its operator class and its access method
# store that type. A type's own analysis function can store any type. Values
# of another type, such as a hash index's int4, crash the planner.
_IS_COPYABLE = f"""
ARRAY[{_join_slots("CASE WHEN stavalues# IS NULL THEN 1 ELSE stakind# END")}] <@ '{{1,2,4,6,7}}'
AND NOT EXISTS (
    SELECT FROM pg_index JOIN pg_opclass oc ON oc.oid = indclass[staattnum - 1]
    JOIN pg_am am ON am.oid = opcmethod
    WHERE indexrelid = starelid AND (opckeytype <> 0 OR amname <> 'btree'))
AND EXISTS (
    SELECT FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
    WHERE (a.attrelid, a.attnum) = (starelid, staattnum) AND (
        typanalyze::oid = 0
        OR typanalyze = 'ts_typanalyze'::regproc AND typoutput = 'tsvectorout'::regproc
        OR typanalyze = 'array_typanalyze'::regproc AND typoutput = 'array_out'::regproc
        OR typanalyze IN ('range_typanalyze'::regproc, 'multirange_typanalyze'::regproc)))
"""
_VALUE_TYPE = """CASE stakind#
    WHEN 4 THEN coalesce(nullif(base.typelem, 0), 'text'::regtype) WHEN 6 THEN 'float8'::regtype
    WHEN 7 THEN coalesce((SELECT rngtypid FROM pg_range WHERE rngmultitypid = base.oid), base.oid)
    ELSE atttypid END"""
# A cast to regclass would print the newest name, which the target may not have yet.
_RELATIONS = """
WITH copied AS (
    SELECT id FROM unnest('{{{}}}'::oid[]) own,
        LATERAL (SELECT own UNION SELECT pg_partition_ancestors(own)) tree(id)
    UNION SELECT oid FROM pg_class WHERE relkind = 'f'),
relations AS MATERIALIZED (
    SELECT c.oid, c.relkind, c.relpages, c.reltuples, c.relispopulated, t.oid AS table_oid,
        format('%I.%I', nspname, c.relname) AS name,
        format('%I.%I', nspname, t.relname) AS table_name
    FROM copied JOIN pg_class t ON t.oid = id JOIN pg_namespace n ON n.oid = t.relnamespace,
        LATERAL (SELECT id UNION ALL SELECT indexrelid FROM pg_index
                 WHERE indrelid = id AND indexprs IS NOT NULL) parts(oid),
        LATERAL (SELECT * FROM pg_class WHERE oid = parts.oid OFFSET 0) c
    WHERE id >= 16384)
"""

_COLUMNS_QUERY = f"""
SELECT table_name, json_build_object(
    'relation', c.name, 'name', CASE WHEN c.oid = table_oid THEN attname END,
    'number', staattnum, 'stainherit', stainherit, 'stanullfrac', stanullfrac,
    'stawidth', stawidth, 'stadistinct', stadistinct,
    {_join_slots("'stakind#', stakind#, 'staop#', staop#::regoperator")},
    {_join_slots("'stacoll#', stacoll#::regcollation, 'stanumbers#', stanumbers#::text")},
    {_join_slots("'stavalues#', stavalues#::text")})::text
FROM relations c, LATERAL (
    SELECT s.*, attname FROM pg_statistic s
    JOIN pg_attribute ON (attrelid, attnum) = (starelid, staattnum)
    WHERE starelid = c.oid AND {_IS_COPYABLE} OFFSET 0) columns
"""
_LOAD_STATEMENT = f"""
WITH RECURSIVE {BASE_TYPES},
copied AS (
    SELECT * FROM json_to_recordset($document) s(
        relation regclass, name name, number int2, stainherit bool, stanullfrac float4,
        stawidth int, stadistinct float4, {_join_slots("stakind# int2, staop# regoperator")},
        {_join_slots("stacoll# regcollation, stanumbers# float4[], stavalues# text")})
    JOIN pg_attribute ON attrelid = relation AND coalesce(attname = name, attnum = number)),
deleted AS (
    DELETE FROM pg_statistic s USING copied
    WHERE (starelid, staattnum, s.stainherit) = (attrelid, attnum, copied.stainherit) RETURNING 1)
INSERT INTO pg_statistic
SELECT attrelid, attnum, stainherit, stanullfrac, stawidth, stadistinct, {_join_slots("stakind#")},
    {_join_slots("staop#")}, {_join_slots("stacoll#")}, {_join_slots("stanumbers#")},
    {_join_slots(f"array_in(textout(stavalues#), {_VALUE_TYPE}, -1)")}
FROM copied LEFT JOIN domains ON type_id = atttypid
JOIN pg_type base ON base.oid = coalesce(base_id, atttypid)
WHERE (SELECT count(*) FROM deleted) >= 0
"""
_PREFER_LZ4 = """
SELECT set_config(name, 'lz4', true) FROM pg_settings
WHERE name = 'default_toast_compression' AND 'lz4' = ANY(enumvals)
"""

# The planner multiplies reltuples / relpages by the current size, which differs on the target.
_ROW_ESTIMATES_QUERY = """
SELECT json_object_agg(name, CASE WHEN relpages > 0 THEN reltuples / relpages
    * coalesce(pg_relation_size(c.oid), 0) / current_setting('block_size')::int
    ELSE reltuples END)::text
FROM relations c WHERE relkind IN ('r', 'm', 'p', 'f') AND reltuples >= 0
    AND (relpages <> 0 OR pg_relation_size(c.oid) = 0)
"""
_SET_ROW_ESTIMATES = """
UPDATE pg_class c SET reltuples = value::float4, relpages = CASE relkind WHEN 'p' THEN -1
    ELSE pg_relation_size(c.oid) / current_setting('block_size')::int END
FROM json_each_text({document}) WHERE c.oid = key::regclass
"""

# The types of extended statistics have no input functions.
_ANALYZED_TABLES_QUERY = f"""
SELECT DISTINCT name FROM relations c JOIN (
    SELECT stxrelid FROM pg_statistic_ext e JOIN pg_statistic_ext_data ON stxoid = e.oid
    UNION SELECT table_oid FROM relations r WHERE EXISTS (
        SELECT FROM pg_statistic WHERE starelid = r.oid AND NOT ({_IS_COPYABLE}) OFFSET 0)
    UNION SELECT id FROM unnest('$large'::oid[]) large,
        LATERAL (SELECT large UNION SELECT pg_partition_ancestors(large)) tree(id)
        WHERE NOT EXISTS (SELECT FROM pg_statistic WHERE starelid = id)
) selected(id) ON c.oid = id WHERE relkind <> 'f' AND relispopulated
"""


_RESTRICTED_TABLES_QUERY = """
SELECT name FROM relations WHERE relkind IN ('r', 'm', 'p') AND relispopulated
    AND (reltuples > 0 OR oid = ANY('$large'::oid[]))
"""


async def send_statistics(
    session: SqlSession, sender: StepSender, tables: Sequence[SqlTable], is_restricted: bool
) -> None:
    """Run on the source, after the rows of `tables` were sent. This covers their parents too.

    With `is_restricted`, an agent cannot use `pg_statistic`, so the target analyzes the tables.
    """
    if not tables:
        return
    subject, relations = "the statistics", _RELATIONS.format(_join_oids(tables))
    if not is_restricted:
        await _send_values(session, sender, relations)
    large_oids = _join_oids(t for t in tables if t.size.size_bytes >= MIN_ANALYZED_BYTES)
    query = _RESTRICTED_TABLES_QUERY if is_restricted else _ANALYZED_TABLES_QUERY
    query = relations + query.replace("$large", f"{{{large_oids}}}")
    analyzed_names = {name for (name,) in await session.fetch_rows(query)}
    analyzed_names.update(table.routing_parent for table in tables if table.routing_parent)
    if analyzed_names:
        await sender.add_step(AnalyzeTables(subject, sorted(analyzed_names)))
    if oids := await find_visible_tables(session, [table.oid for table in tables]):
        visible = sorted((t for t in tables if t.oid in oids), key=lambda t: -t.size.page_count)
        await sender.add_step(VacuumTables(subject, [table.name for table in visible]))


async def _send_values(session: SqlSession, sender: StepSender, relations: str) -> None:
    subject = "the statistics"
    async for chunk in read_chunks(session, format_copy_out(relations + _COLUMNS_QUERY)):
        names, documents = zip(*chunk.parse_rows(), strict=True)
        table_names = sorted({name.decode(session.info.encoding) for name in names})
        step = LoadStatistics(subject, table_names, b"[%s]" % b",".join(documents))
        await sender.add_step(step, len(step.document))
    if estimates := await session.fetch_value(relations + _ROW_ESTIMATES_QUERY):
        statement = _SET_ROW_ESTIMATES.format(document=quote_literal(estimates))
        await sender.add_step(Execute(subject, statement))


def _join_oids(tables: Iterable[SqlTable]) -> str:
    return ",".join(str(table.oid) for table in tables)


def merge_statistics(steps: Iterable[Step]) -> Iterator[Step]:
    """Replace adjacent `LoadStatistics` with one, whose statement is planned only once."""
    for step_type, adjacent in itertools.groupby(steps, type):
        if step_type is not LoadStatistics:
            yield from adjacent
            continue
        parts = cast(list[LoadStatistics], list(adjacent))
        names = sorted({name for part in parts for name in part.table_names})
        document = b"[%s]" % b",".join(part.document[1:-1] for part in parts)
        yield LoadStatistics(parts[0].subject, names, document)


async def load_statistics(session: SqlSession, step: LoadStatistics) -> bool:
    """Run on the target, with domain checks disabled. Return False if it rejects a value."""
    document = quote_literal(embed_bytes(step.document))
    try:
        await session.execute(_PREFER_LZ4, _LOAD_STATEMENT.replace("$document", document, 1))
    except SqlError:
        return False
    return True
