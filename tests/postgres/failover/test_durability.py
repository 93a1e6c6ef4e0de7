"""A server whose promotion can lose commits gets tenants only if the operator accepts that."""

import json
import tomllib

import pytest

from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import create_postgres_cluster, wait_for_problem
from tests.postgres.support.external_server import run_external_server

PROBLEM = "can lose acknowledged commits"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster, 1, app_server_count=0, orchestrator_count=1
    )


def format_url(*instances):
    return f"postgresql://postgres@{','.join(item.address for item in instances)}/postgres"


def assert_is_refused(cluster, *arguments, expected_text=PROBLEM):
    result = cluster.run_command(*arguments)
    assert result.returncode != 0
    assert expected_text in result.stdout + result.stderr


@pytest.mark.parametrize(
    "parameters", [{"Synchronous_Standby_Names": ""}, {"synchronous_commit": "local"}], ids=str
)
def test_up_starts_no_asynchronous_server(cluster, tmp_path, parameters):
    server = {"name": "db", "driver": "postgres", "durability": "asynchronous"}
    fleet = {"servers": [server], "postgres": {"parameters": parameters}}
    write_fleet_file(path := tmp_path / "fleet.toml", fleet)
    arguments = ("up", path, "--state-dir", tmp_path / "state")
    assert_is_refused(cluster, *arguments, expected_text="could lose acknowledged commits")


def test_up_refuses_an_asynchronous_server_that_an_earlier_release_stored(cluster):
    path = cluster.state_directory / "deployment.json"
    deployment = json.loads(original := path.read_text())
    deployment["fleet"]["postgres"]["parameters"] = {"synchronous_standby_names": ""}
    deployment["fleet"]["servers"][0]["replica_count"] = 2
    path.write_text(json.dumps(deployment))
    try:
        assert_is_refused(cluster, "up", expected_text="could lose acknowledged commits")
    finally:
        path.write_text(original)


def test_server_add_refuses_asynchronous_commits(cluster):
    with run_external_server() as (primary, standby):
        command = ("server", "add", "refused", "--connection-string")
        for url in (format_url(primary, standby), format_url(primary)):
            assert_is_refused(cluster, *command, url, expected_text="--durability asynchronous")
        primary.change_setting("synchronous_commit", "off")
        primary.change_setting("synchronous_standby_names", "*")
        assert_is_refused(cluster, *command, url, expected_text="synchronous_commit = off")
    assert "refused" not in cluster.get_servers()


def test_server_of_a_fleet_file_gets_no_tenant_until_its_durability_is_accepted(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    fleet = tomllib.loads(cluster.fleet_file.read_text())
    with run_external_server() as instances:
        server = {"name": "db-1", "connection_string": format_url(*instances)}
        fleet["servers"].append(server)
        write_fleet_file(cluster.fleet_file, fleet)
        assert_is_refused(cluster, "up", cluster.fleet_file)
        assert_is_refused(cluster, "tenant", "create", "acme", "--server=db-1")
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        wait_for_problem(cluster, PROBLEM)
        assert PROBLEM in cluster.wait_for_operation(operation_id, "blocked")["blocked_reason"]

        server["durability"] = "asynchronous"
        write_fleet_file(cluster.fleet_file, fleet)
        cluster.start()

        cluster.assert_operation_reaches(operation_id, "succeeded")
        wait_until(lambda: PROBLEM not in cluster.run_command("status").stdout, "it has ended")
        cluster.run_json("server", "set", "db-1", "--durability=synchronous")
        wait_for_problem(cluster, PROBLEM)
