"""Closes all databases of a primary whose data is old, or may be.

The start gate does that, whatever is locked. `ALLOW_CONNECTIONS false` is set as well, for an
instance whose rules are not gated, and for a superseded primary whose agent still opens the gate.
"""

from collections.abc import Collection
from typing import NamedTuple

from tenantshift.postgres.fencing.database_access import CAN_ALTER_DATABASE, build_access_change
from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.legacy_markers import build_login_block_removal
from tenantshift.postgres.fencing.start_gate import StartGate
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import APPLICATION_NAME, PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.sql.termination import format_is_terminable
from tenantshift.protocol.types import LogPosition

TERMINATE_CLIENTS = f"""
SELECT pg_terminate_backend(pid) FROM pg_stat_activity a JOIN pg_database d ON d.oid = datid
WHERE backend_type = 'client backend' AND {{condition}} AND {format_is_terminable("a.pid")}
"""

# A primary with old data usually has no standby that follows it.
_LOCAL_COMMIT = "SET LOCAL synchronous_commit = local"
_IS_TRUSTED_TABLE_QUERY = """
SELECT EXISTS (SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner
    WHERE c.oid = to_regclass(%s) AND relkind = 'r' AND (rolsuper OR rolname = session_user))
"""
# Such a commit holds the lock of the ledger's row, and never ends on a superseded primary.
_TERMINATE_WAITING_AGENTS = f"""
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE wait_event = 'SyncRep' AND starts_with(application_name, '{APPLICATION_NAME} ')
"""
_IS_CLOSABLE = f"""NOT datistemplate AND d.datname NOT IN (current_database(), 'postgres')
    AND {CAN_ALTER_DATABASE}"""
_OPEN_DATABASES_QUERY = f"SELECT datname FROM pg_database d WHERE datallowconn AND {_IS_CLOSABLE}"
# ALTER DATABASE would wait for a locked row, and fail for the rest of an interrupted DROP.
_CLOSE_UNLOCKED_DATABASES = f"""
WITH closed AS (
    UPDATE pg_database SET datallowconn = false
    WHERE datname = ANY(ARRAY({_OPEN_DATABASES_QUERY} FOR NO KEY UPDATE SKIP LOCKED))
    RETURNING datname)
INSERT INTO {{table}} SELECT datname, '', {{timeline}} FROM closed
"""
_RECORD_OPEN_DATABASES = f"""
INSERT INTO {{table}} SELECT datname, '', {{timeline}} FROM ({_OPEN_DATABASES_QUERY}) open_databases
"""
_RESTRICTED_SCHEMA = "tenantshift_closures"


class DatabaseClosure(NamedTuple):
    """The databases that were closed for one reason.

    A table lists them. A disk can be too old to have the agents' schema, so it is in
    `information_schema`, in which only superusers can create objects, or else in a schema of its
    own. `standby` is NULL in the row for the login block of an earlier release.
    """

    table_name: str

    def _format_table(self, is_superuser: bool) -> str:
        return f"{'information_schema' if is_superuser else _RESTRICTED_SCHEMA}.{self.table_name}"

    async def close_databases(
        self,
        session: SqlSession,
        timeline: int,
        standbys: Collection[str] = (),
        precondition: str = "SELECT",
    ) -> None:
        """Close nothing if the statement `precondition` fails. `standbys` are the cause."""
        await session.execute(_LOCAL_COMMIT, precondition)
        names = await session.fetch_rows(_OPEN_DATABASES_QUERY)
        new_standbys = {*standbys} - await self.list_standbys(session, timeline)
        table = self._format_table(session.is_superuser)
        if session.is_superuser:
            creation, closure = (
                [],
                [_CLOSE_UNLOCKED_DATABASES.format(table=table, timeline=timeline)],
            )
        else:
            creation = [f"CREATE SCHEMA IF NOT EXISTS {_RESTRICTED_SCHEMA}"]
            closure = [
                _RECORD_OPEN_DATABASES.format(table=table, timeline=timeline),
                build_access_change(f"SELECT datname FROM {table}", is_allowed=False),
            ]
        if names or new_standbys:
            await session.execute(
                _LOCAL_COMMIT,
                precondition,
                *creation,
                f"CREATE TABLE IF NOT EXISTS {table} (datname name, standby text, timeline int)",
                # The lock keeps an agent from skipping the rows that the other agent is updating.
                f"LOCK {table} IN EXCLUSIVE MODE",
                *(
                    f"INSERT INTO {table} VALUES (NULL, {quote_literal(standby)}, {timeline})"
                    for standby in new_standbys
                ),
                *closure,
            )
        if session.is_superuser:
            await (await StartGate.load(session)).close(Audience.CLIENTS)
        await session.execute(TERMINATE_CLIENTS.format(condition=_IS_CLOSABLE))

    async def list_standbys(self, session: SqlSession, first_timeline: int) -> set[str]:
        """Return the `standbys` arguments of `close_databases` since `first_timeline`."""
        if not (table := await self._find_table(session)):
            return set()
        query = f"SELECT standby FROM {table} WHERE timeline >= %s"
        return {standby for (standby,) in await session.fetch_rows(query, first_timeline)}

    async def has_database(self, session: SqlSession, name: str) -> bool:
        table = await self._find_table(session)
        query = f"SELECT FROM {table} WHERE datname = %s"
        return bool(table and await session.fetch_rows(query, name))

    def build_removal(self, server: PostgresServer, name: str) -> str:
        """Return a statement after which `open_databases` leaves database `name` closed."""
        table = self._format_table(server.capabilities.is_superuser)
        return f"DELETE FROM {table} WHERE datname = {quote_literal(name)}"

    async def open_databases(self, session: SqlSession) -> None:
        """A database that has been renamed since, as a fenced copy is, stays closed."""
        if table := await self._find_table(session):
            names = f"SELECT datname FROM {table} JOIN pg_database USING (datname)"
            await session.execute(
                _LOCAL_COMMIT,
                f"LOCK {table}",
                build_access_change(
                    f"{names} WHERE standby IS NOT NULL AND NOT datallowconn", is_allowed=True
                ),
                build_login_block_removal(f"{names} WHERE standby IS NULL", session.is_superuser),
                f"DROP TABLE {table}",
                *[f"DROP SCHEMA {_RESTRICTED_SCHEMA}"] * (not session.is_superuser),
            )

    async def _find_table(self, session: SqlSession) -> str | None:
        legacy_table = f"public.{self.table_name}"  # as stored with version 2 of the agents' schema
        if session.is_superuser and await session.fetch_value(
            _IS_TRUSTED_TABLE_QUERY, legacy_table
        ):
            await session.execute(
                _LOCAL_COMMIT, f"ALTER TABLE {legacy_table} SET SCHEMA information_schema"
            )
        table = self._format_table(session.is_superuser)
        return table if await session.fetch_value(_IS_TRUSTED_TABLE_QUERY, table) else None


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
    if session.is_superuser:
        await (await StartGate.load(session)).open(Audience.CLIENTS)
