"""A `session` client keeps its state on another backend, or gets an error."""

import asyncio
import contextlib
import random

import psycopg
import pytest

from tenantshift.gateway.data import own_statements, session_state
from tenantshift.gateway.data import tenant as tenant_module
from tenantshift.gateway.data.messages import build_error
from tenantshift.gateway.data.statements import StatementRegistry
from tenantshift.protocol.gateways import PrepareSessions
from tenantshift.protocol.types import CopyId
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    FLUSH,
    SYNC,
    build_execution,
    build_parse,
    build_request,
    build_statement,
)

PID_QUERY = "SELECT pg_backend_pid()"
READ_USER = "SELECT current_setting('app.' || 'user_id', true)"  # It reveals no name.
SET_USER = "set_config('app.user_id', '42', false)"


def create_function(body, language="plpgsql"):
    body = f"BEGIN {body}; END" if language == "plpgsql" else body
    return f"CREATE FUNCTION log_in(key text) RETURNS void LANGUAGE {language} AS $f${body}$f$"


def connect_session(proxy, *definitions):
    """`definitions` run on a direct connection, so the gateway does not see their text."""
    tenant = proxy.create_tenant("session")
    proxy.execute_on_server(f"SET ROLE {tenant}", *definitions, database=tenant)
    return tenant, proxy.connect(tenant)


def reclaim_backend(proxy):
    """Returns whether the only session has given up its backend, which is then closed."""

    async def release_backend():
        (session,) = proxy.proxy._sessions
        if is_released := session.is_reclaimable() and await session.release_backend():
            session.last_backend.retire()
        return is_released

    return asyncio.run_coroutine_threadsafe(release_backend(), proxy._loop).result()


def test_settings_and_role_are_carried(proxy):
    tenant, client = connect_session(proxy)
    proxy.execute_on_server(f"CREATE ROLE {tenant}_reader ROLE {tenant}")
    client.execute(
        "SET client_encoding = LATIN1; SET search_path = other, pg_catalog;"
        "SET default_transaction_isolation = serializable; SET default_transaction_read_only = on;"
        f"SET statement_timeout = '5min'; SET TimeZone = 'Asia/Tokyo'; SET ROLE {tenant}_reader"
    )
    client.execute("SET app.name = 'ä''\\'")
    query = """SELECT current_user, current_setting('app.name'),
        ARRAY(SELECT name || '=' || setting FROM pg_settings WHERE name NOT LIKE 'transaction%')"""
    expected, pid = client.execute(query).fetchone(), fetch_value(client, PID_QUERY)
    for _ in range(2):
        proxy.transfer_sessions(tenant)
        assert client.execute(query).fetchone() == expected
    assert fetch_value(client, PID_QUERY) != pid
    client.execute("RESET ALL; RESET ROLE")
    assert client.execute(
        "SELECT current_user, current_setting('statement_timeout')"
    ).fetchone() == (
        tenant,
        "0",
    )


@pytest.mark.parametrize(
    ("name", "old_value", "change"),
    [
        ("search_path", "old", "SET search_path = new"),
        ("search_path", "old", "RESET search_path"),
        ("TimeZone", None, "SET timezone = 'Asia/Tokyo'"),
        ("app.region", "us", "SET app.region = eu"),
        ("app.region", "us", "RESET app.region"),
    ],
)
def test_changed_default_does_not_reach_an_open_session(proxy, name, old_value, change):
    tenant, query = proxy.create_tenant("session"), "SELECT current_setting(%s)"
    proxy.execute_on_server(f"ALTER ROLE {tenant} SET {name} = {old_value or 'DEFAULT'}")
    client = proxy.connect(tenant)
    expected = fetch_value(client, query, name)
    proxy.execute_on_server(f"ALTER ROLE {tenant} {change}")
    for _ in range(2):
        proxy.transfer_sessions(tenant)
        assert fetch_value(client, query, name) == expected


