"""Keeps a data API's LSN, and so its ETag, from recurring after a server has lost commits.

The sequence goes back with those commits. Such a loss ends every session, so each session's first
write moves the sequence to the server's clock, in microseconds. Writes are slower than that clock.
A sequence that is ahead, as after a step back of the clock, moves to the clock plus the fewest
whole offsets that exceed it. Later sessions compute the same sum, so the lead does not grow.
"""

from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, LSN_SEQUENCE, ROUTER_LOCK_KEY

_LOCK_KEY = ROUTER_LOCK_KEY + 1
_OFFSET_MICROSECONDS = 10**11
_MIN_LAG_MICROSECONDS = 10**6
"""This margin keeps concurrent calls of `nextval` below the new value."""
_REMAINING_LAG_MICROSECONDS = 250_000
"""A smaller step back of the clock, or difference between two servers' clocks, adds no offset."""
_MAX_VALUE = 9 * 10**15
"""Leaves 7 trillion writes below 2**53, from which a JSON number can lose digits."""
# A write itself needs only one of these privileges.
_MAY_SET = (
    f"has_sequence_privilege('{LSN_SEQUENCE}', 'UPDATE') "
    f"AND has_sequence_privilege('{LSN_SEQUENCE}', 'USAGE, SELECT')"
)
_SET_VALUE = f"""
SELECT setval('{LSN_SEQUENCE}', (target - {_REMAINING_LAG_MICROSECONDS})::int8)
FROM (
    SELECT coalesce(pg_sequence_last_value('{LSN_SEQUENCE}'), 0) AS lsn,
        extract(epoch FROM clock_timestamp())::numeric * 1000000 AS clock
    WHERE {_MAY_SET} OFFSET 0
) sample, LATERAL (
    SELECT clock + {_OFFSET_MICROSECONDS} * ceil(greatest(lsn - clock, 0) / {_OFFSET_MICROSECONDS})
) shifted (target)
WHERE target - lsn > {_MIN_LAG_MICROSECONDS} AND target < {_MAX_VALUE}
"""

ADVANCE_SEQUENCE = [
    "SET LOCAL search_path = pg_catalog, pg_temp",
    "SET LOCAL synchronous_commit = off",  # The write's own commit flushes this one.
    f"SELECT pg_advisory_xact_lock_shared({CUTOVER_LOCK_KEY})",
    f"SELECT pg_advisory_xact_lock({_LOCK_KEY})",
    _SET_VALUE,
]
