"""Gives row types the OIDs that they have on the source, because clients cache them.

Every table and view has a row type and an array type. If a database has no other type, and nothing
uses these, only three catalogs contain their OIDs. The clients of any other database reconnect.
"""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.session import SqlSession

_EXPRESSION_COLUMNS = {
    "pg_constraint": "conbin",
    "pg_index": "indexprs, indpred",
    "pg_policy": "polqual, polwithcheck",
    "pg_proc": "prosqlbody",
    "pg_publication_rel": "prqual",
    "pg_rewrite": "ev_qual, ev_action",
    "pg_statistic_ext": "stxexprs",
    "pg_trigger": "tgqual",
}
_EXPRESSION_TREES = " UNION ALL ".join(
    f"SELECT concat({columns}) FROM {catalog} "
    f"WHERE {'indexrelid' if catalog == 'pg_index' else 'oid'} >= 16384"
    for catalog, columns in _EXPRESSION_COLUMNS.items()
)
_ROW_TYPES = """
SELECT t.oid, typarray, typrelid FROM pg_type t
WHERE t.oid >= 16384 AND typarray <> 0
    AND typnamespace NOT IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))
"""
# A reference to a whole row contains the type's OID, but records no dependency on it.
_CAN_PRESERVE_QUERY = f"""
WITH types AS ({_ROW_TYPES})
SELECT NOT EXISTS (
    SELECT FROM types t LEFT JOIN pg_class c ON c.oid = typrelid
    WHERE typrelid = 0 OR relkind = 'c'
    UNION ALL SELECT FROM pg_depend
    WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
        AND refobjid IN (SELECT unnest(ARRAY[oid, typarray]) FROM types)
    UNION ALL SELECT FROM ({_EXPRESSION_TREES}) trees(tree),
        regexp_matches(tree, ':varattno 0 :vartype ([0-9]+) ', 'g') captures
    WHERE captures[1]::oid IN (SELECT oid FROM types))
"""
_OIDS_QUERY = f"""
SELECT json_agg(json_build_object(
    'relation', typrelid::regclass, 'row_oid', oid, 'array_oid', typarray))::text
FROM ({_ROW_TYPES}) types
"""
# The result is a permutation: a temporary table's type that has a required OID gets a vacated one.
# Sorting completes the deletion before the first insertion.
_ASSIGNMENT = """
WITH required AS (
    SELECT unnest(ARRAY[t.oid, typarray]) AS old_oid, unnest(ARRAY[row_oid, array_oid]) AS new_oid
    FROM json_to_recordset({document}) source(relation regclass, row_oid oid, array_oid oid)
    JOIN pg_class c ON c.oid = relation JOIN pg_type t ON t.oid = reltype),
displaced AS (
    SELECT row_number() OVER (), oid FROM (
        SELECT oid FROM pg_type WHERE oid IN (SELECT new_oid FROM required)
        EXCEPT SELECT old_oid FROM required) types),
vacated AS (
    SELECT row_number() OVER (), * FROM (
        SELECT old_oid FROM required EXCEPT SELECT new_oid FROM required) types),
changes AS (
    SELECT * FROM required WHERE old_oid <> new_oid
    UNION ALL SELECT oid, old_oid FROM displaced JOIN vacated USING (row_number)),
relations AS (UPDATE pg_class SET reltype = new_oid FROM changes WHERE reltype = old_oid),
dependencies AS (
    UPDATE pg_depend SET objid = coalesce(own.new_oid, objid),
        refobjid = coalesce(referenced.new_oid, refobjid)
    FROM (SELECT ctid AS position, objid AS id, CASE refclassid WHEN 'pg_type'::regclass
              THEN refobjid END AS referenced_id
          FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid >= 16384) d
    LEFT JOIN changes own ON own.old_oid = id
    LEFT JOIN changes referenced ON referenced.old_oid = referenced_id
    WHERE ctid = position AND coalesce(own.new_oid, referenced.new_oid) IS NOT NULL),
deleted AS (
    DELETE FROM pg_type t WHERE oid >= 16384 AND (
        oid IN (SELECT old_oid FROM changes) OR typarray IN (SELECT old_oid FROM changes)
        OR typelem IN (SELECT old_oid FROM changes))
    RETURNING t, oid, typarray, typelem)
INSERT INTO pg_type SELECT changed.* FROM deleted d
LEFT JOIN changes own ON own.old_oid = d.oid
LEFT JOIN changes a ON a.old_oid = d.typarray LEFT JOIN changes e ON e.old_oid = d.typelem,
    jsonb_populate_record(t, jsonb_strip_nulls(jsonb_build_object(
        'oid', own.new_oid, 'typarray', a.new_oid, 'typelem', e.new_oid))) changed
ORDER BY changed.oid
"""


async def can_preserve_type_oids(session: SqlSession) -> bool:
    return bool(await session.fetch_value(_CAN_PRESERVE_QUERY))


async def build_type_oid_assignment(session: SqlSession) -> str | None:
    """Return a statement for the target, unless no OID can be preserved."""
    if await can_preserve_type_oids(session) and (oids := await session.fetch_value(_OIDS_QUERY)):
        return _ASSIGNMENT.format(document=quote_literal(oids))
    return None
