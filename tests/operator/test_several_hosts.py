"""A fleet of three hosts with TLS. Each host is a loopback address with its own state directory."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.endpoints import read_endpoints
from tests.support.data_api import DataApi
from tests.support.hosts import NETWORK_PREFIX

HOSTS = ["a", "b", "c"]


def start_host(cluster, host):
    return cluster.run_json("up", "fleet.toml", "--host", host, "--state-dir", host)


@pytest.fixture
def cluster(create_cluster):
    roles = {"catalog": True, "orchestrator_count": 1, "app_server_count": 1}
    cluster = create_cluster(
        start=False,
        catalog="etcd",
        hosts=[
            {"name": name, "address": f"{NETWORK_PREFIX}.{index + 1}", **roles}
            for index, name in enumerate(HOSTS)
        ],
        servers=[{"name": name, "hosts": HOSTS, "replica_count": 3} for name in ("db-0", "db-1")],
    )
    cluster.run_json("certificates", "fleet.toml")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for host in HOSTS:
            stack.callback(cluster.run_json, "down", "--state-dir", host)
        list(executor.map(lambda host: start_host(cluster, host), HOSTS))
        yield cluster


def test_fleet_works_over_tls_and_a_host_can_be_replaced(cluster):
    endpoints = read_endpoints(cluster.directory / "b")
    assert all(url.startswith("https://") for url in endpoints.orchestrator_urls)
    data_api = DataApi(endpoints.app_server_urls[0], endpoints)
    cluster.run_json("tenant", "create", "acme", "--server", "db-0", "--state-dir", "a")
    assert data_api.put_row("acme", "table", "key", b"value").status == 204

    cluster.run_json("down", "--state-dir", "a")
    shutil.rmtree(cluster.directory / "a")
    assert len(start_host(cluster, "a")["started"]) == 5

    remote = ("--api-url", endpoints.orchestrator_urls[0], "--token", endpoints.admin_token)
    untrusted = cluster.run_command("servers", "--json", *remote)
    assert "--ca-file" in json.loads(untrusted.stdout)["message"]
    cluster.run_json("drain", "db-0", "--ca-file", "secrets/ca.pem", *remote)
    row = data_api.get_row("acme", "table", "key")
    assert (row.body, row.headers["tenant-server"]) == (b"value", "db-1")
