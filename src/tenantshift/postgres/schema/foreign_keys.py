"""Keeps what pg_dump omits of foreign keys: the order of their actions, and their children's names.

PostgreSQL creates the children for partitions, and applications see their names in errors.
"""

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

_CHILDREN = """
WITH RECURSIVE children AS (
    SELECT oid, conname AS root_name, conrelid AS root_table FROM pg_constraint
    WHERE contype = 'f' AND conparentid = 0
    UNION ALL SELECT c.oid, root_name, root_table
    FROM pg_constraint c JOIN children parent ON parent.oid = conparentid)
"""
_NAMES_QUERY = f"""{_CHILDREN}
SELECT string_agg(format('(%L, %L::regclass, %L::regclass, %L::regclass, %L)',
    root_name, root_table::regclass, conrelid::regclass, confrelid::regclass, conname), ', ')
FROM children JOIN pg_constraint USING (oid) WHERE conparentid <> 0
"""

_CHILD_RENAMES = """DECLARE statement text; BEGIN FOR statement IN
    SELECT format('ALTER TABLE %%s RENAME CONSTRAINT %%I TO tenantshift_child_%%s',
        conrelid::regclass, conname, oid)
    FROM pg_constraint
    WHERE conrelid = %L::regclass AND conname <> concat('tenantshift_child_', oid)
        AND conparentid IN (SELECT oid FROM pg_constraint WHERE conrelid = %1$L::regclass)
LOOP EXECUTE statement; END LOOP; END"""
CHILD_RENAMES_QUERY = f"""
SELECT tableoid, oid, '',
    format('DO %L;', format({quote_literal(_CHILD_RENAMES)}, conrelid::regclass))
FROM pg_constraint c WHERE contype = 'f' AND conparentid = 0
    AND confrelid IN (SELECT partrelid FROM pg_partitioned_table) AND conrelid IN (
        SELECT conrelid FROM pg_constraint
        WHERE contype = 'f' AND conparentid = 0 AND conname ~ '[0-9]$')
"""
"""Amendments that free the names of a key's children, one of which a later key can have."""

# Triggers fire in the order of their names, and those of a constraint end with their OIDs.
CONSTRAINT_TRIGGERS = """
SELECT t.oid, tgrelid, tgtype, tgname, prefix, conrelid, conname,
    row_number() OVER (same_event ORDER BY tgname) AS position,
    count(*) OVER same_event AS trigger_count
FROM pg_trigger t JOIN pg_constraint c ON c.oid = tgconstraint, rtrim(tgname, '0123456789') prefix
WHERE tgisinternal AND NOT pg_is_other_temp_schema(connamespace)
WINDOW same_event AS (PARTITION BY tgrelid, tgtype, prefix)
"""
_POSITIONS_QUERY = f"""
SELECT string_agg(format('(%L::regclass, %s, %L, %L::regclass, %L, %s)',
    tgrelid::regclass, tgtype, prefix, conrelid::regclass, conname, position), ', ')
FROM ({CONSTRAINT_TRIGGERS}) triggers WHERE trigger_count > 1
"""
TRIGGER_ORDER_PATTERN = rb"WITH triggers AS|UPDATE pg_trigger SET tgname"
"""Matches the statements of `build_trigger_order_script`."""


async def build_trigger_order_script(session: SqlSession) -> str:
    """The triggers of each event exchange names. This must follow the constraints' renames."""
    values = await session.fetch_value(_POSITIONS_QUERY)
    if values is None:
        return ""
    return f"""WITH triggers AS ({CONSTRAINT_TRIGGERS})
        UPDATE pg_trigger t SET tgname = concat(' ', other.tgname) FROM triggers own
        JOIN (VALUES {values}) positions(tgrelid, tgtype, prefix, conrelid, conname, expected)
            USING (tgrelid, tgtype, prefix, conrelid, conname)
        JOIN triggers other USING (tgrelid, tgtype, prefix)
        WHERE t.oid = own.oid AND other.position = expected AND own.position <> expected;
    UPDATE pg_trigger SET tgname = ltrim(tgname) WHERE tgisinternal AND starts_with(tgname, ' ');
    """


async def build_rename_script(session: SqlSession) -> str:
    """Each child first gets a temporary name, because two of them may have to swap names."""
    values = await session.fetch_value(_NAMES_QUERY)
    if values is None:
        return ""
    body = f"""DECLARE statement text; BEGIN FOR statement IN {_CHILDREN}
        SELECT format('ALTER TABLE %s RENAME CONSTRAINT %I TO %I',
            conrelid::regclass, name, new_name)
        FROM children JOIN pg_constraint USING (oid)
        JOIN (VALUES {values}) names(root_name, root_table, conrelid, confrelid, expected)
            USING (root_name, root_table, conrelid, confrelid),
        LATERAL (VALUES (1, conname::text, concat('tenantshift_', oid)),
                        (2, concat('tenantshift_', oid), expected)) renames(phase, name, new_name)
        WHERE conname <> expected ORDER BY phase
    LOOP EXECUTE statement; END LOOP; END"""
    return f"DO {quote_literal(body)};\n"
