"""Keeps a standby from streaming, so that a stale primary cannot overwrite its WAL.

It is used only if the primary's `pg_hba.conf` is read-only. See replication_block.py.
libpq refuses an unknown option. So a prefix disables `primary_conninfo`, survives restarts,
appears in the standby's log, and preserves the operator's value.
"""

import asyncio

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

SUSPENSION_PREFIX = "tenantshift_stale_primary=1 "
POLL_INTERVAL_SECONDS = 0.05

_CONNINFO_QUERY = "SELECT current_setting('primary_conninfo')"
_IS_STREAMING_QUERY = "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE sender_host <> '')"


async def is_streaming_suspended(standby: SqlSession) -> bool:
    return str(await standby.fetch_value(_CONNINFO_QUERY)).startswith(SUSPENSION_PREFIX)


async def set_streaming_suspended(standby: SqlSession, is_suspended: bool) -> None:
    """A suspension waits for the WAL receiver to exit, so `standby` needs a timeout."""
    current = await standby.fetch_value(_CONNINFO_QUERY)
    prefix = SUSPENSION_PREFIX if is_suspended else ""
    expected = prefix + current.removeprefix(SUSPENSION_PREFIX)
    if current != expected:
        await standby.execute(f"ALTER SYSTEM SET primary_conninfo = {quote_literal(expected)}")
        await standby.execute("SELECT pg_reload_conf()")
    while is_suspended and (
        not await is_streaming_suspended(standby) or await standby.fetch_value(_IS_STREAMING_QUERY)
    ):
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
