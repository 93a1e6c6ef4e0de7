"""A tenant's name identifies one database in the whole fleet."""

import pytest

from tenantshift.verification.admin_client import ControlPlaneUnavailableError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    create_slow_request_client,
    fetch_value,
)


def test_duplicate_name_is_neither_adopted_nor_resolved(create_cluster):
    servers = [{"name": f"{region}-0", "region": region} for region in ("eu", "us")]
    cluster = create_postgres_cluster(create_cluster, servers=servers)
    for server in ("eu-0", "us-0"):
        with connect_to_server(cluster, server) as connection:
            connection.execute("CREATE DATABASE acme")
    cluster.run_json("tenant", "adopt", "--server", "eu-0")

    result = cluster.run_command("tenant", "adopt", "--server", "us-0")
    assert result.returncode == 1
    assert "region eu" in result.stdout
    result = cluster.run_command("tenant", "adopt", "--server", "us-0", "--region", "us")
    assert result.returncode == 1
    assert cluster.run_command("tenant", "create", "acme", "--region", "us").returncode == 1
    api = create_slow_request_client(cluster, "us")
    reply = api.send_request("POST", "/v1/tenants", {"tenants": [{"name": "acme"}]})
    assert "region eu" in reply["errors"]["acme"]["message"]

    for process in cluster.get_processes("orchestrator"):
        if "-eu-" in process.name:
            process.kill()
    with pytest.raises(ControlPlaneUnavailableError):
        api.send_request("POST", "/v1/servers/us-0/adopt", {"include": ["acme"]})

    # An earlier release could create a duplicate, and so can a region that does not know eu.
    for process in cluster.get_processes("orchestrator"):
        if "-us-" in process.name:
            process.kill()
            process._argv = [flag for flag in process._argv if not flag.startswith("--region-urls")]
            process.start()
    wait_until(lambda: cluster.run_command("servers", "--region", "us").returncode == 0, "us runs")
    cluster.run_json("region", "forget", "eu", "--region", "us")
    api.send_request("POST", "/v1/servers/us-0/adopt", {"include": ["acme"]})
    for command in ("delete", "release"):
        result = cluster.run_command("tenant", command, "acme", "--yes")
        assert result.returncode == 1
        assert "--region" in result.stderr
    cluster.start()
    for command in (["show"], ["delete", "--yes"], ["release", "--yes"]):
        result = cluster.run_command("tenant", *command, "acme")
        assert result.returncode == 1
        assert "--region" in result.stderr

    cluster.run_json("tenant", "delete", "acme", "--yes", "--region", "us")
    with connect_to_server(cluster, "eu-0", "acme") as connection:
        assert fetch_value(connection, "SELECT current_database()") == "acme"
