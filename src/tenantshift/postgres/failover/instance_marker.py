"""Keeps one PostgreSQL instance from becoming two servers, through two of its databases.

A setting, which every database can read, marks the one that has the schema `tenantshift`.
An agent without a superuser cannot store that setting, so its schema is always in `postgres`.
"""

import contextlib

from tenantshift.postgres.failover.takeover import build_ownership_error
from tenantshift.postgres.sql.capabilities import RESTRICTED_MAINTENANCE_DATABASE
from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.plpgsql import plan_plpgsql_installation
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import ConnectionFailedError, SqlSession
from tenantshift.postgres.state.ledger_store import read_identity

_SETTING = "tenantshift.has_ledger"  # Only a superuser can set an unknown parameter.
_MARKED_DATABASES_QUERY = f"""
SELECT datname FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
WHERE setrole = 0 AND '{_SETTING}=on' = ANY(setconfig) AND datallowconn
"""
# `DROP SCHEMA` leaves the mark, so only its `xmin` shows that the database has a new ledger.
_OTHER_MARKS_QUERY = f"""
SELECT ARRAY(
    SELECT (oid, s.xmin) FROM pg_db_role_setting s JOIN pg_database ON oid = setdatabase
    WHERE '{_SETTING}=on' = ANY(setconfig) AND datname <> current_database() ORDER BY oid)::text
"""
_MARK_CHECK = f"""
BEGIN
    IF ({_OTHER_MARKS_QUERY}) <> {{}} THEN
        RAISE 'another server is being added on this PostgreSQL instance';
    END IF;
END
"""


def _build_mark(database: str) -> str:
    return f"ALTER DATABASE {quote_identifier(database)} SET {_SETTING} = 'on'"


async def plan_instance_claim(host: PrimaryHost) -> list[str]:
    """Return the first statements of the transaction that creates a ledger.

    They fail if another database has got one since this call. An advisory lock would apply to only
    one database, and this lock of a shared catalog blocks no `ALTER ... SET`.
    """
    marks = await host.session.fetch_value(_OTHER_MARKS_QUERY)
    await refuse_other_ledgers(host)
    if not host.capabilities.is_superuser:
        return await plan_plpgsql_installation(host.session)
    return [
        "LOCK pg_db_role_setting IN SHARE UPDATE EXCLUSIVE MODE",
        *await plan_plpgsql_installation(host.session),
        f"DO {quote_literal(_MARK_CHECK.format(quote_literal(marks)))}",
        _build_mark(host.session.info.dbname),
    ]


async def mark_instance(server: PostgresServer) -> None:
    database = server.maintenance_database
    if server.capabilities.is_superuser and database not in await server.fetch_column(
        _MARKED_DATABASES_QUERY
    ):
        await server.execute(_build_mark(database))


async def refuse_other_ledgers(host: PrimaryHost) -> None:
    for (database,) in await host.session.fetch_rows(_MARKED_DATABASES_QUERY):
        await _refuse_ledger(host, database)
    with contextlib.suppress(ConnectionFailedError):  # Then no agent can use it either.
        await _refuse_ledger(host, RESTRICTED_MAINTENANCE_DATABASE)


async def _refuse_ledger(host: PrimaryHost, database: str) -> None:
    if database != host.session.info.dbname:
        session = await SqlSession.connect(host.parameters | {"dbname": database})
        with contextlib.closing(session):
            if stored := await read_identity(session):
                raise build_ownership_error(session, stored)
