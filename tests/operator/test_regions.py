"""Regions are independent cells behind one command line."""

import json
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.polling import wait_until

SERVERS = [{"name": f"{r}-{index}", "region": r} for r in ("eu", "us") for index in range(2)]


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)


def test_one_url_reaches_every_region(cluster):
    endpoints = cluster.get_endpoints("us")
    remote = ("--api-url", endpoints.orchestrator_urls[0], "--token", endpoints.admin_token)
    servers = cluster.run_json("servers", *remote)
    assert [{"name": server["name"], "region": server["region"]} for server in servers] == SERVERS


def test_move_across_regions_is_refused(cluster):
    (tenant,) = cluster.create_tenants("eu-1")
    result = cluster.run_command("move", tenant, "--to", "us-1")
    assert result.returncode == 1
    assert "never leaves its region" in result.stderr


def test_tenant_is_not_placed_in_a_region_that_was_not_named(cluster, tmp_path):
    (seed_file := tmp_path / "tenants.csv").write_text("name,server,file_count,size_bytes\na,,0,0")
    for command in (["create", "a"], ["seed", seed_file]):
        result = cluster.run_command("tenant", *command)
        assert result.returncode == 2
        assert "--region (eu, us)" in result.stderr
    cluster.run_json("tenant", "seed", seed_file, "--region", "us")
    assert cluster.run_json("tenant", "show", "a")["region"] == "us"


def test_one_operation_drains_servers_of_two_regions(cluster):
    cluster.create_tenants("eu-0")
    cluster.create_tenants("us-0")
    cluster.run_json("wait", cluster.start_operation("drain", "eu-0", "us-0"))
    drained = cluster.run_json("servers", "--state", "drained")
    assert [server["name"] for server in drained] == ["eu-0", "us-0"]


def test_commands_report_a_region_that_is_down_and_work_on_the_others(cluster):
    (tenant,) = cluster.create_tenants("us-1")
    with cluster.get_process("orchestrator-eu-0").keep_paused():
        cluster.run_json("tenant", "create", tenant, "--region", "us")  # It exists already.
        assert cluster.run_json("tenant", "show", tenant)["region"] == "us"
        listing = cluster.run_command("servers", "--json")
        assert cluster.run_command("audit").returncode == 1
    assert listing.returncode == 0
    assert "region eu is unavailable" in listing.stderr
    assert {server["region"] for server in json.loads(listing.stdout)} == {"us"}


def test_wait_does_not_succeed_without_the_part_in_a_region_that_is_down(cluster):
    both_regions = cluster.run_json("rebalance")["id"]
    one_region = cluster.run_json("rebalance", "--region", "us")["id"]
    with cluster.get_process("orchestrator-eu-0").keep_paused():
        assert cluster.run_command("wait", both_regions, "--timeout", 1).returncode == 1
        assert cluster.run_command("wait", one_region).returncode == 0


def test_removal_in_the_wrong_region_stops_no_member(cluster):
    assert cluster.run_command("server", "remove", "eu-1", "--region", "us").returncode == 2
    assert cluster.get_process("eu-1-0").is_running()


def test_wait_does_not_succeed_while_a_part_is_open_under_another_id(create_cluster):
    cluster = create_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)
    cluster.create_tenants("us-0")
    cluster.run_json("region", "pause", "--region", "us")
    first_id = cluster.start_operation("drain", "eu-0", "us-0")
    cluster.run_json("wait", first_id, "--region", "eu")
    repeated_id = cluster.run_command("drain", "eu-0", "us-0", "--detach").stdout.strip()
    assert repeated_id == first_id
    assert cluster.run_command("wait", repeated_id, "--timeout", 5).returncode == 1

    # The finished part no longer describes eu-0, so only a new ID can stand for both servers.
    cluster.run_json("uncordon", "eu-0")
    repeated_id = cluster.start_operation("drain", "us-0", "eu-0")
    assert repeated_id != first_id
    cluster.run_json("wait", repeated_id, "--region", "eu")
    assert cluster.run_command("wait", repeated_id, "--timeout", 1).returncode == 1
    cluster.run_json("region", "resume")
    assert cluster.run_json("wait", repeated_id)["id"] == repeated_id
    drained = cluster.run_json("servers", "--state", "drained")
    assert [server["name"] for server in drained] == ["eu-0", "us-0"]


