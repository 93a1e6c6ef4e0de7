"""Sends generated valid and invalid requests to both HTTP APIs."""

import subprocess
import sys
from pathlib import Path

CHECKS = "not_a_server_error,content_type_conformance,response_schema_conformance,ignored_auth"


def run_schemathesis(cluster, schema, url, token, *options, parameters=None):
    """`parameters` fixes path parameters, so that requests reach an existing resource."""
    lines = [f'"path.{name}" = "{value}"' for name, value in (parameters or {}).items()]
    (cluster.directory / "schemathesis.toml").write_text("\n".join(["[parameters]", *lines]))
    command = [
        Path(sys.executable).with_name("schemathesis"),
        "run",
        schema,
        f"--url={url}",
        f"--header=Authorization: Bearer {token}",
        f"--checks={CHECKS}",
        "--phases=coverage,fuzzing",
        "--generation-deterministic",
        "--suppress-health-check=all",
        "--request-timeout=120",
        *options,
    ]
    assert subprocess.call(command, cwd=cluster.directory) == 0


def test_admin_api_has_no_server_error(create_cluster):
    cluster = create_cluster(2, app_server_count=0)
    cluster.create_tenants("db-0", count=2)
    endpoints = cluster.get_endpoints()
    url = endpoints.orchestrator_urls[0]
    schema = f"{url}/openapi.json"
    run_schemathesis(cluster, schema, url, endpoints.admin_token, "--max-examples=20")


def test_data_api_has_no_server_error(create_cluster, pytestconfig):
    cluster = create_cluster(1, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0")
    endpoints = cluster.get_endpoints()
    schema = pytestconfig.rootpath / "docs" / "data-api.openapi.yaml"
    url = endpoints.app_server_urls[0]
    for parameters in ({}, {"tenant": tenant}):
        run_schemathesis(cluster, schema, url, endpoints.data_token, parameters=parameters)
