"""Gives types the OIDs that they have on the source, because clients cache them.

Every table and view has a row type and an array type, and an index method can have a storage type,
such as `gtrgm`. If a database has no other type, and nothing uses these, no row or expression
contains their OIDs. Any other database needs `renumber_types`.
"""

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

EXPRESSION_COLUMNS = {
    "pg_attrdef": "adbin",
    "pg_constraint": "conbin",
    "pg_index": "indexprs, indpred",
    "pg_partitioned_table": "partexprs",
    "pg_policy": "polqual, polwithcheck",
    "pg_proc": "prosqlbody, proargdefaults",
    "pg_publication_rel": "prqual",
    "pg_rewrite": "ev_qual, ev_action",
    "pg_statistic_ext": "stxexprs",
    "pg_trigger": "tgqual",
}
_OID_COLUMNS = {"pg_index": "indexrelid", "pg_partitioned_table": "partrelid"}
_ADDRESSES = {catalog: f"'pg_class'::regclass::oid, {oid}" for catalog, oid in _OID_COLUMNS.items()}
_IS_PERMANENT_RULE = " AND ev_class NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')"
EXPRESSION_TREES = " UNION ALL ".join(
    f"SELECT concat({columns}), {_ADDRESSES.get(catalog, 'tableoid, oid')} "
    f"FROM {catalog} WHERE {_OID_COLUMNS.get(catalog, 'oid')} >= 16384"
    + (_IS_PERMANENT_RULE if catalog == "pg_rewrite" else "")
    for catalog, columns in EXPRESSION_COLUMNS.items()
)
TYPE_PARTS = """parts(whole, part) AS MATERIALIZED (
    SELECT oid, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END FROM pg_type
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE c.oid >= 16384 AND reltype <> 0 AND attnum > 0)"""
_TYPES = """
SELECT t.oid, typname, typnamespace, typarray, typrelid, typinput, typoutput FROM pg_type t
WHERE t.oid >= 16384 AND typarray <> 0
    AND typnamespace NOT IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))
"""
# No statement can call a function with an argument of the type `internal`.
# Several expression nodes, such as a whole row or an ARRAY constructor, contain a type's OID but
# record no dependency on it. So do a stored regtype value and a constant of the type regtype[].
_CHANGING_TYPE_QUERY = f"""
WITH types AS ({_TYPES}), trees(tree) AS ({EXPRESSION_TREES}),
changing(oid) AS (
    SELECT t.oid FROM types t LEFT JOIN pg_class c ON c.oid = typrelid
    WHERE relkind = 'c' OR typrelid = 0 AND t.oid NOT IN (SELECT opckeytype FROM pg_opclass)
    UNION ALL SELECT t.oid FROM types t, unnest(ARRAY[t.oid, typarray]) ids(id)
    JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = id AND deptype = 'n'
    WHERE typrelid <> 0 OR NOT (
        classid = 'pg_opclass'::regclass AND objid IN (
            SELECT oid FROM pg_opclass WHERE opcintype <> id)
        OR classid = 'pg_proc'::regclass AND objid IN (
            SELECT p.oid FROM pg_proc p WHERE p.oid = objid AND proallargtypes IS NULL
                AND (p.oid IN (typinput, typoutput) OR 'internal'::regtype = ANY(proargtypes))))
    UNION ALL SELECT captures[1]::oid FROM trees,
        regexp_matches(tree, 'typ(?:e|eid|id) ([0-9]+)', 'g') captures
    WHERE captures[1]::oid IN (SELECT oid FROM types)),
regtype_uses AS (
    SELECT FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE attrelid >= 16384 AND atttypid IN ('regtype'::regtype, 'regtype[]'::regtype)
        AND relkind <> 'v' AND relpersistence <> 't'
    UNION ALL SELECT FROM trees
    WHERE strpos(tree, format(':consttype %s ', 'regtype[]'::regtype::oid)) > 0)
SELECT EXISTS (TABLE changing) OR EXISTS (TABLE regtype_uses)
"""
_OIDS_QUERY = f"""
SELECT json_agg(json_build_object(
    'type', format('%I.%I', nspname, typname), 'own_oid', types.oid, 'array_oid', typarray)
    ORDER BY types.oid)::text
FROM ({_TYPES}) types JOIN pg_namespace n ON n.oid = typnamespace
"""
# The result is a permutation: a temporary table's type that has a required OID gets a vacated one.
# Sorting completes the deletion before the first insertion.
_ASSIGNMENT = """
WITH required AS (
    SELECT unnest(ARRAY[t.oid, typarray]) AS old_oid, unnest(ARRAY[own_oid, array_oid]) AS new_oid
    FROM json_to_recordset({document}) source(type regtype, own_oid oid, array_oid oid)
    JOIN pg_type t ON t.oid = type),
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
storage AS (SELECT * FROM changes WHERE old_oid IN (SELECT opckeytype FROM pg_opclass)),
classes AS (UPDATE pg_opclass SET opckeytype = new_oid FROM storage WHERE opckeytype = old_oid),
index_columns AS (
    UPDATE pg_attribute SET atttypid = new_oid FROM storage
    WHERE EXISTS (TABLE storage) AND atttypid = old_oid AND attrelid >= 16384),
functions AS (
    UPDATE pg_proc SET
        prorettype = coalesce((SELECT new_oid FROM storage WHERE old_oid = prorettype), prorettype),
        proargtypes = array_to_string(ARRAY(
            SELECT coalesce(new_oid, id) FROM unnest(proargtypes) WITH ORDINALITY types(id, index)
            LEFT JOIN storage ON old_oid = id ORDER BY index), ' ')::oidvector
    WHERE oid >= 16384
        AND (prorettype || proargtypes::oid[]) && ARRAY(SELECT old_oid FROM storage)),
owners AS (
    UPDATE pg_shdepend SET objid = new_oid FROM storage
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND classid = 'pg_type'::regclass AND objid = old_oid),
{annotations},
dependencies AS (
    UPDATE pg_depend SET objid = coalesce(own.new_oid, objid),
        refobjid = coalesce(referenced.new_oid, refobjid)
    FROM (SELECT ctid AS position, CASE classid WHEN 'pg_type'::regclass THEN objid END AS id,
              CASE refclassid WHEN 'pg_type'::regclass THEN refobjid END AS referenced_id
          FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid >= 16384
              OR refclassid = 'pg_type'::regclass AND refobjid >= 16384) d
    LEFT JOIN changes own ON own.old_oid = id
    LEFT JOIN changes referenced ON referenced.old_oid = referenced_id
    WHERE EXISTS (TABLE changes) AND ctid = position
        AND coalesce(own.new_oid, referenced.new_oid) IS NOT NULL),
deleted AS (
    DELETE FROM pg_type t WHERE EXISTS (TABLE changes) AND oid >= 16384 AND (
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
_ANNOTATION_UPDATES = ", ".join(
    f"{catalog}_rows AS (UPDATE {catalog} SET objoid = new_oid FROM changes "
    "WHERE classoid = 'pg_type'::regclass AND objoid = old_oid)"
    for catalog in ("pg_description", "pg_seclabel", "pg_init_privs")
)


async def build_type_oid_assignment(session: SqlSession) -> str | None:
    """Return a statement for the target, unless no OID can be preserved."""
    ((is_used,),) = await session.fetch_schema_rows(_CHANGING_TYPE_QUERY)
    if not is_used and (oids := await session.fetch_value(_OIDS_QUERY)):
        return _ASSIGNMENT.format(document=quote_literal(oids), annotations=_ANNOTATION_UPDATES)
    return None


async def read_used_type_oids(session: SqlSession) -> str | None:
    """Return a JSON list of all types, unless `build_type_oid_assignment` covers them."""
    ((is_used,),) = await session.fetch_schema_rows(_CHANGING_TYPE_QUERY)
    return await session.fetch_value(_OIDS_QUERY) if is_used else None
