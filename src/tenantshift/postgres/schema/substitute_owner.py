"""Chooses the role that evaluates the index expressions of a superuser's table."""

from tenantshift.postgres.sql.session import SqlError

_PERMISSION_SQLSTATE = "42501"

_WRITING_ROLE = """CASE WHEN c.relacl IS NOT NULL AND EXISTS (
    SELECT FROM pg_index i JOIN pg_depend d ON d.objid = i.indexrelid
    WHERE i.indrelid = c.oid AND d.classid = 'pg_class'::regclass
        AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
THEN (
    WITH RECURSIVE grantees(oid) AS (
        SELECT grantee FROM aclexplode(nullif(c.relacl, '{}'))
        UNION SELECT member FROM grantees JOIN pg_auth_members ON roleid = grantees.oid)
    SELECT r.oid FROM grantees JOIN pg_roles r USING (oid)
    WHERE has_table_privilege(r.oid, c.oid, 'SELECT')
        AND has_table_privilege(r.oid, c.oid, 'INSERT')
        AND NOT EXISTS (
            SELECT FROM pg_roles g WHERE pg_has_role(r.oid, g.oid, 'MEMBER') AND (
                g.rolsuper OR g.rolcreaterole OR g.rolreplication OR g.rolbypassrls
                OR g.rolname ~ '^pg_' AND g.rolname <> 'pg_database_owner'))
    ORDER BY (SELECT count(*) FROM pg_namespace s WHERE has_schema_privilege(r.oid, s.oid, 'USAGE'))
        DESC, r.rolname LIMIT 1) END"""
SUBSTITUTE_OWNER = f"CASE WHEN NOT c.relrowsecurity THEN {_WRITING_ROLE} END"
"""For the row `c` of `pg_class`: the OID of an ordinary role that can read and insert all its rows.

That role's own statements evaluate the same expressions, so it has the privileges that they need,
and their functions gain nothing. It is NULL if `SUBSTITUTE_ROLE` must do.
"""
INLINING_ROLE = f"""CASE WHEN c.relrowsecurity AND EXISTS (
    SELECT FROM pg_proc p JOIN pg_namespace s ON strpos(lower(prosrc), lower(s.nspname)) > 0
    WHERE p.oid >= 16384 AND prolang = 14 AND NOT has_schema_privilege('public', s.oid, 'USAGE'))
THEN {_WRITING_ROLE} END"""
"""Likewise, a role that can plan the table's indexes if `SUBSTITUTE_ROLE` may be unable to.

The planner parses the body of an SQL function to inline it, which needs the use of its schemas.
"""


def is_permission_error(error: SqlError) -> bool:
    return error.sqlstate == _PERMISSION_SQLSTATE


def explain_error(error: SqlError) -> str:
    """`error` is from a statement that evaluates a table's expressions."""
    if not is_permission_error(error):
        return str(error)
    return (
        f"{error}: grant that to the table's owner. If the owner is a superuser, grant it to "
        "PUBLIC, or to a role with SELECT and INSERT on a table without row security"
    )
