"""Keeps one PostgreSQL instance from becoming two servers, through two of its databases.

A setting, which every database can read, marks the one that has the schema `tenantshift`.
"""

import contextlib

from tenantshift.postgres.hosts import PrimaryHost
from tenantshift.postgres.ledger_store import read_identity
from tenantshift.postgres.quoting import quote_identifier
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession
from tenantshift.postgres.takeover import build_ownership_error

_SETTING = "tenantshift.has_ledger"  # Only a superuser can set an unknown parameter.
_MARKED_DATABASES_QUERY = f"""
SELECT datname FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
WHERE setrole = 0 AND '{_SETTING}=on' = ANY(setconfig) AND datallowconn
"""


async def mark_instance(server: PostgresServer) -> None:
    database = server.maintenance_database
    if database not in await server.fetch_column(_MARKED_DATABASES_QUERY):
        await server.execute(f"ALTER DATABASE {quote_identifier(database)} SET {_SETTING} = 'on'")


async def refuse_other_ledgers(host: PrimaryHost) -> None:
    for (database,) in await host.session.fetch_rows(_MARKED_DATABASES_QUERY):
        if database != host.session.info.dbname:
            session = await SqlSession.connect(host.parameters | {"dbname": database})
            with contextlib.closing(session):
                if stored := await read_identity(session):
                    raise build_ownership_error(session, stored)
