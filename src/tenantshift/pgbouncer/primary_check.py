"""The query with which PgBouncer checks a server connection, after its login and before each use.

If no client waits when a check ends, PgBouncer gives that connection to a later client without
another check. So a check is a lease, which the server enforces. See journal/postgres-reads.md.
"""

from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

MAX_CHECK_AGE_SECONDS = PRIMARY_LEASE_SECONDS - 1
"""Leaves PgBouncer a second to use or close a connection before the server ends it."""

_CHECK_AGE = "clock_timestamp()-now()"  # All transactions of one query have the same now().
_CONFIRM_PRIMARY = (
    "SET LOCAL synchronous_commit=on;SELECT pg_logical_emit_message(true,'tenantshift','')"
)
_STATEMENTS = (
    "SET exit_on_error=on",  # PgBouncer ignores an error that does not end the session.
    "BEGIN READ WRITE",  # fails on a standby
    f"{_CONFIRM_PRIMARY} WHERE current_setting('synchronous_standby_names')<>''",
    "COMMIT AND CHAIN",
    # Repeat a slow commit: a cancelled wait for the standbys also ends in success.
    f"{_CONFIRM_PRIMARY} WHERE {_CHECK_AGE}>'10ms'",
    "COMMIT",
    # End the session when the lease expires, or at once through an invalid value.
    "SELECT set_config('idle_session_timeout',"
    f"CASE WHEN age<{MAX_CHECK_AGE_SECONDS} THEN {PRIMARY_LEASE_SECONDS}-age||'s' "
    f"ELSE 'expired' END,false) FROM extract(epoch FROM {_CHECK_AGE}) age",
    "RESET exit_on_error",
)
PRIMARY_CHECK = ";".join(_STATEMENTS)
"""PgBouncer cannot send more than 506 bytes, so `protocol.postgres.CONFIRM_PRIMARY` is too long."""
