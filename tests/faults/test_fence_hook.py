"""`server declare-lost` through the admin API, for a server whose member does not answer."""

import pytest

from tenantshift.verification.polling import wait_until


@pytest.mark.parametrize("has_hook", [False, True])
def test_silent_member_needs_the_hook_or_the_operators_statement(
    create_cluster, tmp_path, has_hook
):
    marker = tmp_path / "fenced-server"
    hooks = {"fence": ["sh", "-c", 'printf %s "$TENANTSHIFT_SERVER" > "$0"', str(marker)]}
    cluster = create_cluster(2, app_server_count=1, hooks=hooks if has_hook else {})
    cluster.run_json("tenant", "create", "acme", "--server=db-0")
    cluster.wait_for_write("acme", "db-0")
    cluster.get_process("db-0-0").kill()
    wait_until(lambda: not cluster.get_servers()["db-0"]["healthy"], "db-0 is unhealthy")
    endpoints = cluster.get_endpoints()
    remote = ("--api-url", endpoints.orchestrator_urls[0], "--token", endpoints.admin_token)
    declaration = ("server", "declare-lost", "db-0", "--yes", *remote)

    result = cluster.run_command(*declaration)

    if has_hook:
        assert (result.returncode, marker.read_text()) == (0, "db-0")
    else:
        assert (result.returncode, "db-0-0 did not answer" in result.stderr) == (1, True)
        assert "acme" in cluster.get_tenants()
        cluster.run_json(*declaration, "--powered-off")
    cluster.run_json("tenant", "create", "acme", "--server=db-1")
    cluster.wait_for_write("acme", "db-1")
