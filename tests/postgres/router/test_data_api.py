"""The data API and the file budget on PostgreSQL."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.protocol.postgres import LSN_SEQUENCE
from tenantshift.verification.polling import wait_until
from tenantshift.verification.write_load import (
    WriteLoad,
    check_final_values,
    check_load_responses,
    run_write_load,
)
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, app_server_count=2)


def count_files(cluster, server):
    entries = os.walk(cluster.get_process(f"{server}-postgres-0").data_directory)
    return sum(len(directories) + len(files) for _, directories, files in entries)


def test_rows_keep_their_etags_and_lsns_across_a_move(cluster):
    (tenant,) = cluster.create_tenants("db-1", file_count=0)
    api, row = cluster.get_data_api(), (tenant, "order", "'; --%s\x00\\")
    assert api.get_row(*row).status == api.delete_row(*row).status == 404
    created = api.put_row(*row, bytes(range(256)), headers={"If-None-Match": "*"})
    assert api.put_row(*row, b"", headers={"If-None-Match": "*"}).status == 412

    cluster.run_json("move", tenant, "--to=db-0")

    assert api.get_row(*row).body == bytes(range(256))
    condition = {"If-Match": created.headers["etag"]}
    updated = api.put_row(*row, b"", headers=condition)
    assert updated.headers["tenant-server"] == "db-0"
    assert int(updated.headers["tenant-lsn"]) > int(created.headers["tenant-lsn"])
    assert api.delete_row(*row, headers=condition).status == 412
    assert api.get_row(*row).body == b""
    assert (api.delete_row(*row).status, api.get_row(*row).status) == (204, 404)


def test_app_server_that_is_paused_before_its_commit_does_not_block_the_row(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    paused, healthy = cluster.get_processes("app_server")
    row, query = (tenant, "load-0", "marker"), "SELECT count(*) FROM pg_locks WHERE NOT granted"

    with (
        connect_to_server(cluster, "db-0", tenant) as blocker,
        ThreadPoolExecutor() as pool,
    ):
        blocker.execute('BEGIN; SELECT FROM "load-0" FOR UPDATE')
        pool.submit(cluster.get_data_api(paused).put_row, *row, b"first", {"If-Match": "*"})
        wait_until(lambda: fetch_value(blocker, query), "the write has reached the server")
        with paused.keep_paused():
            blocker.execute("COMMIT")
            api = cluster.get_data_api(healthy)
            wait_until(lambda: api.put_row(*row, b"second").status == 204, "the row is writable")


def test_file_budget_refuses_tables_and_imports(cluster):
    (tenant,) = cluster.create_tenants("db-1", file_count=400)
    (other_tenant,) = cluster.create_tenants("db-0", file_count=0)
    assert 350 < cluster.get_tenants()[tenant]["file_count"] <= 408
    original_budget = cluster.get_servers()["db-1"]["file_budget"]
    file_budget = count_files(cluster, "db-1") + 300
    cluster.run_json("server", "set", "db-1", f"--file-budget={file_budget}")

    api = cluster.get_data_api()
    statuses = [api.put_row(tenant, f"table-{index}", "key", b"").status for index in range(40)]

    assert (statuses[0], statuses[-1]) == (204, 507)
    assert api.put_row(tenant, "table-0", "key", b"still writable").status == 204
    assert cluster.run_command("move", other_tenant, "--to=db-1").returncode == 1
    assert cluster.run_command("tenant", "create", "extra", "--server=db-1").returncode == 1
    assert count_files(cluster, "db-1") <= file_budget
    cluster.run_json("tenant", "delete", tenant)
    assert_nothing_leaked(cluster)
    cluster.run_json("server", "set", "db-1", f"--file-budget={original_budget}")


def test_templates_leave_the_file_budget_to_imports(create_cluster):
    """A template and a spare copy beside all five tenants would exceed this budget."""
    cluster = create_postgres_cluster(create_cluster, server_defaults={"max_inbound_moves": 1})
    cluster.create_tenants("db-0", count=5, file_count=600)
    file_budget = count_files(cluster, "db-0") + 800
    cluster.run_json("server", "set", "db-1", f"--file-budget={file_budget}")
    drain = cluster.start_command("drain", "db-0")

    def is_drained():
        assert count_files(cluster, "db-1") <= file_budget
        return drain.poll() is not None

    wait_until(is_drained, "db-0 is drained")
    output = drain.communicate()
    assert drain.returncode == 0, output


def test_overload_is_refused_and_a_quiet_tenant_is_served(cluster):
    quiet_tenant, *tenants = cluster.create_tenants("db-1", count=3, file_count=0)
    api, endpoints = cluster.get_data_api(), cluster.get_endpoints()
    assert api.put_row(quiet_tenant, "quiet", "key", b"value").status == 204
    load = WriteLoad(tenants=tenants, value_bytes=256 << 10, connection_count=800)

    def is_shedding():
        return b'code="overloaded"' in api.send_request("GET", "/metrics").body

    with run_write_load(endpoints, load) as writes:
        wait_until(is_shedding, "the app server refuses writes")
        responses = [api.put_row(quiet_tenant, "quiet", "key", b"value") for _ in range(10)]
    assert [response.status for response in responses] == [204] * 10
    assert list(check_load_responses(writes)) == []
    assert check_final_values(endpoints, writes) == []


def test_owner_who_cannot_set_the_sequence_can_write(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute('REVOKE UPDATE ON SEQUENCE "tenantshift.lsn" FROM tenant_owner')
        query = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
        connection.execute(f"{query} WHERE (datname, usename) = (%s, 'tenant_owner')", [tenant])
    api = cluster.get_data_api()

    wait_until(lambda: api.put_row(tenant, "load-0", "key", b"").status == 204, "a write", 60)


def test_missing_table_of_a_trigger_is_not_a_missing_row(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    api, row = cluster.get_data_api(), (tenant, "load-0", "key")
    condition = {"If-Match": api.put_row(*row, b"value").headers["etag"]}
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(
            "CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql "
            "AS 'BEGIN INSERT INTO audit_log VALUES (1); RETURN NULL; END';"
            'CREATE TRIGGER audit AFTER UPDATE OR DELETE ON "load-0" '
            "FOR EACH ROW EXECUTE FUNCTION audit_row()"
        )

    responses = (
        api.delete_row(*row),
        api.delete_row(*row, headers=condition),
        api.put_row(*row, b""),
    )

    assert [response.status for response in responses] == [409] * 3
    assert all(b"audit_log" in response.body for response in responses)
    assert api.get_row(*row).body == b"value"


def test_write_that_a_trigger_skips_is_not_a_missing_row(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    api, row = cluster.get_data_api(), (tenant, "load-0", "key")
    condition = {"If-Match": api.put_row(*row, b"value").headers["etag"]}
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(
            "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql "
            "AS 'BEGIN RETURN NULL; END';"
            'CREATE TRIGGER skip BEFORE INSERT OR DELETE ON "load-0" '
            "FOR EACH ROW EXECUTE FUNCTION skip_row()"
        )

    for headers, expected_status in ((condition, 409), ({}, 504)):
        for response in (
            api.delete_row(*row, headers=headers),
            api.put_row(*row, b"", headers=headers),
        ):
            assert response.status == expected_status
            assert b"trigger" in response.body
    assert api.delete_row(tenant, "load-0", "absent").status == 404
    assert api.get_row(*row).body == b"value"


def test_missing_sequence_is_not_a_missing_row(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    api, row = cluster.get_data_api(), (tenant, "load-0", "key")
    assert api.put_row(*row, b"value").status == 204
    with connect_to_server(cluster, "db-0", tenant) as connection:
        query = f"SELECT last_value FROM {LSN_SEQUENCE}"
        earlier_lsn = fetch_value(connection, query)
        connection.execute('DROP SEQUENCE "tenantshift.lsn"')

        assert (api.delete_row(*row).status, api.get_row(*row).status) == (204, 404)
        assert fetch_value(connection, query) > earlier_lsn


@pytest.mark.parametrize("is_deletion", [False, True])
def test_table_that_was_created_through_sql_accepts_writes(cluster, is_deletion):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    api, row = cluster.get_data_api(), (tenant, "notes", "key")
    with connect_to_server(cluster, "db-0", tenant, "tenant_owner") as connection:
        connection.execute(
            "CREATE TABLE notes (key bytea PRIMARY KEY, value bytea NOT NULL, lsn bigint NOT NULL);"
            "INSERT INTO notes VALUES ('key', 'sql', 1)"
        )

    response = api.delete_row(*row) if is_deletion else api.put_row(*row, b"value")

    assert response.status == 204, response.body
    assert api.put_row(*row, b"", headers={"If-Match": '"1"'}).status == 412


def send_during_transaction(cluster, tenant, statement, send_request):
    """Return the response to a request that waits for the transaction of `statement`."""
    with connect_to_server(cluster, "db-0", tenant) as connection, ThreadPoolExecutor() as pool:
        with connection.transaction():
            connection.execute(statement)
            response = pool.submit(send_request)
            query = """
                SELECT count(*) FROM pg_locks
                WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))
            """
            wait_until(lambda: fetch_value(connection, query), "the request waits")
        return response.result()


@pytest.mark.parametrize(
    ("statement", "header", "expected_status"),
    [
        ("INSERT INTO notes VALUES ('absent', 'sql', {lsn})", "If-None-Match", 412),
        ("UPDATE notes SET value = 'sql', lsn = {lsn}", "If-Match", 412),
        ("DELETE FROM notes", "If-Match", 412),
        ("UPDATE notes SET value = value", "If-Match", 204),
    ],
)
def test_precondition_is_checked_against_a_concurrent_sql_change(
    cluster, statement, header, expected_status
):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    api = cluster.get_data_api()
    etag = api.put_row(tenant, "notes", "present", b"old").headers["etag"]
    key, condition = ("present", etag) if header == "If-Match" else ("absent", "*")

    response = send_during_transaction(
        cluster,
        tenant,
        statement.format(lsn=f"nextval('{LSN_SEQUENCE}')"),
        lambda: api.put_row(tenant, "notes", key, b"http", {header: condition}),
    )

    assert response.status == expected_status
    assert (api.get_row(tenant, "notes", key).body == b"http") == (expected_status == 204)


@pytest.mark.parametrize("isolation", ["repeatable read", "serializable"])
def test_read_that_waits_for_a_table_rewrite_finds_its_row(cluster, isolation):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        setting = f"default_transaction_isolation = '{isolation}'"
        connection.execute(f'ALTER DATABASE "{tenant}" SET {setting}')
    api, row = cluster.get_data_api(), (tenant, "notes", "key")
    assert api.put_row(*row, b"value").status == 204
    statement = "ALTER TABLE notes ADD id uuid DEFAULT gen_random_uuid()"

    response = send_during_transaction(cluster, tenant, statement, lambda: api.get_row(*row))

    assert (response.status, response.body) == (200, b"value")
