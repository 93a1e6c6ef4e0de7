"""Runs PostgreSQL's validators on the function bodies that a restore does not check."""

from collections import defaultdict
from collections.abc import Collection

from tenantshift.postgres.schema.confinement import (
    SUBSTITUTE_ROLE,
    build_trigger_suppression,
    create_substitute_role,
)
from tenantshift.postgres.schema.differences import Difference
from tenantshift.postgres.schema.rare_objects import fetch_rare_rows
from tenantshift.postgres.schema.session_language import provide_language
from tenantshift.postgres.schema.stored_code import IGNORED_OBJECTS_QUERY
from tenantshift.postgres.sql.session import SqlSession

# The name has no argument types, whose text can depend on the version.
_FUNCTIONS_QUERY = f"""
SELECT p.oid, format('%%s.%%s(%%s)', nspname, proname, array_to_string(ARRAY(
        SELECT typname FROM unnest(proargtypes) WITH ORDINALITY a(id, position)
        JOIN pg_type t ON t.oid = id ORDER BY position), ',')),
    CASE WHEN rolsuper THEN '{SUBSTITUTE_ROLE}' ELSE quote_ident(rolname) END, lanname = 'sql',
    coalesce((SELECT substr(item, strpos(item, '=') + 1) FROM unnest(proconfig) item
              WHERE starts_with(item, 'search_path=')), %s)
FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_roles r ON r.oid = proowner
JOIN pg_namespace n ON n.oid = pronamespace
WHERE p.oid >= 16384 AND lanname IN ('sql', 'plpgsql') AND prosrc <> ''
    AND (p.tableoid, p.oid) NOT IN ({IGNORED_OBJECTS_QUERY})
"""
# Parsing a literal can run a domain's constraints, so the validator has only the owner's rights,
# and the final exception rolls back whatever it did.
_VALIDATION_FUNCTION = """
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_validate(id oid, is_sql bool, path text) RETURNS text
SECURITY DEFINER SET check_function_bodies = on LANGUAGE {} AS $$ BEGIN
    PERFORM pg_catalog.set_config('search_path', path, true);
    IF is_sql THEN PERFORM pg_catalog.fmgr_sql_validator(id);
    ELSE PERFORM pg_catalog.plpgsql_validator(id); END IF;
    RAISE SQLSTATE 'TS004';
EXCEPTION WHEN SQLSTATE 'TS004' THEN RETURN NULL; WHEN OTHERS THEN RETURN SQLERRM;
END $$
"""
_VALIDATION_QUERY = """
SELECT name, pg_temp.tenantshift_validate(id, is_sql, path)
FROM unnest(%s::oid[], %s::text[], %s::bool[], %s::text[]) functions(id, name, is_sql, path)
"""


async def validate_function_bodies(session: SqlSession, search_path: str) -> dict[str, str | None]:
    """Return the error of each SQL and PL/pgSQL function, or None for a valid one.

    `session` must be idle, and must not execute prepared statements afterwards.
    """
    rows_by_role = defaultdict(list)
    for oid, name, role, *fields in await fetch_rare_rows(session, _FUNCTIONS_QUERY, search_path):
        rows_by_role[role].append((oid, name, *fields))
    errors: dict[str, str | None] = {}
    if not rows_by_role:
        return errors
    if SUBSTITUTE_ROLE in rows_by_role:
        await create_substitute_role(session)
    function = _VALIDATION_FUNCTION.format(await provide_language(session))
    for role, rows in rows_by_role.items():
        ownership = f"ALTER FUNCTION pg_temp.tenantshift_validate OWNER TO {role}"
        await session.execute("BEGIN", *build_trigger_suppression(session), function, ownership)
        columns = map(list, zip(*rows, strict=True))
        errors.update(await session.fetch_rows(_VALIDATION_QUERY, *columns))
        await session.execute("ROLLBACK")
    return errors


def find_body_differences(
    valid_names: Collection[str], target_errors: dict[str, str | None]
) -> list[Difference]:
    """`valid_names` has the functions that are valid on the source."""
    return [
        Difference(
            f"body:{name}",
            f"the target rejects the body of function {name} with the error `{error}`",
            "change it",
            "nothing calls it",
        )
        for name in sorted(valid_names)
        if (error := target_errors.get(name))
    ]
