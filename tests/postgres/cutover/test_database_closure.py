"""A server's databases are closed although `ALTER DATABASE` fails for one of them."""

import contextlib
from types import SimpleNamespace
from urllib.parse import quote

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.fencing.closed_databases import STALE_PRIMARY, admit_clients
from tenantshift.postgres.fencing.hba_rules import set_rejected_databases
from tenantshift.postgres.fencing.legacy_markers import remove_replication_blocks
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.capabilities import SUPERUSER_CAPABILITIES
from tenantshift.postgres.sql.hosts import build_connection_parameters, connect_with_timeout
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_direct_clients import (
    copy_disk,
    read_note,
    restore_disk,
    wait_for_quarantine,
)
from tests.postgres.cutover.test_unknown_handoffs import (
    connect_as_operator,
    prepare_grant,
    read_connection_string,
    restart_source_without_target,
    wait_for_database,
)
from tests.postgres.failover.test_external_standbys import make_rules_read_only
from tests.postgres.support.connections import (
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)
from tests.postgres.support.external_server import add_external_server, run_external_server

GRANT = "BEGIN; GRANT TEMP ON DATABASE locked TO pg_monitor"
PREPARE = "PREPARE TRANSACTION 'grant'"
LOGIN_BLOCK = """
ALTER DATABASE locked SET session_preload_libraries = database_closed_by_tenantshift;
ALTER DATABASE locked SET default_transaction_read_only = 'TRU'"""


@pytest.fixture
def instance():
    with run_external_server(standby_count=0) as (instance,):
        instance.change_setting("max_prepared_transactions", 2)
        instance.crash()
        instance.start()
        for name in ("locked", "other"):
            execute_statement(instance, f"CREATE DATABASE {name}")
            execute_statement(instance, "CREATE TABLE note AS SELECT 'old' AS body", name)
        yield instance


def execute_statement(instance, statement, database="postgres"):
    with instance.connect(database) as connection:
        connection.execute(statement)


def is_open(instance, database):
    return read_note(lambda: instance.connect(database)) is not None


def build_connection_string(instance, database="postgres"):
    return make_conninfo(host="127.0.0.1", port=instance.port, user="postgres", dbname=database)


def open_session(instance):
    parameters = build_connection_parameters(build_connection_string(instance), None)
    return connect_with_timeout(parameters, timeout_seconds=120)


def test_quarantine_closes_databases_despite_a_prepared_grant(create_cluster, instance):
    cluster = add_external_server(create_cluster, [instance])
    cluster.run_json("tenant", "adopt", "locked", "other", "--server=db-0")
    execute_statement(instance, f"{GRANT}; {PREPARE}", "locked")
    copy_disk(instance, "backup")
    instance.start()
    wait_until(lambda: cluster.run_command("tenant", "create", "later").returncode == 0, "a commit")
    restore_disk(instance, "backup")

    instance.start()

    wait_for_quarantine(cluster)
    wait_until(lambda: not is_open(instance, "other"), "the unlocked database is closed")
    wait_until(lambda: not is_open(instance, "locked"), "the locked database is closed")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    wait_until(lambda: is_open(instance, "other") and is_open(instance, "locked"), "both open")
    execute_statement(instance, "COMMIT PREPARED 'grant'", "locked")


@pytest.mark.parametrize(
    "statement",
    [
        GRANT,
        f"{GRANT}; ALTER DATABASE locked SET work_mem = 8192; {PREPARE}",
        "UPDATE pg_database SET datconnlimit = -2 WHERE datname = 'locked'",
        "ALTER DATABASE locked RENAME TO josé",
    ],
    ids=["open_grant", "prepared_setting", "interrupted_drop", "latin1_name"],
)
async def test_one_database_does_not_keep_the_others_open(instance, statement):
    options = "TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'"
    execute_statement(instance, f"CREATE DATABASE latin1 {options} IS_TEMPLATE true")
    async with open_session(instance) as session:
        with contextlib.closing(instance.connect("latin1")) as connection:
            connection.execute(statement)

            await STALE_PRIMARY.close_databases(session, timeline=1)

            assert not is_open(instance, "other")
            await STALE_PRIMARY.open_databases(session)
            await admit_clients(session)
            assert is_open(instance, "other")


@pytest.mark.parametrize(
    "subjects",
    [
        ["DATABASE locked"],
        ["DATABASE locked", "ROLE postgres IN DATABASE locked"],
    ],
)
async def test_database_whose_settings_are_locked_too_is_closed(instance, subjects):
    changes = "; ".join(f"ALTER {subject} SET work_mem = 8192" for subject in subjects)
    execute_statement(instance, f"{GRANT}; {changes}; {PREPARE}")
    async with open_session(instance) as session:
        for _ in range(2):
            await STALE_PRIMARY.close_databases(session, timeline=1)

        assert not is_open(instance, "locked")
        await STALE_PRIMARY.open_databases(session)
        assert not await session.fetch_rows("TABLE pg_db_role_setting")
        await admit_clients(session)
        assert is_open(instance, "locked")


