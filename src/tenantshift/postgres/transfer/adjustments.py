"""Temporary changes to the target's catalogs, under which a write evaluates no expression.

The source's rows are stored as they are: no trigger or rule fires, a generated column keeps its
value, and no check runs again. A stored row can fail a check that is NOT VALID, reads another table
or reads the clock. No application can connect to the database while the changes are in effect.
"""

from collections.abc import Collection

import msgspec
from msgspec import Struct

from tenantshift.postgres.schema.confinement import SUBSTITUTE_ROLE
from tenantshift.postgres.schema.empty_acls import build_valid_acl
from tenantshift.postgres.schema.index_builds import IS_INDEPENDENT_OF_BUILD_TIME
from tenantshift.postgres.schema.substitute_owner import SUBSTITUTE_OWNER
from tenantshift.postgres.schema.tables import COMPILED_LANGUAGES
from tenantshift.postgres.sql.session import SqlSession

# Each row has a relation or 0, the row of a catalog, its new values and its original values.
_STORAGE_CHANGES = """
SELECT tgrelid, 'pg_trigger', format('oid = %s', oid),
    'tgenabled = ''D''', format('tgenabled = %L', tgenabled)
    FROM pg_trigger WHERE tgenabled IN ('A', 'R')
UNION ALL SELECT ev_class, 'pg_rewrite', format('oid = %s', oid),
    'ev_enabled = ''D''', format('ev_enabled = %L', ev_enabled)
    FROM pg_rewrite WHERE ev_enabled IN ('A', 'R')
UNION ALL SELECT attrelid, 'pg_attribute',
    format('(attrelid, attnum) = (%s, %s)', attrelid, attnum),
    format('attgenerated = %L, attnotnull = false', replace(attgenerated::text, 's', '')),
    format('attgenerated = %L, attnotnull = %L', attgenerated, attnotnull)
    FROM pg_attribute WHERE attrelid >= 16384 AND NOT attisdropped AND (
        attgenerated <> '' OR (attrelid, attnum) IN (
            SELECT conrelid, conkey[1] FROM pg_constraint WHERE contype = 'n' AND NOT convalidated))
-- A value may have been stored out of line before its column got STORAGE PLAIN.
UNION ALL SELECT attrelid, 'pg_attribute',
    format('(attrelid, attnum) = (%s, %s)', attrelid, attnum),
    'attstorage = ''m''', 'attstorage = ''p'''
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid IN (SELECT oid FROM relations) AND attlen = -1 AND attstorage = 'p'
        AND typstorage <> 'p'
UNION ALL SELECT oid, 'pg_class', format('oid = %s', oid),
    'relchecks = 0', format('relchecks = %s', relchecks) FROM relations WHERE relchecks > 0
-- COPY accepts only a table.
UNION ALL SELECT oid, 'pg_class', format('oid = %s', oid),
    'relkind = ''r'', relhasrules = false, relispopulated = true',
    'relkind = ''m'', relhasrules = true'
    FROM relations WHERE relkind = 'm'
UNION ALL SELECT oid, 'pg_class', format('oid = %s', oid),
    'relispartition = false', 'relispartition = true' FROM computed_partitions
-- The planner evaluates parts of the expressions of statistics and of valid indexes.
UNION ALL SELECT stxrelid, 'pg_statistic_ext', format('oid = %s', oid),
    'stxrelid = 0', format('stxrelid = %s', stxrelid)
    FROM pg_statistic_ext WHERE stxexprs IS NOT NULL
UNION ALL SELECT indrelid, 'pg_index', format('indexrelid = %s', indexrelid),
    'indisvalid = false', 'indisvalid = indisready' FROM indexes WHERE is_computed
UNION ALL SELECT 0, 'pg_constraint', format('oid = ANY(%L)', array_agg(oid)),
    'contype = ''t''', 'contype = ''c'''
    FROM pg_constraint WHERE contypid >= 16384 AND contype = 'c' HAVING count(*) > 0
UNION ALL SELECT 0, 'pg_type', format('oid = ANY(%L)', array_agg(oid)),
    'typnotnull = false', 'typnotnull = true'
    FROM pg_type WHERE oid >= 16384 AND typnotnull HAVING count(*) > 0
-- A publication can forbid DELETE: with a row filter, a column list or no replica identity.
UNION ALL SELECT 0, 'pg_publication', format('oid = %s', oid),
    'pubdelete = false', 'pubdelete = true' FROM pg_publication WHERE pubdelete
"""

