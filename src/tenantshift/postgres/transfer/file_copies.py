"""Decides when CREATE DATABASE may copy a template's files instead of logging their pages.

That halves its CPU time on the primary and on each standby. But its WAL record only names the
template, so a replay is right only while the template is as it was. The strategy is therefore used
only while `fsync` is off, when any restart erases the server. No template is dropped in that state,
and each instance leaves it with a restartpoint and without a running base backup.
See journal/design/file-copy.md.
"""

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.sync_phases import OPEN_PHASE_SETTING, SyncPhase
from tenantshift.protocol.types import SyncState

# With an archive, a backup that no instance can see could be in progress.
_IS_SAFE_QUERY = f"""
SELECT current_setting('{OPEN_PHASE_SETTING}', true) = '{SyncPhase.UNSYNCED}'
    AND current_setting('fsync') = 'off' AND current_setting('archive_mode') = 'off'
"""


async def may_copy_files(server: PostgresServer, ledger: LocalLedger) -> bool:
    """Call before and after the statement. If the second result is False, drop the database."""
    if ledger.state.sync_state is not SyncState.UNSYNCED:
        return False
    (is_safe,) = await server.fetch_column(_IS_SAFE_QUERY)
    return bool(is_safe) and ledger.state.sync_state is SyncState.UNSYNCED