@pytest.mark.parametrize("name", ["app.region", "search_path"])
def test_session_ends_if_it_cannot_override_a_new_default(proxy, name):
    """No statement undefines a custom setting, and the other's value was not saved."""
    tenant, client = connect_session(proxy)
    assert name == "app.region" or reclaim_backend(proxy)
    proxy.execute_on_server(f"ALTER DATABASE {tenant} SET {name} = new")
    proxy.transfer_sessions(tenant)
    with pytest.raises(psycopg.errors.AdminShutdown, match=f"a new default for {name}"):
        client.execute("SELECT")


def test_setting_of_a_library_outlasts_a_backend_that_has_not_loaded_it(proxy):
    tenant, client = connect_session(proxy, "CREATE EXTENSION pg_trgm")
    client.execute("SELECT set_limit(0.5)")
    for _ in range(2):
        proxy.transfer_sessions(tenant)
        client.execute("SELECT")
    assert fetch_value(client, "SELECT show_limit()") == 0.5


def test_session_ends_if_the_new_backend_refuses_its_role(proxy):
    tenant, client = connect_session(proxy)
    proxy.execute_on_server(f"CREATE ROLE {tenant}_reader ROLE {tenant}")
    client.execute(f"SET ROLE {tenant}_reader")
    proxy.execute_on_server(f"REVOKE {tenant}_reader FROM {tenant}")
    proxy.transfer_sessions(tenant)
    with pytest.raises(psycopg.errors.AdminShutdown, match="refused the session's settings"):
        client.execute("SELECT")


@pytest.mark.parametrize(
    ("definition", "statement"),
    [
        ("", 'set /* user */ SESSION "App" . User_Id TO 42'),
        ("", f"SELECT {SET_USER} -- {'x' * 2_000_000}"),
        ("", f"SELECT length('{'x' * 2_000_000}'), {SET_USER}"),
        ("", f"DO $$ BEGIN PERFORM {SET_USER}; END $$"),
        (create_function(f"PERFORM {SET_USER}"), "SELECT log_in('')"),
        (create_function("EXECUTE format('SET app.user_id = %L', key)"), "SELECT log_in('42')"),
        (f"CREATE FUNCTION log_in() RETURNS text RETURN {SET_USER}", "SELECT log_in()"),
        (f"CREATE VIEW log_in AS SELECT {SET_USER}", "TABLE log_in"),
        (
            f"ALTER TABLE note ALTER id SET DEFAULT {SET_USER}::int",
            "INSERT INTO note DEFAULT VALUES",
        ),
    ],
    ids=[
        "SET",
        "large",
        "end of large",
        "DO",
        "function",
        "template",
        "SQL body",
        "view",
        "default",
    ],
)
def test_custom_setting_is_carried(proxy, definition, statement):
    tenant, client = connect_session(proxy, definition)
    client.execute(statement)
    proxy.transfer_sessions(tenant)
    assert fetch_value(client, READ_USER) == "42"


def test_custom_setting_that_a_parameter_names_is_carried(proxy):
    tenant, client = connect_session(proxy)
    client.execute("SELECT set_config(%s, %s, false)", ["app.user_id", "42"])
    proxy.transfer_sessions(tenant)
    assert fetch_value(client, READ_USER) == "42"


def test_function_that_is_created_after_a_transfer_is_scanned(proxy):
    tenant, client = connect_session(proxy)
    proxy.transfer_sessions(tenant)
    proxy.execute_on_server(create_function(f"PERFORM {SET_USER}"), database=tenant)
    client.execute("SELECT log_in('')")
    proxy.transfer_sessions(tenant)
    assert fetch_value(client, READ_USER) == "42"


@pytest.mark.xfail(reason="W21", raises=AssertionError, strict=True)
def test_setting_of_a_function_that_a_direct_client_has_created_and_dropped_is_not_lost(proxy):
    tenant, client = connect_session(proxy)
    proxy.execute_on_server(create_function(f"PERFORM {SET_USER}"), database=tenant)
    client.execute("SELECT log_in('')")
    proxy.execute_on_server("DROP FUNCTION log_in", database=tenant)
    proxy.transfer_sessions(tenant)
    with contextlib.suppress(psycopg.errors.AdminShutdown):
        assert fetch_value(client, READ_USER) == "42"


