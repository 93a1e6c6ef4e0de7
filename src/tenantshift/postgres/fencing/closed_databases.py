"""Keeps direct clients out of a primary whose data is old, or may be.

Two mechanisms do that. `ALLOW_CONNECTIONS false` needs no configuration, and survives restarts.
The admission file, which `pg_hba.conf` includes, is reset before PostgreSQL starts, so it also
covers the time before an agent has seen the server. A database whose row in `pg_database` is locked
gets a `LoginBlock` instead of the first, or else a rule in `pg_hba.conf`.
"""

import contextlib
from collections.abc import Collection
from typing import NamedTuple

from tenantshift.postgres.fencing.hba_rules import (
    list_rejected_databases,
    reject_database,
    remove_rejection,
)
from tenantshift.postgres.fencing.login_block import LoginBlock
from tenantshift.postgres.sql.catalog_text import has_invalid_bytes
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.postgres.sql.session import SqlBusyError, SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import ADMISSION_FILE_SETTING
from tenantshift.protocol.types import LogPosition

ALL_DATABASES = "all"
"""The contents of the admission file once the server has been checked."""
TERMINATE_CLIENTS = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_database d ON d.oid = datid
WHERE backend_type = 'client backend' AND {condition}
"""

# A primary with old data usually has no standby that follows it.
_LOCAL_COMMIT = "SET LOCAL synchronous_commit = local"
_IS_SUPERUSER_TABLE_QUERY = """
SELECT EXISTS (SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner
    WHERE c.oid = to_regclass(%s) AND relkind = 'r' AND rolsuper)
"""
# Such a commit holds the lock of the ledger's row, and never ends on a superseded primary.
_TERMINATE_WAITING_AGENTS = f"""
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE wait_event = 'SyncRep' AND starts_with(application_name, '{APPLICATION_NAME} ')
"""
_OPEN_DATABASES_QUERY = """
SELECT datname FROM pg_database
WHERE datallowconn AND NOT datistemplate AND datname NOT IN (current_database(), 'postgres')
"""
# ALTER DATABASE would wait for a locked row, and fail for the rest of an interrupted DROP.
_CLOSE_UNLOCKED_DATABASES = f"""
WITH closed AS (
    UPDATE pg_database SET datallowconn = false
    WHERE datname = ANY(ARRAY({_OPEN_DATABASES_QUERY} FOR NO KEY UPDATE SKIP LOCKED))
    RETURNING datname)
