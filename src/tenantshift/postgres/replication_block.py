"""Refuses physical replication from a primary that may lack WAL which a standby has.

Streaming would overwrite that WAL. Patroni also needs a replication connection before it rewinds or
erases a standby. A rule on the primary covers the standbys that are down, too.
"""

import asyncio
import shlex

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.session import SqlError, SqlSession

BLOCKING_RULE = "host replication all all reject # tenantshift"
POLL_INTERVAL_SECONDS = 0.01

_FILE_QUERY = """
SELECT path, position(convert_to(%s, 'UTF8') IN pg_read_binary_file(path)) > 0, pg_conf_load_time()
FROM current_setting('hba_file') path
"""
_ERROR_QUERY = "SELECT min(error) FROM pg_hba_file_rules"
_TERMINATE_SENDERS = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE backend_type = 'walsender' AND datid IS NULL
"""


async def set_replication_blocked(session: SqlSession, is_blocked: bool) -> None:
    """Raise `SqlError` if the instance cannot change or load its `pg_hba.conf`."""
    ((path, has_rule, load_time),) = await session.fetch_rows(_FILE_QUERY, BLOCKING_RULE)
    if has_rule != is_blocked:
        scripts = [f"1i {BLOCKING_RULE}"] * is_blocked + [f"/^{BLOCKING_RULE}$/d"]
        options = " ".join(f"-e {shlex.quote(script)}" for script in scripts)
        program = f'file=$(readlink -f {shlex.quote(path)}) && sed -i {options} "$file"'
        program += ' && sync "$file"'
        await session.execute(
            f"COPY (SELECT WHERE false) TO PROGRAM {quote_literal(program)}",
            "SELECT pg_reload_conf()",
        )
        while await session.fetch_value("SELECT pg_conf_load_time()") == load_time:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    if is_blocked:
        await session.execute(_TERMINATE_SENDERS)
        if error := await session.fetch_value(_ERROR_QUERY):
            raise SqlError(f"PostgreSQL does not load {path}: {error}")