@pytest.mark.parametrize("is_created_later", [False, True])
@pytest.mark.parametrize("is_computed", [False, True])
def test_function_that_another_client_has_dropped_still_counts(
    proxy, is_created_later, is_computed
):
    assignment = "set_config(key, '42', false)" if is_computed else SET_USER
    definition = create_function(f"PERFORM {assignment}")
    tenant, client = connect_session(proxy, "" if is_created_later else definition)
    with proxy.connect(tenant) as deployment:
        deployment.execute(definition if is_created_later else "")
        client.execute("SELECT log_in('app.user_id')")
        deployment.execute("DROP FUNCTION log_in")
    proxy.transfer_sessions(tenant)
    with pytest.raises(psycopg.errors.AdminShutdown) if is_computed else contextlib.nullcontext():
        assert fetch_value(client, READ_USER) == "42"

    later_client = proxy.connect(tenant)
    proxy.transfer_sessions(tenant)
    assert fetch_value(later_client, READ_USER) is None


@pytest.mark.parametrize(
    ("definition", "statement", "reason"),
    [
        ("", "CREATE TEMPORARY TABLE draft ()", "a temporary object"),
        ("", "DECLARE rows CURSOR WITH HOLD FOR SELECT", "a cursor WITH HOLD"),
        ("", "SELECT pg_advisory_lock(1)", "an advisory lock"),
        ("", "SELECT setseed(0)", "setseed"),
        ("", "SELECT set_config('app.' || 'id', '1', false)", "compute the name"),
        ("", "PREPARE one AS SELECT 1; DEALLOCATE one; PREPARE one AS SELECT 2", "ambiguous"),
        (create_function("EXECUTE key"), "SELECT", r"computed SQL in function public.log_in\("),
    ],
    ids=["table", "cursor", "lock", "seed", "computed name", "PREPARE", "dynamic SQL"],
)
def test_session_with_other_state_keeps_its_backend_until_a_cutover_ends_it(
    proxy, monkeypatch, definition, statement, reason
):
    monkeypatch.setattr(session_state, "TRANSIENT_OBJECT_SECONDS", 0)
    tenant, client = connect_session(proxy, definition)
    client.execute(statement)
    pid = fetch_value(client, PID_QUERY)
    assert not reclaim_backend(proxy)
    assert fetch_value(client, PID_QUERY) == pid
    proxy.transfer_sessions(tenant)
    with pytest.raises(psycopg.errors.AdminShutdown, match=reason):
        client.execute("SELECT")


def test_session_is_transferred_once_its_other_state_is_gone(proxy):
    _, client = connect_session(proxy)
    client.execute("CREATE TEMPORARY TABLE draft (); SELECT pg_advisory_lock(1)")
    assert not reclaim_backend(proxy)
    client.execute("DROP TABLE draft; SELECT pg_advisory_unlock(1); SET app.user_id = 42")
    assert reclaim_backend(proxy)
    assert fetch_value(client, READ_USER) == "42"


def test_pause_lets_a_client_finish_its_cursor(proxy, executor, monkeypatch):
    """Django's `iterator()` uses one outside a transaction."""
    monkeypatch.setattr(session_state, "TRANSIENT_OBJECT_SECONDS", 600)
    tenant, client = connect_session(proxy)
    client.execute("DECLARE rows CURSOR WITH HOLD FOR SELECT generate_series(1, 2)")
    assert proxy.call("prepare_pause", PrepareSessions(CopyId(tenant, 1), {}))
    assert not proxy.call("pause_tenant", tenant, 0.1)
    cutover = executor.submit(proxy.transfer_sessions, tenant)
    assert [fetch_value(client, "FETCH rows") for _ in range(2)] == [1, 2]
    client.execute("CLOSE rows")
    cutover.result()
    assert fetch_value(client, "SELECT 3") == 3


