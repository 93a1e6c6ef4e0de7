"""Installs PL/pgSQL in the maintenance database, because the agents' DO blocks need it."""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession


async def plan_plpgsql_installation(server: PostgresServer | SqlSession) -> list[str]:
    """Only superusers get the language where it had been dropped."""
    if await server.fetch_rows("SELECT FROM pg_language WHERE lanname = 'plpgsql'"):
        return []
    return ["CREATE EXTENSION plpgsql", "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC"]


async def install_plpgsql(server: PostgresServer) -> None:
    if statements := await plan_plpgsql_installation(server):
        try:
            await server.execute(*statements)
        except SqlError:
            if await plan_plpgsql_installation(server):  # Otherwise a concurrent call was first.
                raise
