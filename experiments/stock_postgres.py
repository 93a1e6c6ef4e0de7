"""Shows behaviours of stock PostgreSQL, with no tenantshift process and no move.

Run `python -m experiments.stock_postgres` as root; TEST_POSTGRES_VERSION selects the version.
See journal/design/durability.md, file-budget.md and crashed-primary-wal.md.
"""

import contextlib
import shutil

import psycopg

from tenantshift.verification.polling import wait_until
from tests.postgres.instance.test_wal_damage import POSITION_QUERY, zero_wal
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import SERVICE_USER, run_external_server
from tests.support.mounts import mount_file_system

REFUSE_DDL = """
CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''refused''; END';
CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse();
CREATE EVENT TRIGGER refuse_rewrite ON table_rewrite EXECUTE FUNCTION refuse()
"""
FILE_CREATING_STATEMENTS = {
    "INSERT into 100 tables": [
        f"INSERT INTO t{n} SELECT generate_series(1, 999)" for n in range(100)
    ],
    "VACUUM of 100 tables": [f"VACUUM t{n}" for n in range(100)],
    "1,000 TRUNCATEs in savepoints": ["BEGIN", *["SAVEPOINT s; TRUNCATE t0"] * 1000],
    "100 held cursors": [
        "SET work_mem = 64",
        *(f"DECLARE c{n} CURSOR WITH HOLD FOR SELECT generate_series(1, 9999)" for n in range(100)),
    ],
}


def end_commit_waits():
    """The synchronous standby is promoted, so it never receives a later commit."""
    with run_external_server() as (primary, standby), primary.connect() as reader:
        reader.execute("CREATE TABLE item (ending text)")
        primary.change_setting("synchronous_standby_names", "*")
        wait_until(lambda: fetch_value(reader, "SHOW synchronous_standby_names"), "it is loaded")
        reader.execute("INSERT INTO item VALUES ('replicated')")
        standby.promote()
        for ending in ("cancel request", "pg_cancel_backend", "pg_terminate_backend"):
            with contextlib.closing(primary.connect()) as writer:
                writer.pgconn.send_query(f"INSERT INTO item VALUES ('{ending}')".encode())
                pid = writer.info.backend_pid
                query = "SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = %s"
                wait_until(lambda: fetch_value(reader, query, pid), "the commit waits")  # noqa: B023
                if ending == "cancel request":
                    writer.cancel()
                else:
                    reader.execute(f"SELECT {ending}({pid})")
                reply = psycopg.pq.ExecStatus(writer.pgconn.get_result().status).name
            query = "SELECT count(*) FROM item WHERE ending = %s"
            wait_until(lambda: fetch_value(reader, query, ending), "others see the row")  # noqa: B023
            with standby.connect() as promoted:
                stored_count = fetch_value(promoted, query, ending)
            print(f"{ending}: the client gets {reply}, others see the row, {stored_count=}")


def create_files_without_ddl():
    def count_files():
        return sum(1 for _ in (primary.pgdata / "base").rglob("*"))

    with run_external_server(standby_count=0) as (primary,), primary.connect() as superuser:
        superuser.execute("CREATE ROLE tenant; GRANT ALL ON SCHEMA public TO tenant")
        tables = ";".join(f"CREATE TABLE t{n} (id int)" for n in range(100))
        superuser.execute(f"SET ROLE tenant; {tables}; RESET ROLE; {REFUSE_DDL}")
        for description, statements in FILE_CREATING_STATEMENTS.items():
            with contextlib.closing(primary.connect()) as tenant:
                tenant.execute("SET ROLE tenant")
                earlier_count = count_files()
                for statement in statements:
                    tenant.execute(statement)
                print(f"{description}: {count_files() - earlier_count} more files")


def limit_inodes():
    with run_external_server(standby_count=0) as (primary,), primary.connect() as connection:
        directory = primary.data_directory / "limited"
        with mount_file_system(directory, "--types=tmpfs", "--options=nr_inodes=500", "tmpfs"):
            shutil.chown(directory, SERVICE_USER)
            connection.execute(f"CREATE TABLESPACE limited LOCATION '{directory}'")
            try:
                for index in range(1000):
                    connection.execute(f"CREATE TABLE t{index} () TABLESPACE limited")
            except psycopg.errors.DiskFull:
                print(
                    f"with 500 inodes, table {index} fails, and",
                    fetch_value(connection, "SELECT 'it serves'"),
                )


def keep_truncation_of_damaged_wal():
    with run_external_server(standby_count=0) as (primary,):
        with primary.connect() as connection:
            connection.execute("CREATE TABLE note AS SELECT generate_series(1, 10000)")
            connection.execute("VACUUM FREEZE note")
            connection.execute("CHECKPOINT")
            name, offset = connection.execute(POSITION_QUERY).fetchone()
            connection.execute("DELETE FROM note")
            connection.execute("VACUUM note")
        primary.crash()
        zero_wal(primary, name, offset)
        primary.start()
        with primary.connect() as connection:
            row_count = fetch_value(connection, "SELECT count(*) FROM note")
        print(f"the WAL has lost the DELETE, and the table has {row_count} of its 10000 rows")


if __name__ == "__main__":
    end_commit_waits()
    create_files_without_ddl()
    limit_inodes()
    keep_truncation_of_damaged_wal()
