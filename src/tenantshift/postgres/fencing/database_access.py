"""Sets `ALLOW_CONNECTIONS`, with or without a superuser."""

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.state.ownership import format_membership_grant

MAX_ATTEMPT_COUNT = 10

CAN_ALTER_DATABASE = """
(pg_has_role(datdba, 'USAGE') OR pg_has_role(datdba, 'MEMBER WITH ADMIN OPTION'))"""
"""An SQL condition on `pg_database`, for the statement of `build_access_change`."""

# Only the owner's rights allow ALTER DATABASE. It ends the session for the rest of an interrupted
# DROP, which admits nobody anyway, and fails if a concurrent change of the row commits.
_CHANGE_ACCESS = f"""
DECLARE selected record;
BEGIN
    FOR selected IN SELECT datname, datdba::regrole AS owner FROM pg_database
        WHERE datname IN ({{names}}) AND datconnlimit <> -2 ORDER BY oid
    LOOP
        FOR attempt IN 1..{MAX_ATTEMPT_COUNT} LOOP
            BEGIN
                {format_membership_grant("selected.owner")}
                EXECUTE format(
                    'ALTER DATABASE %I ALLOW_CONNECTIONS {{is_allowed}}', selected.datname);
                EXIT;
            EXCEPTION WHEN internal_error THEN
                IF attempt = {MAX_ATTEMPT_COUNT} THEN RAISE; END IF;
            END;
        END LOOP;
    END LOOP;
END
"""


def build_access_change(names: str, is_allowed: bool) -> str:
    """Return a statement for the databases in the SQL list `names`, which need not exist."""
    return f"DO {quote_literal(_CHANGE_ACCESS.format(names=names, is_allowed=is_allowed))}"
