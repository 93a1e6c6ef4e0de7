"""Refuses physical replication from a primary that may lack WAL which a standby has.

Streaming would overwrite that WAL. Patroni also needs a replication connection before it rewinds or
erases a standby. A rule on the primary covers the standbys that are down, too.
"""

from tenantshift.postgres.fencing.hba_rules import check_hba_loaded, set_hba_rule
from tenantshift.postgres.sql.session import SqlSession

BLOCKING_RULE = "host replication all all reject # tenantshift"

_TERMINATE_SENDERS = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE backend_type = 'walsender' AND datid IS NULL
"""


async def set_replication_blocked(session: SqlSession, is_blocked: bool) -> None:
    """Raise `SqlError` if the instance cannot change or load its `pg_hba.conf`."""
    await set_hba_rule(session, BLOCKING_RULE, is_blocked)
    if is_blocked:
        await session.execute(_TERMINATE_SENDERS)
        await check_hba_loaded(session)
