"""Another tool promotes a standby while the gateway still has a lease on the old primary."""

import contextlib
import re
import shlex

import pytest

from tenantshift.postgres.failover.promotion_delay import (
    CLOSING_PREFIX,
    add_promotion_delay,
    has_promotion_delay,
)
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_primary_instance,
    list_instances,
)
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.patroni import run_patronictl

SHOW_COMMAND = "SHOW recovery_end_command"


def change_setting(instance, name, value):
    with instance.connect() as connection:
        connection.execute(f"ALTER SYSTEM SET {name} = '{value}'")
        connection.execute("SELECT pg_reload_conf()")


@pytest.mark.parametrize("command", ["", "sleep 3", "sleep 4 &", "sleep 4x", "true || sleep 9"])
def test_command_without_a_sufficient_delay_gets_one(command):
    assert not has_promotion_delay(command)
    assert has_promotion_delay(add_promotion_delay(command))


def test_gateway_reads_no_old_data_after_a_direct_write_to_the_promoted_standby(create_cluster):
    with run_external_server() as (primary, standby):
        change_setting(primary, "synchronous_standby_names", "*")
        change_setting(standby, "recovery_end_command", "touch ../promoted")
        cluster = add_external_server(create_cluster, [primary, standby])
        cluster.run_json("tenant", "create", "acme")
        with contextlib.closing(connect_to_tenant(cluster, "acme")) as pooled:
            pooled.execute("CREATE TABLE note AS SELECT 'old' AS body")
            for process in cluster.get_processes(server="db-0"):
                process.kill()
            assert fetch_value(pooled, "TABLE note") == "old"

            with standby.connect("acme") as direct:
                assert fetch_value(direct, "SELECT pg_promote()")
                direct.execute("UPDATE note SET body = 'new'")

            assert execute_with_timeout(pooled, "TABLE note", timeout_seconds=2) is None
        assert (standby.data_directory / "promoted").exists()


def test_patroni_keeps_the_delay_and_no_lease_is_granted_while_it_overrides_that(create_cluster):
    postgres = {"parameters": {"tenantshift.launched": "off"}}  # as a user's Patroni
    cluster = create_postgres_cluster(
        create_cluster, 1, {"replica_count": 2}, app_server_count=0, postgres=postgres
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)

    def is_pooled_query_answered():
        with contextlib.closing(connect_to_tenant(cluster, tenant, connect_timeout=2)) as pooled:
            return execute_with_timeout(pooled, "SELECT 1", timeout_seconds=2) is not None

    old_primary = get_primary_instance(cluster, "db-0")
    (new_primary,) = set(list_instances(cluster, "db-0")) - {old_primary}
    assert is_pooled_query_answered()
    run_patronictl(old_primary, "switchover", f"--candidate={new_primary.name}", "--force")
    cluster.start()
    for instance in (old_primary, new_primary):
        with connect_to_instance(cluster, instance) as connection:
            assert fetch_value(connection, SHOW_COMMAND) == f"{CLOSING_PREFIX}sleep 4; true"

    setting = "postgresql.recovery_conf.recovery_end_command=pwd"
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as pooled:
        assert fetch_value(pooled, "SELECT 1") == 1
        run_patronictl(new_primary, "edit-config", "--set", setting, "--force")
        wait_until(lambda: not execute_with_timeout(pooled, "SELECT 1", 3), "the lease ends")
    problems = cluster.create_admin_client().send_request("GET", "/v1/region")["problems"]
    (next_step,) = [p["next_step"] for p in problems if p["kind"] == "promotion_delay_missing"]

    (command,) = re.findall("`patronictl (.*?)`", next_step)
    run_patronictl(new_primary, *shlex.split(command), "--force")

    wait_until(is_pooled_query_answered, "the gateway has a lease again")
    with connect_to_instance(cluster, old_primary) as connection:
        assert fetch_value(connection, SHOW_COMMAND) == f"{CLOSING_PREFIX}sleep 4; pwd"
