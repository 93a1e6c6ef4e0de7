"""Keeps direct clients out of a primary whose data is old, or may be.

Two mechanisms do that. `ALLOW_CONNECTIONS false` needs no configuration, and survives restarts.
The admission file, which `pg_hba.conf` includes, is reset before PostgreSQL starts, so it also
covers the time before an agent has seen the server.
"""

from collections.abc import Collection
from typing import NamedTuple

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.server import APPLICATION_NAME
from tenantshift.postgres.session import SqlSession
from tenantshift.postgres.settings_check import ADMISSION_FILE_SETTING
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


class DatabaseClosure(NamedTuple):
    """The databases that were closed for one reason.

    `table` lists them. A disk can be too old to have the agents' schema, so it is in
    `information_schema`, in which only superusers can create objects.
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
        if names or new_standbys:
            await session.execute(
                _LOCAL_COMMIT,
                precondition,
                f"CREATE TABLE IF NOT EXISTS {self.table} "
                "(datname name, standby text, timeline int)",
                f"INSERT INTO {self.table} SELECT datname, '', {timeline} "
                f"FROM ({_OPEN_DATABASES_QUERY}) open_databases",
                *(
                    f"INSERT INTO {self.table} VALUES (NULL, {quote_literal(standby)}, {timeline})"
                    for standby in new_standbys
                ),
                *(_build_access_statement(name, is_allowed=False) for name in names),
            )
        if await self._has_table(session):
            condition = f"NOT datallowconn AND d.datname IN (SELECT datname FROM {self.table})"
            await session.execute(TERMINATE_CLIENTS.format(condition=condition))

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
            query = f"SELECT DISTINCT datname FROM {self.table} JOIN pg_database USING (datname)"
            rows = await session.fetch_rows(query)
            statements = [_build_access_statement(name, is_allowed=True) for (name,) in rows]
            await session.execute(_LOCAL_COMMIT, *statements, f"DROP TABLE {self.table}")

    async def _has_table(self, session: SqlSession) -> bool:
        legacy_table = f"public.{self.table_name}"  # as stored with version 2 of the agents' schema
        if await session.fetch_value(_IS_SUPERUSER_TABLE_QUERY, legacy_table):
            await session.execute(
                _LOCAL_COMMIT, f"ALTER TABLE {legacy_table} SET SCHEMA information_schema"
            )
        return bool(await session.fetch_value(_IS_SUPERUSER_TABLE_QUERY, self.table))


STALE_PRIMARY = DatabaseClosure("tenantshift_stale_primary")
OLD_LEDGER = DatabaseClosure("tenantshift_old_ledger")


def _build_access_statement(database: str, is_allowed: bool) -> str:
    return f"ALTER DATABASE {quote_identifier(database)} ALLOW_CONNECTIONS {is_allowed}"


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
    if path := await session.fetch_value(
        "SELECT current_setting(%s, true)", ADMISSION_FILE_SETTING
    ):
        await session.execute(
            f"COPY (SELECT '{ALL_DATABASES}') TO {quote_literal(path)}", "SELECT pg_reload_conf()"
        )
