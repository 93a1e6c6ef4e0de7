"""App servers keep their routes to a server that was declared lost."""

import pytest

from tenantshift.verification.polling import wait_until


@pytest.fixture
def cluster(create_cluster):
    """Its app server refreshes its routes only at its start."""
    routing = {"feed": False, "refresh_interval_s": 3600}
    cluster = create_cluster(2, app_server_count=1, orchestrator_count=1, routing=routing)
    cluster.run_json("tenant", "create", "acme", "--server=db-0")
    cluster.wait_for_write("acme", "db-0")
    cluster.get_process("db-0-0").kill()
    declaration = ("server", "declare-lost", "db-0", "--yes")
    wait_until(lambda: cluster.run_command(*declaration).returncode == 0, "db-0 is lost")
    return cluster


def test_name_is_reused_only_after_the_app_servers_have_dropped_its_route(cluster):
    (app_server,) = cluster.get_processes("app_server")
    result = cluster.run_command("tenant", "create", "acme", "--server=db-1")
    assert f"{app_server.name} routes it to a lost server" in result.stderr
    assert "acme" not in cluster.get_tenants()

    app_server.restart()
    creation = ("tenant", "create", "acme", "--server=db-1")
    wait_until(lambda: cluster.run_command(*creation).returncode == 0, "acme is created")
    cluster.wait_for_write("acme", "db-1")