_QUERY = f"""
WITH relations AS (
    SELECT * FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm', 'p')
        AND relpersistence <> 't'),
interpreted_functions AS (
    SELECT oid FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN {COMPILED_LANGUAGES}),
indexes AS (
    SELECT indrelid, indexrelid, indexprs IS NOT NULL OR indpred IS NOT NULL
        OR EXISTS (SELECT FROM pg_range WHERE rngsubdiff::oid >= 16384)
        AND indclass::oid[] && ARRAY(
            SELECT oid FROM pg_opclass
            WHERE opcintype = ANY('{{anyrange,anymultirange}}'::regtype[])
                AND opcmethod <> (SELECT oid FROM pg_am WHERE amname = 'btree'))
        OR indclass::oid[] && ARRAY(
            SELECT oc.oid FROM pg_opclass oc JOIN pg_amproc ON amprocfamily = opcfamily
            WHERE amproc IN (TABLE interpreted_functions)) AS is_computed
    FROM pg_index WHERE indrelid IN (SELECT oid FROM relations WHERE relkind <> 'p')
        AND NOT ({IS_INDEPENDENT_OF_BUILD_TIME})),
computed_partitions AS (
    SELECT DISTINCT relid::oid AS oid FROM pg_partitioned_table, pg_partition_tree(partrelid)
    WHERE partexprs IS NOT NULL AND level > 0),
storage_changes(oid, catalog, condition, new_values, old_values) AS ({_STORAGE_CHANGES}),
adjustments AS (
    SELECT oid, json_agg(json_build_array(
        format('UPDATE %s SET %s WHERE %s', catalog, new_values, condition),
        format('UPDATE %s SET %s WHERE %s', catalog, old_values, condition))) AS items
    FROM storage_changes GROUP BY 1),
superusers AS (SELECT oid FROM pg_roles WHERE rolsuper),
-- Their columns, partition keys, indexes or statistics use an object that can call tenant code.
relations_with_code AS (
    SELECT unnest(coalesce(indrelid, stxrelid, objid) || ARRAY(
        SELECT relid::oid FROM pg_partition_tree(objid) WHERE classid = 'pg_class'::regclass))
    FROM pg_depend LEFT JOIN pg_index ON (classid, objid) = ('pg_class'::regclass, indexrelid)
    LEFT JOIN pg_statistic_ext e ON (classid, objid) = (e.tableoid, e.oid)
    WHERE classid = ANY('{{pg_class, pg_statistic_ext}}'::regclass[]) AND refobjid >= 16384
        AND CASE refclassid
            WHEN 'pg_proc'::regclass THEN true WHEN 'pg_operator'::regclass THEN true
            WHEN 'pg_opclass'::regclass THEN refobjid IN (
                SELECT oc.oid FROM pg_opclass oc JOIN pg_amproc ON amprocfamily = opcfamily
                WHERE amproc IN (TABLE interpreted_functions))
            WHEN 'pg_type'::regclass THEN refobjid NOT IN (
                SELECT oid FROM pg_type WHERE typtype IN ('b', 'e') AND typelem = 0)
        END)
SELECT (SELECT items FROM adjustments WHERE oid = 0)::text,
    coalesce(json_agg(json_strip_nulls(json_build_object(
    'oid', c.oid::int8,
    'name', format('%I.%I', nspname, relname),
    'ancestors', (SELECT json_agg(relid) FROM pg_partition_ancestors(c.oid) WHERE relid <> c.oid),
    'storage_adjustments', items,
    'has_deferred_index', c.oid IN (SELECT indrelid FROM indexes),
    'computed_index_oids', (
        SELECT json_agg(indexrelid::int8) FROM indexes WHERE indrelid = c.oid AND is_computed),
    'has_computed_partition_key', c.oid IN (TABLE computed_partitions),
    'role', CASE WHEN is_lent THEN coalesce(borrower::regrole::text, '{SUBSTITUTE_ROLE}')
        ELSE relowner::regrole::text END,
    'is_lent', is_lent,
    'has_schema_usage', CASE WHEN is_lent AND borrower IS NULL
        THEN has_schema_privilege('public', n.oid, 'USAGE')
        ELSE has_schema_privilege(coalesce(borrower, relowner), n.oid, 'USAGE') END,
    'role_adjustment', CASE WHEN NOT is_lent AND (relrowsecurity OR NOT (
        has_table_privilege(relowner, c.oid, 'SELECT')
        AND has_table_privilege(relowner, c.oid, 'INSERT')
        AND has_table_privilege(relowner, c.oid, 'DELETE'))) THEN json_build_array(
            format(statement, NULL, false, c.oid),
            format(statement, relacl, relrowsecurity, c.oid)) END))), '[]')::text
FROM relations c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN adjustments ON adjustments.oid = c.oid,
    concat('UPDATE pg_class SET relacl = {build_valid_acl("%L")},
        relrowsecurity = %L WHERE oid = %s') statement,
    -- An expression of a superuser's table can call a function that another role owns.
    LATERAL (SELECT relowner IN (TABLE superusers) AND c.oid IN (TABLE relations_with_code)
        AND EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND proowner NOT IN (TABLE superusers))
    ) loan(is_lent), LATERAL (SELECT CASE WHEN is_lent THEN {SUBSTITUTE_OWNER} END) b(borrower)
WHERE items IS NOT NULL OR c.oid IN (SELECT indrelid FROM indexes)
"""


