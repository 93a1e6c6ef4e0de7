"""Keeps a handoff from committing over a revocation that the target has not received.

A transaction in any database can change a role, so the fence does not exclude it.
"""

import hashlib
import json

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.protocol.postgres import DatabaseRole, RoleKind

# The statement has only a digest of the hashes, because the server logs it if it fails.
# to_jsonb reads the membership options that PostgreSQL 16 added.
_CHECK = """BEGIN
IF '\\x{digest}' <> (
    SELECT sha256(textsend(coalesce(string_agg(
        concat_ws(' ', rolcanlogin, coalesce(rolpassword, ''), coalesce(rolvaliduntil, 'infinity')),
        ',' ORDER BY rolname), '')))
    FROM tenantshift.authid WHERE rolname = ANY(ARRAY[{names}]::name[]))
THEN RAISE 'a login or a password changed during the cutover: move the tenant again';
ELSIF EXISTS (
    SELECT FROM json_array_elements({memberships}) expected WHERE NOT EXISTS (
        SELECT FROM tenantshift.authid r JOIN pg_auth_members m ON member = r.oid
        WHERE rolname = (expected ->> 0)::name AND pg_get_userbyid(roleid) = expected ->> 1
            AND coalesce((to_jsonb(m) -> (expected ->> 2))::bool,
                expected ->> 2 = 'set_option' OR rolinherit) OFFSET 0))
THEN RAISE 'a membership was revoked during the cutover: move the tenant again';
END IF; END"""


def build_revocation_check(roles: list[DatabaseRole]) -> str:
    """Return a statement that fails if one of `roles` has another login or fewer memberships."""
    logins = [role for role in roles if role.needs_equal_password or role.kind is RoleKind.PUBLIC]
    text = ",".join(
        f"{'t' if role.can_log_in else 'f'} {role.verifier or ''} {role.valid_until}"
        for role in logins
    )
    memberships = [
        (role.name, grant.group, f"{option.lower()}_option")
        for role in roles
        for grant in role.grants
        for option in grant.options
    ]
    check = _CHECK.format(
        digest=hashlib.sha256(text.encode()).hexdigest(),
        names=", ".join(quote_literal(role.name) for role in logins),
        memberships=quote_literal(json.dumps(memberships, ensure_ascii=False)),
    )
    return f"DO {quote_literal(check)}"