def test_session_that_gets_its_backend_during_a_pause_follows_the_cutover(start_proxy, executor):
    """A login of pg_dump had this order."""
    proxy = start_proxy(pool_size=1)
    tenant, first = connect_session(proxy)
    first.execute("SELECT pg_advisory_lock(1)")
    login = executor.submit(proxy.connect, tenant)
    proxy.wait_for_statistic("waiting_client_count", 1)
    assert proxy.call("pause_tenant", tenant, 60)
    first.close()
    second = login.result()
    proxy.finish_cutover(tenant)
    assert fetch_value(second, "SELECT 1") == 1


def test_backend_that_is_terminated_before_its_first_use_is_replaced(proxy, monkeypatch):
    """A fence's error can arrive together with the last reply to the gateway's own statements."""
    tenant, client = connect_session(proxy)
    proxy.transfer_sessions(tenant)
    errors, replay = (
        [build_error("FATAL", "57P01", "")],
        StatementRegistry.replay_executable_statements,
    )

    async def receive_error(statements, backend, includes_all):
        await replay(statements, backend, includes_all)
        backend.buffer += errors.pop() if errors else b""

    monkeypatch.setattr(StatementRegistry, "replay_executable_statements", receive_error)
    assert (fetch_value(client, "SELECT 1"), errors) == (1, [])


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_failed_probe_leaves_no_transaction_to_the_client(proxy, monkeypatch, is_rolled_back):
    tenant, client = connect_session(proxy)
    proxy.execute_on_server("REVOKE SELECT ON pg_depend FROM PUBLIC", database=tenant)
    if not is_rolled_back:
        monkeypatch.setattr(own_statements, "_END_READ", SYNC + build_statement("invalid") + SYNC)
    assert not reclaim_backend(proxy)
    with contextlib.nullcontext() if is_rolled_back else pytest.raises(psycopg.OperationalError):
        assert fetch_value(client, "SHOW search_path") == '"$user", public'


def test_session_keeps_its_backend_if_the_cutover_is_called_off(proxy):
    tenant, client = connect_session(proxy)
    pid = fetch_value(client, "SELECT pg_backend_pid()")
    assert proxy.call("pause_tenant", tenant, 60)
    proxy.call("resume_tenant", tenant)
    assert fetch_value(client, PID_QUERY) == pid


def test_sql_statement_is_prepared_again_without_the_rest_of_its_query(proxy):
    tenant, client = connect_session(proxy, create_function("PREPARE nested AS SELECT 7"))
    client.execute(
        "INSERT INTO note VALUES (1);"
        "PREPARE \"Sum\"(numeric(5, 2)) AS SELECT $1 || $a$;$a$ || ';';"
        "/* PREPARE \"Sum\" AS */ PREPARE other AS SELECT; SELECT log_in('')"
    )
    for _ in range(2):
        proxy.transfer_sessions(tenant)
        assert fetch_value(client, 'EXECUTE "Sum"(1)') == "1;;"
        assert fetch_value(client, "EXECUTE nested") == 7
    assert fetch_value(client, "SELECT count(*) FROM note") == 1


