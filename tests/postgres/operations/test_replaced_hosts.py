"""ops-7: a lost host of a PostgreSQL server is replaced by one with another name and address."""

import contextlib
import re
import subprocess
from types import SimpleNamespace

import pytest

from tenantshift.verification.cluster import CommandError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import MAJOR_VERSION, connect_to_url, execute_with_timeout
from tests.postgres.support.patroni import run_patronictl
from tests.support.hosts import build_host, build_server, open_host_fleet


@pytest.fixture
def fleet(create_cluster):
    with open_host_fleet(create_cluster) as fleet:
        start_fleet(fleet, "abc")
        yield fleet


def start_fleet(fleet, names):
    write_fleet_file(fleet, names)
    fleet.start_hosts(f"{names}e")
    fleet.tenant_url = fleet.run_json("e", "tenant", "create", "acme")["connection_url"]
    with connect_to_tenant(fleet) as connection:
        connection.execute("CREATE TABLE note AS SELECT 1 AS id")


def write_fleet_file(fleet, names):
    hosts = [build_host("e", catalog=True, orchestrator_count=1), *map(build_host, names)]
    server = build_server("db", names, driver="postgres", postgres_version=MAJOR_VERSION)
    fleet.write_fleet_file(hosts=hosts, servers=[server])


def connect_to_tenant(fleet):
    password = fleet.read_json_file("e", "cluster.json")["postgres_password"]
    return connect_to_url(fleet.tenant_url, password=password, connect_timeout=5)


def wait_for_write(fleet):
    def update_row():
        with connect_to_tenant(fleet) as connection:
            return execute_with_timeout(connection, "UPDATE note SET id = 1 RETURNING id", 10)

    wait_until(update_row, "the tenant accepts a write")


def test_instance_with_the_old_address_is_promoted(fleet):
    """Only the agent on the new host can tell the gateway about it."""
    fleet.erase_host("b")
    write_fleet_file(fleet, "adc")
    fleet.start_hosts("d")
    children = fleet.find_processes("d")["db-postgres-1"].children(recursive=True)
    patroni = next(child for child in children if "patroni" in child.cmdline())
    log_file = fleet.directory / "host-c/logs/db-postgres-2.log"
    patroni.suspend()  # So that the instance on host c wins the election.
    try:
        fleet.run_json("a", "down", "db-0", "db-postgres-0")
        wait_until(
            lambda: re.search("promotion_(waits|refused)", log_file.read_text()), "c is elected"
        )
    finally:
        patroni.resume()
    wait_for_write(fleet)


def test_instance_that_restarts_with_the_old_address_is_promoted(fleet):
    """The new instance has announced its address only until it was verified."""
    replace_host(fleet)
    assert_instance_is_promoted(fleet, *stop_instance(fleet))


@pytest.mark.extended
@pytest.mark.xfail(reason="ops-7: it missed the announcement", raises=AssertionError, strict=True)
def test_instance_that_was_down_during_the_replacement_is_promoted(fleet):
    argv, options = stop_instance(fleet)
    replace_host(fleet)
    assert_instance_is_promoted(fleet, argv, options)


def replace_host(fleet):
    fleet.erase_host("b")
    write_fleet_file(fleet, "adc")
    fleet.start_hosts("d")


def stop_instance(fleet):
    """Returns the `argv` and the `Popen` options that restart it with its current flags."""
    supervisor = fleet.find_processes("c")["db-postgres-2"]
    argv, options = supervisor.cmdline(), {"cwd": supervisor.cwd(), "env": supervisor.environ()}
    fleet.run_json("c", "down", "db-postgres-2")
    return argv, options


def assert_instance_is_promoted(fleet, argv, options):
    log_file = fleet.directory / "old-flags.log"
    primary = SimpleNamespace(data_directory=fleet.directory / "host-a/data/db-postgres-0")

    def is_promoted():
        return "selected new timeline" in log_file.read_text()

    with (
        log_file.open("w") as log,
        subprocess.Popen(argv, stdout=log, stderr=log, **options) as process,
    ):
        try:
            wait_until(lambda: "no action" in log_file.read_text(), "it follows the primary")
            run_patronictl(primary, "switchover", "--candidate=db-postgres-2", "--force")
            wait_until(
                lambda: is_promoted() or log_file.read_text().count("promotion_waits") > 2,
                "it is elected",
            )
            assert is_promoted()
        finally:
            process.terminate()


def test_other_hosts_restart_in_turn(fleet):
    """The agent on host b cannot reach the new instance until it has restarted."""
    fleet.erase_host("c")
    write_fleet_file(fleet, "abd")
    fleet.start_hosts("d")
    for host in "ab":
        fleet.start_hosts(host)
        fleet.run_json(host, "restart")
    wait_for_write(fleet)


@pytest.mark.extended
def test_restart_repairs_a_server_whose_other_host_was_replaced(create_cluster):
    """Host a has the primary, and two of the three etcd members."""
    with open_host_fleet(create_cluster) as fleet:
        start_fleet(fleet, "ac")
        fleet.erase_host("a")
        write_fleet_file(fleet, "dc")
        for host in "dc":
            with contextlib.suppress(CommandError):  # The server has no primary yet.
                fleet.start_hosts(host, "--timeout=5")

        fleet.run_json("c", "restart")

        wait_for_write(fleet)
