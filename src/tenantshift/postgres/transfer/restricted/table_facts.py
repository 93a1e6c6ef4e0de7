"""What a write to a table of an import must know, and must suspend, without a superuser."""

from typing import NamedTuple

from tenantshift.postgres.schema.code_graph import Node
from tenantshift.postgres.sql.session import SqlSession

_QUOTED_NAME = """concat('"', replace(attname::text, '"', '""'), '"')"""
# A value may have been stored out of line before its column got STORAGE PLAIN.
_STORAGE_SUSPENSIONS = """
SELECT format('ALTER TABLE ONLY %%s ALTER %%I SET STORAGE', attrelid::regclass, attname) statement,
    'MAIN' AS suspended, 'PLAIN' AS original
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_class c ON c.oid = attrelid
WHERE attrelid >= 16384 AND relkind = 'r' AND attstorage = 'p' AND typstorage <> 'p'
"""
_LOAD_SUSPENSIONS_QUERY = f"""
SELECT concat(statement, ' ', suspended), concat(statement, ' ', original)
FROM ({_STORAGE_SUSPENSIONS.replace("%%", "%")}) changes
-- A check's function can read a table that is loaded later. The path selects an implicit operator.
UNION ALL SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
    format('ALTER TABLE %s ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        conrelid::regclass, conname, pg_get_constraintdef(c.oid),
        obj_description(c.oid, 'pg_constraint'))
FROM pg_constraint c JOIN pg_class t ON t.oid = conrelid
WHERE contype = 'c' AND coninhcount = 0 AND (relkind = 'p' OR NOT relhassubclass) AND (
    SELECT bool_or(refclassid = 'pg_proc'::regclass) > bool_or(refclassid = 'pg_operator'::regclass)
    FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid))
"""
_SHARED_SUSPENSIONS_QUERY = """
-- A publication can forbid a write: with a row filter, a column list or no replica identity.
SELECT format(statement, pubname, ''), format(statement, pubname, concat_ws(', ',
        CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END,
        CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END))
    FROM pg_publication, concat('ALTER PUBLICATION %I SET (publish = %L)') statement
-- A changed row can keep a value that such a constraint rejects.
UNION ALL SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname),
        format('ALTER DOMAIN %s ADD CONSTRAINT %I %s;
                COMMENT ON CONSTRAINT %2$I ON DOMAIN %1$s IS %4$L',
            contypid::regtype, conname, pg_get_constraintdef(oid),
            obj_description(oid, 'pg_constraint'))
    FROM pg_constraint WHERE contypid >= 16384 AND NOT convalidated
"""
# A foreign key's action runs the triggers and rules of its table, even if it finds no row.
_FACTS_QUERY = f"""
WITH RECURSIVE own(oid) AS (
    SELECT %s::regclass::oid UNION SELECT relid FROM pg_partition_tree(%s::regclass)),
family(oid) AS (
    TABLE own UNION SELECT inhparent FROM family JOIN pg_inherits ON inhrelid = oid),
expressions(classid, objid) AS (
    SELECT 'pg_class'::regclass::oid, oid FROM family
    UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid IN (TABLE own)
    UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid IN (TABLE own)
    UNION ALL SELECT d.tableoid, d.oid FROM pg_attrdef d
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adrelid IN (TABLE own) AND attgenerated <> ''),
actions AS (
    SELECT conrelid FROM pg_constraint
    WHERE confrelid IN (TABLE own) AND (confdeltype, confupdtype) <> ('a', 'a')),
affected(oid) AS (
    TABLE own UNION TABLE actions UNION SELECT relid FROM actions, pg_partition_tree(conrelid)),
suspensions AS (
    SELECT format('ALTER TABLE ONLY %%s', id::regclass) statement,
        format('DISABLE %%s %%I', kind, name) suspended,
        format('ENABLE %%s %%s %%I', CASE state WHEN 'A' THEN 'ALWAYS' END, kind, name) original
    FROM (SELECT tgrelid, 'TRIGGER', tgname, tgenabled FROM pg_trigger WHERE NOT tgisinternal
          UNION ALL SELECT ev_class, 'RULE', rulename, ev_enabled FROM pg_rewrite
    ) objects(id, kind, name, state) WHERE state IN ('O', 'A') AND id IN (TABLE affected)
    UNION ALL {_STORAGE_SUSPENSIONS} AND attrelid IN (TABLE own)
    UNION ALL SELECT '',
        format('GRANT %%s ON %%s TO %%s', privilege, oid::regclass, relowner::regrole),
        format('REVOKE %%s ON %%s FROM %%s', privilege, oid::regclass, relowner::regrole)
    FROM pg_class, unnest('{{INSERT, UPDATE, DELETE}}'::text[]) privilege
    WHERE oid IN (TABLE affected) AND NOT has_table_privilege(relowner, oid, privilege))
SELECT EXISTS (TABLE actions) OR EXISTS (
        SELECT FROM pg_constraint WHERE conrelid IN (TABLE own) AND NOT convalidated),
    ARRAY(SELECT {_QUOTED_NAME} FROM pg_attribute
          WHERE attrelid IN (TABLE own) AND attgenerated <> ''),
    ARRAY(SELECT {_QUOTED_NAME} FROM pg_attribute
          WHERE attrelid IN (TABLE own) AND attidentity = 'a'),
    ARRAY(SELECT ARRAY[concat(statement, ' ', suspended), concat(statement, ' ', original)]
          FROM suspensions),
    ARRAY(TABLE family), ARRAY(SELECT confrelid FROM pg_constraint WHERE conrelid IN (TABLE own)),
    ARRAY(SELECT DISTINCT ARRAY[refclassid::regclass::text, refobjid::text]
          FROM expressions JOIN pg_depend USING (classid, objid)
          WHERE refobjid >= 16384 AND CASE refclassid
              WHEN 'pg_type'::regclass THEN refobjid IN (SELECT contypid FROM pg_constraint)
              ELSE refclassid = ANY('{{pg_proc, pg_operator}}'::regclass[]) END)
"""


class Suspension(NamedTuple):
    statement: str
    reverse_statement: str


class TableFacts(NamedTuple):
    """Column names are quoted."""

    needs_updates: bool
    """Whether deleting and inserting a row would run a key's action, or a NOT VALID check."""
    generated_names: list[str]
    identity_names: list[str]  # GENERATED ALWAYS, which no UPDATE can set
    suspensions: list[Suspension]
    oids: set[int]  # with those of its parents and partitions
    referenced_oids: set[int]
    code_nodes: list[Node]  # that a write evaluates


async def read_table_facts(session: SqlSession, name: str) -> TableFacts:
    (row,) = await session.fetch_rows(_FACTS_QUERY, name, name)
    needs_updates, generated_names, identity_names, pairs, oids, referenced_oids, nodes = row
    return TableFacts(
        needs_updates,
        generated_names,
        identity_names,
        [Suspension(*pair) for pair in pairs],
        set(oids),
        set(referenced_oids),
        [(catalog, int(oid)) for catalog, oid in nodes],
    )


async def read_load_suspensions(session: SqlSession) -> list[Suspension]:
    """Return those for the first rows, which precede all triggers, rules and publications."""
    return [Suspension(*row) for row in await session.fetch_rows(_LOAD_SUSPENSIONS_QUERY)]


async def read_shared_suspensions(session: SqlSession) -> list[Suspension]:
    """Return those for a later write to any table."""
    return [Suspension(*row) for row in await session.fetch_rows(_SHARED_SUSPENSIONS_QUERY)]