def test_statement_keeps_its_backend_after_a_change_of_its_encoding(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    change = build_request("Q", "SET client_encoding = LATIN1")
    client.send_messages(build_parse("SELECT 'ä'", "named"), SYNC, change)
    assert (client.read_until(), client.read_until()) == ("1Z", "CSZ")
    proxy.transfer_sessions(tenant)
    assert client.read_until() == "E(57P01)"


def test_statement_that_a_function_has_replaced_keeps_its_new_definition(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    replacement = create_function("DEALLOCATE plan; PREPARE plan AS SELECT 2")
    proxy.execute_on_server(replacement, database=tenant)
    client = proxy.connect(tenant)
    client.execute("PREPARE plan AS SELECT 1")
    client.execute("SELECT log_in('')")
    proxy.transfer_sessions(tenant)
    assert fetch_value(client, "EXECUTE plan") == 2


def test_statement_that_a_function_has_deallocated_is_not_restored(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    proxy.execute_on_server(create_function("DEALLOCATE plan"), database=tenant)
    client = proxy.connect(tenant)
    client.execute("PREPARE plan AS SELECT 1")
    client.execute("SELECT log_in('')")
    proxy.transfer_sessions(tenant)
    client.execute("PREPARE plan AS SELECT 2")
    assert fetch_value(client, "EXECUTE plan") == 2


def test_changed_result_type_fails_before_the_statement_runs(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, insert = proxy.connect(tenant), "INSERT INTO note VALUES (1) RETURNING id"
    client.execute(insert, prepare=True)
    proxy.transfer_sessions(tenant)
    proxy.execute_on_server("ALTER TABLE note ALTER id TYPE real", database=tenant)
    with pytest.raises(psycopg.errors.FeatureNotSupported) as error:
        client.execute(insert, prepare=True)
    assert error.value.diag.source_function == "RevalidateCachedQuery"
    assert fetch_value(client, "SELECT count(*) FROM note") == 1


def test_pause_lets_a_client_read_the_key_that_it_has_generated(proxy, executor, monkeypatch):
    monkeypatch.setattr(tenant_module, "SEQUENCE_READ_SECONDS", 60)
    tenant, client = connect_session(proxy, "CREATE SEQUENCE keys")
    client.execute("SELECT nextval('keys'), lastval()")
    assert not reclaim_backend(proxy)
    cutover = executor.submit(proxy.transfer_sessions, tenant)
    while not proxy.proxy._tenants[tenant].is_paused:
        proxy.call("get_statistics")
    assert fetch_value(client, "SELECT lastval()") == 1
    assert fetch_value(client, "SELECT 2") == 2
    cutover.result()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        client.execute("SELECT lastval()")


def build_random_batch(generator):
    def build_message():
        name, sql_name = generator.choice(["", "a", "b"]), generator.choice("ab")
        query = generator.choice(
            [
                *("SELECT 1", "TABLE note", "SELECT 1 / 0", "invalid", "BEGIN", "ROLLBACK"),
                *(f"DEALLOCATE {sql_name}", "DEALLOCATE ALL", f"PREPARE {sql_name} AS SELECT 2, 3"),
                f"DO $$ BEGIN DEALLOCATE {sql_name}; END $$",
            ]
        )
        return generator.choice(
            [
                *[build_parse(query, name), build_execution(name)] * 3,
                *(build_statement(query), build_request("D", b"S", name), FLUSH, SYNC),
                build_request("C", b"S", name),
                SYNC + build_request("Q", f"SELECT; {query}"),
            ]
        )

    return b"".join(build_message() for _ in range(generator.randint(1, 4))) + SYNC


@pytest.mark.parametrize("seed", range(2))
def test_random_pipelines_get_the_replies_of_a_direct_connection(start_proxy, pool_mode, seed):
    proxy, generator = start_proxy(pool_size=1), random.Random(seed)
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    reference = proxy.connect_wire_client(tenant, port=proxy.instance.port)
    other = proxy.connect(tenant) if pool_mode == "transaction" else None
    rollback = build_parse("ROLLBACK", "end") + build_execution("end")
    rollback += build_request("C", b"S", "end") + SYNC
    for index in range(1000 if other else 150):
        messages = build_random_batch(generator) + rollback
        batch_count = messages.count(SYNC) + messages.count(b"SELECT; ")
        replies = []
        for connection in (client, reference):
            connection.send_messages(messages)
            replies.append([connection.read_until() for _ in range(batch_count)])
        assert replies[0] == replies[1], (index, messages)
        assert other.execute("SELECT") if other else reclaim_backend(proxy)