# `IndexBuilder` adds settings to these functions.
_FUNCTION_SETTINGS_QUERY = f"""
SELECT format('UPDATE pg_proc SET proconfig = %L WHERE oid = ANY(%L) '
              'AND proconfig IS DISTINCT FROM %1$L', proconfig, array_agg(oid))
FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN {COMPILED_LANGUAGES} GROUP BY proconfig
"""


class Adjustment(Struct, frozen=True, array_like=True):
    statement: str
    reverse_statement: str


class AdjustedRelation(Struct, frozen=True):
    """A relation that cannot simply be written to. All names are quoted."""

    oid: int
    name: str
    role: str  # evaluates the relation's expressions
    is_lent: bool  # whether `role` is not its owner
    has_schema_usage: bool  # whether `role` can refer to it by name
    has_deferred_index: bool  # one that must be built after the rows are loaded
    has_computed_partition_key: bool  # the adjustments then disable the partition's constraint
    ancestors: list[str] = []
    storage_adjustments: list[Adjustment] = []
    role_adjustment: Adjustment | None = None  # gives `role` all rights on the relation
    computed_index_oids: list[int] = []  # the indexes whose entries can depend on tenant code

    @property
    def loans(self) -> dict[int, str]:
        """The argument of `lend_tables` for evaluating its expressions."""
        return {self.oid: self.role} if self.is_lent else {}

    def build_cache_invalidation(self) -> str:
        """Sessions reread a relation's triggers and indexes only when its own row changes."""
        return f"UPDATE pg_class SET relchecks = relchecks WHERE oid = {self.oid}"

    def build_index_statements(self, are_maintained: bool) -> list[str]:
        """VACUUM would corrupt an index that is not maintained, so that must never commit."""
        if not self.computed_index_oids:
            return []
        oids = ", ".join(map(str, self.computed_index_oids))
        return [
            f"UPDATE pg_index SET indislive = {are_maintained} WHERE indexrelid IN ({oids})",
            self.build_cache_invalidation(),
        ]


async def build_undo_statements(
    session: SqlSession, shared: list[Adjustment], relations: Collection[AdjustedRelation]
) -> list[str] | None:
    """Return statements that restore the catalogs' current state, whichever adjustments exist.

    Return None if a round can lend a table, because `lend_tables` keeps its changes to itself.
    """
    if any(relation.is_lent for relation in relations):
        return None
    statements = [adjustment.reverse_statement for adjustment in shared]
    for relation in relations:
        adjustments = filter(None, (*relation.storage_adjustments, relation.role_adjustment))
        if reverse_statements := [adjustment.reverse_statement for adjustment in adjustments]:
            statements += *reverse_statements, relation.build_cache_invalidation()
    return statements + await build_function_resets(session)


async def build_function_resets(session: SqlSession) -> list[str]:
    """Return statements that restore the current settings of all functions."""
    return [text for (text,) in await session.fetch_rows(_FUNCTION_SETTINGS_QUERY)]


async def read_adjustments(session: SqlSession) -> tuple[list[Adjustment], list[AdjustedRelation]]:
    """Return the adjustments for the whole database, and the relations that need their own."""
    ((shared, relations),) = await session.fetch_rows(_QUERY)
    return (
        msgspec.json.decode(shared or "[]", type=list[Adjustment]),
        msgspec.json.decode(relations, type=list[AdjustedRelation]),
    )