def test_repeated_fill_runs_again_in_the_region_that_had_finished(create_cluster):
    cluster = create_cluster(servers=SERVERS, orchestrator_count=1, app_server_count=0)
    cluster.create_tenants("us-0", count=2)
    cluster.run_json("region", "pause", "--region", "us")
    first_id = cluster.start_operation("fill", "eu-1", "us-1")
    cluster.run_json("wait", first_id, "--region", "eu")
    cluster.run_json("cordon", "eu-1")
    assert cluster.start_operation("fill", "eu-1", "us-1") != first_id
    assert cluster.run_json("server", "show", "eu-1")["state"] == "active"


def test_concurrent_creations_of_one_name_succeed_in_one_region(create_cluster):
    cluster = create_cluster(servers=SERVERS[::2], orchestrator_count=2, app_server_count=0)
    clients = [cluster.create_admin_client(region) for region in ("eu", "us")]

    def create_tenant(client, name):
        return client.send_request("POST", "/v1/tenants", {"tenants": [{"name": name}]})["errors"]

    with ThreadPoolExecutor(len(clients)) as executor:
        for name in (f"acme-{index}" for index in range(10)):
            errors = list(filter(None, executor.map(create_tenant, clients, [name, name])))
            assert len(errors) == 1
            assert "already exists in region" in errors[0][name]["message"]


def test_creation_needs_one_orchestrator_of_each_region(create_cluster):
    cluster = create_cluster(servers=SERVERS[::2], orchestrator_count=2, app_server_count=0)
    cluster.run_json("tenant", "create", "acme", "--region=eu")
    cluster.get_process("orchestrator-eu-0").kill()
    cluster.run_json("tenant", "create", "other", "--region=us")
    cluster.get_process("orchestrator-eu-1").kill()
    result = cluster.run_command("tenant", "create", "acme", "--region=us")
    assert result.returncode == 1
    assert "region eu cannot confirm" in result.stderr


def test_api_refuses_a_name_of_a_region_that_was_added_later(create_cluster):
    cluster = create_cluster(servers=SERVERS[:1], orchestrator_count=1, app_server_count=0)
    orchestrator = cluster.get_process("orchestrator-eu-0")  # Keeps the flags of this start.
    fleet = tomllib.loads(cluster.fleet_file.read_text())
    write_fleet_file(cluster.fleet_file, fleet | {"servers": SERVERS[::2]})
    cluster.start()
    cluster.run_json("tenant", "create", "acme", "--region=us")
    orchestrator.restart()
    wait_until(
        lambda: cluster.run_command("tenant", "create", "other", "--region=eu").returncode == 0,
        "region eu creates a tenant",
    )
    body = {"tenants": [{"name": "acme"}]}
    assert cluster.create_admin_client("eu").send_request("POST", "/v1/tenants", body)["errors"]

    assert cluster.run_command("region", "forget", "eu", "--region=us").returncode == 1
    cluster.get_process("orchestrator-us-0").kill()
    cluster.run_json("region", "forget", "us", "--region=eu")
    cluster.run_json("tenant", "create", "acme", "--region=eu")


def test_rebuilt_catalog_refuses_a_name_of_a_region_that_was_added_later(create_cluster):
    cluster = create_cluster(servers=SERVERS[:1], orchestrator_count=1, app_server_count=0)
    orchestrator = cluster.get_process("orchestrator-eu-0")  # Keeps the flags of this start.
    (catalog,) = cluster.get_processes("catalog")
    fleet = tomllib.loads(cluster.fleet_file.read_text())
    write_fleet_file(cluster.fleet_file, fleet | {"servers": SERVERS[::2]})
    cluster.start()
    cluster.run_json("tenant", "create", "acme", "--region=us")

    orchestrator.kill()
    catalog.kill()
    catalog.wipe_disk()
    catalog.start()
    orchestrator.start()
    command = ("tenant", "create", "other", "--region=eu", "--server=eu-0")
    wait_until(lambda: cluster.run_command(*command).returncode == 0, "region eu creates a tenant")

    body = {"tenants": [{"name": "acme", "server": "eu-0"}]}
    assert cluster.create_admin_client("eu").send_request("POST", "/v1/tenants", body)["errors"]
