"""A host whose every psql lacks the restricted mode restores the script of a current pg_dump."""

import contextlib

from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.schema.restore import SchemaRestorer
from tenantshift.postgres.sql import programs
from tenantshift.postgres.sql.server import PostgresServer
from tests.postgres.objects.databases import SOURCE, DatabasePair, open_connection, parse_case
from tests.postgres.support.connections import fetch_value

CASE = parse_case(r"""
-- database options
ENCODING LATIN1 LOCALE 'C'

-- setup
CREATE EXTENSION hstore;
CREATE TABLE "é;(" (id serial PRIMARY KEY, note text DEFAULT E'\n\\restrict a\n');
CREATE TABLE "a
\! false
END" (id int);
CREATE RULE twice AS ON DELETE TO "é;(" DO INSTEAD (SELECT 1; SELECT 2);
CREATE FUNCTION get_sign(int) RETURNS int
    BEGIN ATOMIC SELECT CASE WHEN $1 > 0 THEN 1 END; SELECT 2; END;
CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
""")
DUMP_OPTIONS = "--schema-only", "--quote-all-identifiers", "--restrict-key=key"


async def test_current_dump_is_restored_with_only_an_old_psql(
    servers, versions, tmp_path, monkeypatch
):
    pair, conninfo = DatabasePair(servers, CASE), servers.get_conninfo(SOURCE)
    with open_connection(conninfo) as connection:
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
        connection.execute(
            f"CREATE DATABASE restored TEMPLATE template0 {CASE['database options']}"
        )
    (tmp_path / "psql").write_text("#!/bin/sh\necho 'psql (PostgreSQL) 17.0'; exit 3")
    (tmp_path / "psql").chmod(0o700)
    server = PostgresServer(conninfo_to_dict(conninfo), versions[SOURCE], generation)
    with contextlib.closing(server):
        script = await server.run_client_program("pg_dump", pair.tenant, *DUMP_OPTIONS)
        with monkeypatch.context() as patch:
            patch.setattr(programs, "_INSTALLATION_ROOTS", [])
            patch.setenv("PATH", str(tmp_path))
            await SchemaRestorer(server, bool, contextlib.nullcontext).run_script(
                "restored", script
            )
        assert await server.run_client_program("pg_dump", "restored", *DUMP_OPTIONS) == script
