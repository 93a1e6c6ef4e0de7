"""Translates grants between the versions that have the privilege MAINTAIN and the older ones."""

import re

from tenantshift.postgres.schema.script import STATEMENT_PREFIX, split_script

FIRST_MAINTAIN_VERSION = 17

OWNER_MAINTAIN_SCRIPT = f"""
DO $$ DECLARE statement text; BEGIN
    IF current_setting('server_version_num')::int < {FIRST_MAINTAIN_VERSION}0000 THEN
        RETURN;
    END IF;
    FOR statement IN
        SELECT format('GRANT MAINTAIN ON %s TO %s', oid::regclass, relowner::regrole) FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'm', 'p', 'f') AND relacl IS NOT NULL
            AND NOT EXISTS (SELECT FROM aclexplode(nullif(relacl, '{{}}'))
                            WHERE grantee = relowner AND privilege_type = 'MAINTAIN')
    LOOP EXECUTE statement; END LOOP;
END $$;
"""
"""Follows the dump of an older version, in which an owner needs no privilege for REFRESH."""

_PRIVILEGE_LIST = re.compile(
    STATEMENT_PREFIX
    + rb'((?:ALTER DEFAULT PRIVILEGES (?:"[^"]*"|[A-Z ])*?)?(?:GRANT|REVOKE) )([A-Z,]+) ON TABLE'
)


def omit_maintain_privilege(script: bytes) -> bytes:
    """Return `script` for a version that lacks the privilege."""
    if b"MAINTAIN" not in script:
        return script
    return b"".join(map(_omit_from_statement, split_script(script)))


def _omit_from_statement(statement: bytes) -> bytes:
    match = _PRIVILEGE_LIST.match(statement)
    if not match:
        return statement
    if privileges := [name for name in match[2].split(b",") if name != b"MAINTAIN"]:
        return statement[: match.start(2)] + b",".join(privileges) + statement[match.end(2) :]
    return statement[: match.start(1)]
