"""Renames a source's database in a transaction of its own, directly before the handoff's.

`ALTER DATABASE ... SET` resolves the name, waits for the lock of a rename, and then changes the
database under any name. So only a later transaction's check of the properties sees that change.
"""

import contextlib

from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.lifecycle.copies import build_forced_rename, build_rename_statements
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.state.names import Rename, build_name_update
from tenantshift.postgres.state.ownership import build_ownership_statement
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import CopyId, CopyRole

# The handoff's transaction replaces the row, and thereby clears `is_frozen`.
_INTERRUPTED_QUERY = """
SELECT tenant, epoch, name, original_name FROM tenantshift.databases
WHERE is_frozen AND name <> original_name AND name ~ '[.]old$'
"""


class HandoffRename:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self.pending: Rename | None = None
        """It has committed, but its handoff has not. `DatabaseNames` has the earlier name."""

    async def commit_rename(self, rename: Rename, preamble: list[str], check: str) -> None:
        """The database stays frozen. Nothing changes if `preamble` or `check` fails."""
        name, new_name = rename.entry.name, rename.new_entry.name
        await self._server.execute(
            *preamble,
            *build_rename_statements(name, new_name, is_allowed=False),
            build_ownership_statement(new_name, is_active=False),
            build_name_update(rename.copy, new_name),
            check,
        )
        self.pending = rename
        reach_failpoint("postgres.after_handoff_rename")

    async def revert_pending(self) -> None:
        if rename := self.pending:
            try:
                await self._restore_name(rename.copy, rename.new_entry.name, rename.entry.name)
            except SqlError as error:  # The next generation reads the stored name.
                raise UnavailableError(f"cannot rename copy {rename.copy} back: {error}") from None
            self.pending = None

    async def revert_interrupted(self, state: LedgerState) -> None:
        """Revert what earlier generations left. Call this before `DatabaseNames.load`."""
        for tenant, epoch, name, original_name in await self._server.fetch_rows(_INTERRUPTED_QUERY):
            if state.get_role(copy := CopyId(tenant, epoch)) is CopyRole.ACTIVE:
                with contextlib.suppress(SqlError):  # `restore_original_names` repeats it.
                    await self._restore_name(copy, name, original_name)

    async def _restore_name(self, copy: CopyId, name: str, new_name: str) -> None:
        """The tenant gets its owner back even if another database has taken `new_name`."""
        await self._server.execute(build_ownership_statement(name, is_active=True))
        await self._server.execute(
            build_forced_rename(name, new_name, is_allowed=False),
            build_name_update(copy, new_name),
        )
