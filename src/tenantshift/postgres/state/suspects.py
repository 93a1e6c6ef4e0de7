"""The table of unmanaged databases that an agent has closed, because they may be old copies."""

from tenantshift.postgres.sql.server import PostgresServer

SUSPECT_TABLE = "tenantshift.suspect_databases"


async def list_suspect_databases(server: PostgresServer) -> list[str]:
    query = f"SELECT datname FROM pg_database JOIN {SUSPECT_TABLE} ON database_oid = oid"
    return await server.fetch_column(query)
