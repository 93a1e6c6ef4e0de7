"""Keeps the names of a foreign key's children, which PostgreSQL creates for partitions.

pg_dump omits them, so a restore would generate new names. Applications see these in errors.
"""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.session import Session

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


async def build_rename_script(session: Session) -> str:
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
        LATERAL (VALUES (1, conname::text, 'tenantshift_' || oid),
                        (2, 'tenantshift_' || oid, expected)) renames(phase, name, new_name)
        WHERE conname <> expected ORDER BY phase
    LOOP EXECUTE statement; END LOOP; END"""
    return f"DO {quote_literal(body)};\n"
