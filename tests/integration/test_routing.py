"""The router library and the route feed, with real processes."""

import json
import re
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from tenantshift.verification.polling import wait_until

ROUTING_MANUAL = Path(__file__).parents[2] / "docs" / "routing.md"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(2)


def read_cached_route(cluster, app_server, tenant):
    headers = {"Authorization": f"Bearer {cluster.get_endpoints().data_token}"}
    request = urllib.request.Request(f"{app_server.url}/v1/tenants/{tenant}/route", headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


def get_subscriber(cluster, name):
    subscribers = cluster.create_admin_client().send_request("GET", "/v1/region")["app_servers"]
    return next((subscriber for subscriber in subscribers if subscriber["name"] == name), {})


def test_library_example_of_the_manual_runs(cluster):
    cluster.run_json("tenant", "create", "acme", "--server", "db-0")
    cluster.wait_for_write("acme", "db-0")
    (cluster.directory / ".tenantshift").symlink_to(cluster.state_directory)
    example = re.search(r"```python\n(.*?)```", ROUTING_MANUAL.read_text(), re.DOTALL)[1]
    output = subprocess.check_output(
        [sys.executable, "-c", example], cwd=cluster.directory, text=True
    )
    assert output.splitlines()[-1] == "db-0 b'closed'"
    subscribers = cluster.run_json("status")["regions"][0]["app_servers"]
    app_server_names = {process.name for process in cluster.get_processes("app_server")}
    assert {subscriber["name"] for subscriber in subscribers} <= app_server_names


def test_lagging_app_server_is_visible_and_converges_without_traffic(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_for_write(tenant, "db-0")
    running, lagging = cluster.get_processes("app_server")

    def has_new_route(app_server):
        return read_cached_route(cluster, app_server, tenant)["server"] == "db-1"

    wait_until(lambda: get_subscriber(cluster, lagging.name).get("applied_revision"), "it polls")
    with lagging.keep_paused():
        cluster.run_json("move", tenant, "--to", "db-1")
        wait_until(lambda: has_new_route(running), "the running app server has the route")
        wait_until(lambda: get_subscriber(cluster, lagging.name).get("lag_seconds"), "it lags")
    wait_until(lambda: has_new_route(lagging), "the resumed app server has the route")
    wait_until(lambda: get_subscriber(cluster, lagging.name).get("lag_seconds") == 0, "no lag")
