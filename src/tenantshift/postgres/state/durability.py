"""Finds the setting by which a promotion can lose a server's acknowledged commits."""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.problems import ASYNCHRONOUS_COMMITS, Problem
from tenantshift.protocol.types import FLUSHING_COMMIT_LEVELS

# The agent's sessions override synchronous_commit, so it is read from the configuration files.
_SETTINGS_QUERY = """
SELECT current_setting('synchronous_standby_names'), coalesce(
    (SELECT lower(setting) FROM pg_file_settings WHERE lower(name) = 'synchronous_commit'
     AND error IS NULL ORDER BY seqno DESC LIMIT 1), 'on')
"""


async def _read_settings(primary: PostgresServer | SqlSession) -> tuple[str, str]:
    """Without a superuser, only a new session shows `synchronous_commit`, so an agent checks it."""
    rights = primary.capabilities if isinstance(primary, PostgresServer) else primary
    if rights.is_superuser:
        return (await primary.fetch_rows(_SETTINGS_QUERY))[0]
    ((standby_names,),) = await primary.fetch_rows("SHOW synchronous_standby_names")
    defaults = await primary.read_default_settings() if isinstance(primary, PostgresServer) else {}
    return standby_names, defaults.get("synchronous_commit", "on")


async def find_durability_problem(
    primary: PostgresServer | SqlSession, name: str
) -> Problem | None:
    """Check the primary of server `name`, which has standbys."""
    standby_names, commit_level = await _read_settings(primary)
    if not standby_names:
        cause, fix = "synchronous_standby_names is empty", "make a standby synchronous"
    elif commit_level not in FLUSHING_COMMIT_LEVELS:
        cause, fix = f"synchronous_commit = {commit_level}", "set synchronous_commit = on"
    else:
        return None
    return Problem(
        kind=ASYNCHRONOUS_COMMITS,
        message=f"a promotion on server {name} can lose acknowledged commits, because {cause}",
        next_step=f"{fix}, or accept that with `--durability asynchronous` in `server add` or "
        '`server set`, or with durability = "asynchronous" in the fleet file',
        is_critical=True,
        blocks_imports=True,
    )
