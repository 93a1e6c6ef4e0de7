"""The view `tenantshift.authid`, which is `pg_authid` as far as the agent can know it.

Without a superuser, its verifiers are those that agents have set or derived. The agent's role and
the vendor's logins then appear as superusers, because moves ignore them in the same way.
"""

from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.state.vendor_objects import IS_SERVICE_ROLE

_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.verifiers (
    role_oid oid PRIMARY KEY, verifier text NOT NULL)"""
_VIEW = """CREATE VIEW tenantshift.authid WITH (security_invoker) AS
SELECT 'pg_authid'::regclass::oid AS tableoid, oid, rolname, rolinherit, rolcreaterole, rolcreatedb,
    rolcanlogin, rolreplication, rolbypassrls, rolconnlimit, rolvaliduntil, {}"""
# `version` changes with the password.
_SUPERUSER_COLUMNS = "rolsuper, rolpassword, xmin::text AS version FROM pg_authid"
_RESTRICTED_COLUMNS = f"""rolsuper OR {IS_SERVICE_ROLE} AS rolsuper, verifier AS rolpassword,
    coalesce(v.xmin::text, 'unknown') AS version
FROM pg_roles LEFT JOIN tenantshift.verifiers v ON role_oid = oid"""
# `ALTER ROLE` computes the hash of an empty password, with the verifier's iteration count.
_SET_VERIFIER = """
IF current_setting('is_superuser')::bool THEN
    UPDATE pg_authid SET rolpassword = {verifier} WHERE rolname = {name};
ELSE
    ALTER ROLE {identifier} PASSWORD {verifier};
    {record};
END IF;
"""

IS_UNNAMED_GRANTOR = """(grantor = 10 OR NOT current_setting('is_superuser')::bool
    AND pg_get_userbyid(grantor) = session_user)"""
"""An SQL condition on `pg_auth_members`: the agent's own GRANT would record this grantor."""


def build_role_catalog(is_superuser: bool) -> list[str]:
    columns = _SUPERUSER_COLUMNS if is_superuser else _RESTRICTED_COLUMNS
    return [_TABLE, "DROP VIEW IF EXISTS tenantshift.authid", _VIEW.format(columns)]


def build_verifier_record(role: str, verifier: str | None, replaced: str | None = None) -> str:
    """Return a statement that stores what the server has for `role`. None means unknown.

    With `replaced`, it keeps a verifier that has been stored since that one was read.
    """
    oid = f"SELECT oid FROM pg_roles WHERE rolname = {quote_literal(role)}"
    is_replaced = f"coalesce(stored.verifier = {quote_literal(replaced)}, true)"
    if verifier is None:
        return (
            f"DELETE FROM tenantshift.verifiers stored WHERE role_oid = ({oid}) AND {is_replaced}"
        )
    return (
        f"INSERT INTO tenantshift.verifiers AS stored SELECT oid, {quote_literal(verifier)} "
        f"FROM ({oid}) r ON CONFLICT (role_oid) DO UPDATE SET verifier = excluded.verifier "
        f"WHERE {is_replaced}"
    )


def build_verifier_change(role: str, verifier: str | None) -> str:
    """Return a statement that gives `role` the password hash `verifier`."""
    statements = _SET_VERIFIER.format(
        name=quote_literal(role),
        identifier=quote_identifier(role),
        verifier=quote_literal(verifier),
        record=build_verifier_record(role, verifier),
    )
    return f"DO {quote_literal(f'BEGIN {statements} END')}"