INSERT INTO {{table}} SELECT datname, '', {{timeline}} FROM closed
"""
_SET_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '100ms'"


class DatabaseClosure(NamedTuple):
    """The databases that were closed for one reason.

    `table` lists them. A disk can be too old to have the agents' schema, so it is in
    `information_schema`, in which only superusers can create objects. `standby` is NULL in the
    row for a `LoginBlock`.
    """

    table_name: str

    @property
    def table(self) -> str:
        return f"information_schema.{self.table_name}"

    async def close_databases(
        self,
        session: SqlSession,
        timeline: int,
        standbys: Collection[str] = (),
        precondition: str = "SELECT",
    ) -> None:
        """Close nothing if the statement `precondition` fails. `standbys` are the cause."""
        names = [name for (name,) in await session.fetch_rows(_OPEN_DATABASES_QUERY)]
        new_standbys = {*standbys} - await self.list_standbys(session, timeline)
        # The lock keeps an agent from skipping the rows that the other agent is updating.
        preamble = (
            _LOCAL_COMMIT,
            precondition,
            f"CREATE TABLE IF NOT EXISTS {self.table} (datname name, standby text, timeline int)",
            f"LOCK {self.table} IN EXCLUSIVE MODE",
        )
        if names or new_standbys:
            await session.execute(
                *preamble,
                *(
                    f"INSERT INTO {self.table} VALUES (NULL, {quote_literal(standby)}, {timeline})"
                    for standby in new_standbys
                ),
                _CLOSE_UNLOCKED_DATABASES.format(table=self.table, timeline=timeline),
            )
        if await self._has_table(session):
            condition = f"NOT datallowconn AND d.datname IN (SELECT datname FROM {self.table})"
            await session.execute(TERMINATE_CLIENTS.format(condition=condition))
            for (name,) in await session.fetch_rows(_OPEN_DATABASES_QUERY):
                if not has_invalid_bytes(name):
                    await self._block_logins(session, name, timeline, preamble)

    async def _block_logins(
        self, session: SqlSession, name: str, timeline: int, preamble: Collection[str]
    ) -> None:
        """The next call also terminates the logins that were in progress during this one."""
        block, literal = LoginBlock(session, name), quote_literal(name)
        if await block.has_terminated_sessions():
            return
        if not (was_installed := await block.is_installed()):
            insertion = f"INSERT INTO {self.table} VALUES ({literal}, NULL, {timeline})"
            for is_per_role in (False, True):
                with contextlib.suppress(SqlBusyError):
                    statement = block.build_block(is_per_role)
                    await session.execute(*preamble, _SET_LOCK_TIMEOUT, statement, insertion)
                    break
            else:
                with contextlib.suppress(SqlError):  # The file can be read-only.
                    await reject_database(session, name)
        await session.execute(TERMINATE_CLIENTS.format(condition=f"d.datname = {literal}"))
        if was_installed:
            await block.record_termination()

    async def list_standbys(self, session: SqlSession, first_timeline: int) -> set[str]:
        """Return the `standbys` arguments of `close_databases` since `first_timeline`."""
        if not await self._has_table(session):
            return set()
        query = f"SELECT standby FROM {self.table} WHERE timeline >= %s"
        return {standby for (standby,) in await session.fetch_rows(query, first_timeline)}

    async def has_database(self, session: SqlSession, name: str) -> bool:
        query = f"SELECT FROM {self.table} WHERE datname = %s"
        return await self._has_table(session) and bool(await session.fetch_rows(query, name))

    def build_removal(self, name: str) -> str:
        """Return a statement after which `open_databases` leaves database `name` closed."""
        return f"DELETE FROM {self.table} WHERE datname = {quote_literal(name)}"

    async def open_databases(self, session: SqlSession) -> None:
        """A database that has been renamed since, as a fenced copy is, stays closed."""
        if await self._has_table(session):
            query = f"SELECT datname FROM {self.table} WHERE standby IS NULL"
            blocks = [LoginBlock(session, name) for (name,) in await session.fetch_rows(query)]
            await session.execute(
                _LOCAL_COMMIT,
                f"LOCK {self.table}",
                # This fails if the other agent has added a block meanwhile.
                f"SELECT 1 / (count(*) = {len(blocks)})::int FROM ({query}) blocks",
                "UPDATE pg_database SET datallowconn = true WHERE NOT datallowconn "
                f"AND datname IN (SELECT datname FROM {self.table} WHERE standby IS NOT NULL)",
                *(block.build_removal() for block in blocks),
                f"DROP TABLE {self.table}",
            )

    async def _has_table(self, session: SqlSession) -> bool:
        legacy_table = f"public.{self.table_name}"  # as stored with version 2 of the agents' schema
        if await session.fetch_value(_IS_SUPERUSER_TABLE_QUERY, legacy_table):
            await session.execute(
                _LOCAL_COMMIT, f"ALTER TABLE {legacy_table} SET SCHEMA information_schema"
            )
        return bool(await session.fetch_value(_IS_SUPERUSER_TABLE_QUERY, self.table))


STALE_PRIMARY = DatabaseClosure("tenantshift_stale_primary")
OLD_LEDGER = DatabaseClosure("tenantshift_old_ledger")


async def close_old_disk(session: SqlSession, timeline: int, log_end: LogPosition) -> None:
    """Raise `SqlError` if the ledger no longer ends at `log_end`, the position found to be old."""
    precondition = (
        f"SELECT 1 / (generation = {log_end.generation} AND log_index = {log_end.index})::int "
        "FROM tenantshift.server FOR UPDATE"
    )
    await session.execute(_TERMINATE_WAITING_AGENTS)
    await OLD_LEDGER.close_databases(session, timeline, precondition=precondition)


async def admit_clients(session: SqlSession) -> None:
    """Call this once the server has been checked, and its superseded copies are fenced."""
    await OLD_LEDGER.open_databases(session)
    for name in await list_rejected_databases(session):
        if not await LoginBlock(session, name).is_installed():  # A held copy keeps both.
            await remove_rejection(session, name)
    if path := await session.fetch_value(
        "SELECT current_setting(%s, true)", ADMISSION_FILE_SETTING
    ):
        await session.execute(
            f"COPY (SELECT '{ALL_DATABASES}') TO {quote_literal(path)}", "SELECT pg_reload_conf()"
        )