def lock_grants_and_settings(instance):
    subjects = "DATABASE locked", "ROLE postgres IN DATABASE locked"
    changes = "; ".join(f"ALTER {subject} SET work_mem = 8192" for subject in subjects)
    execute_statement(instance, f"{GRANT}; {changes}; {PREPARE}")


async def test_database_whose_settings_are_locked_is_closed_on_the_unix_socket(instance):
    def is_socket_open(database):
        parameters = {"host": str(instance.data_directory), "port": instance.port}
        return read_note(lambda: psycopg.connect(dbname=database, user="postgres", **parameters))

    instance.crash()
    instance.start("-o", f"-k {instance.data_directory}")
    lock_grants_and_settings(instance)
    assert is_socket_open("locked")
    async with open_session(instance) as session:
        await STALE_PRIMARY.close_databases(session, timeline=1)

        assert not is_socket_open("locked")
        await STALE_PRIMARY.open_databases(session)
        await admit_clients(session)
    assert is_socket_open("locked")


async def test_database_whose_settings_are_locked_is_closed_with_read_only_rules(instance):
    make_rules_read_only(instance)
    instance.crash()
    instance.start()
    lock_grants_and_settings(instance)
    async with open_session(instance) as session:
        await admit_clients(session)
        assert is_open(instance, "locked")

        await STALE_PRIMARY.close_databases(session, timeline=1)

    assert not is_open(instance, "locked")


@pytest.mark.parametrize("name", ["all", "@file", 'it\'s \\1 & #2, "josé"'])
async def test_hba_rule_rejects_only_its_database(instance, name):
    execute_statement(instance, f"CREATE DATABASE {quote_identifier(name)} TEMPLATE other")
    rules = (path := instance.pgdata / "pg_hba.conf").read_bytes()
    async with open_session(instance) as session:
        for _ in range(2):
            await set_rejected_databases(session, [name])

        assert not is_open(instance, quote(name))
        assert is_open(instance, "other")
        await set_rejected_databases(session, [])
    assert is_open(instance, quote(name))
    assert path.read_bytes() == rules


@pytest.mark.parametrize("line_end", [b"\r\n", b" \t\n"], ids=["crlf", "trailing-whitespace"])
async def test_hba_rules_are_removed_after_an_editor_has_changed_the_line_ends(instance, line_end):
    rules = (path := instance.pgdata / "pg_hba.conf").read_bytes()
    async with open_session(instance) as session:
        await set_rejected_databases(session, ["locked"])
        legacy_rule = b"host replication all all reject # tenantshift\n"
        path.write_bytes((legacy_rule + path.read_bytes()).replace(b"\n", line_end))

        await set_rejected_databases(session, [])
        await remove_replication_blocks(session)

    assert path.read_bytes() == rules.replace(b"\n", line_end)
    assert is_open(instance, "locked")


@pytest.mark.parametrize("owner", ["quarantine", "held_copy"])
async def test_login_block_of_an_earlier_release_ends_with_its_own_reason(instance, owner):
    execute_statement(instance, f"ALTER DATABASE locked SET work_mem = 8192; {LOGIN_BLOCK}")
    row = "'locked'::name" if owner == "quarantine" else "'other'::name"
    execute_statement(
        instance,
        "CREATE TABLE information_schema.tenantshift_stale_primary AS "
        f"SELECT {row} datname, NULL::text standby, 1 timeline",
    )
    async with open_session(instance) as session:
        await STALE_PRIMARY.open_databases(session)
        if owner == "held_copy":
            assert not is_open(instance, "locked")
            server = SimpleNamespace(execute=session.execute, capabilities=SUPERUSER_CAPABILITIES)
            await Fence(server, "locked").remove_login_block()

        settings = await session.fetch_rows("SELECT setconfig FROM pg_db_role_setting")
    assert settings == [(["work_mem=8192"],)]
    assert is_open(instance, "locked")


async def test_streaming_suspension_of_an_earlier_release_is_removed(instance):
    instance.change_setting("primary_conninfo", "tenantshift_stale_primary=1 host=primary")
    instance.reload()
    (segment := instance.pgdata / "pg_stat_tmp/tenantshift_wal_1_2").touch()
    async with open_session(instance) as session:
        await remove_replication_blocks(session)

        assert await session.fetch_value("SHOW primary_conninfo") == "host=primary"
    assert not segment.exists()


def test_new_generation_keeps_the_session_that_resolves_a_prepared_grant(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "1"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    get_standby_agent(cluster, "db-0").kill()
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    connection_string = read_connection_string(cluster, moving)
    prepare_grant(cluster, moving)
    restart_source_without_target(cluster, moving)
    wait_for_database(cluster, "db-0", resident)

    with connect_as_operator(cluster, connection_string) as operator:
        agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
        for agent in agents:
            agent.kill()
        for agent in agents:
            agent.start()
        creation = ("tenant", "create", "later", "--server=db-0")
        wait_until(lambda: cluster.run_command(*creation).returncode == 0, "an agent serves")

        assert fetch_value(operator, "SELECT gid FROM pg_prepared_xacts") == "grant"
