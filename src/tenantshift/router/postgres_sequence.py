"""Keeps a data API's LSN, and so its ETag, from recurring after a server has lost commits.

The sequence goes back with those commits. Such a loss ends every session, so each session's first
write moves the sequence to the server's clock, in microseconds. Writes are slower than that clock.
If the clock has stepped back, the sequence advances by a random amount instead.
"""

from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, LSN_CLOCK, LSN_SEQUENCE, ROUTER_LOCK_KEY

_LOCK_KEY = ROUTER_LOCK_KEY + 1
# The margin keeps concurrent calls of `nextval` below the new value.
_IS_BEHIND = f"coalesce(pg_sequence_last_value('{LSN_SEQUENCE}'), 0) < {LSN_CLOCK} - 1000000"
_IS_AHEAD = (
    f"pg_sequence_last_value('{LSN_SEQUENCE}') > extract(epoch FROM clock_timestamp()) * 1e6"
)
_RANDOM_STEP = "(1e6 + random() * 4e9)::int8"
# A write itself needs only one of these privileges.
_MAY_SET = (
    f"has_sequence_privilege('{LSN_SEQUENCE}', 'UPDATE') "
    f"AND has_sequence_privilege('{LSN_SEQUENCE}', 'USAGE, SELECT')"
)

ADVANCE_SEQUENCE = [
    "SET LOCAL search_path = pg_catalog, pg_temp",
    "SET LOCAL synchronous_commit = off",  # The write's own commit flushes this one.
    f"SELECT pg_advisory_xact_lock_shared({CUTOVER_LOCK_KEY})",
    f"SELECT pg_advisory_xact_lock({_LOCK_KEY})",
    f"SELECT setval('{LSN_SEQUENCE}', {LSN_CLOCK}) "
    f"WHERE CASE WHEN {_MAY_SET} THEN {_IS_BEHIND} END",
    f"SELECT setval('{LSN_SEQUENCE}', pg_sequence_last_value('{LSN_SEQUENCE}') + {_RANDOM_STEP}) "
    f"WHERE CASE WHEN {_MAY_SET} THEN {_IS_AHEAD} END",
]
