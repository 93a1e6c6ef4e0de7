"""4,000 small tenants leave one server."""

from collections import Counter

from tenantshift.verification.data_client import format_row_path
from tenantshift.verification.polling import wait_until

TENANT_COUNT = 4000


def write_to_every_tenant(cluster, app_server, tenants):
    """Asserts that each first attempt succeeds on the copy that the catalog names."""
    paths = [format_row_path(tenant, "load-0", app_server.name) for tenant in tenants]
    responses = cluster.get_data_api(app_server).send_requests("PUT", paths, body=b"value")
    assert Counter((item.status, item.body) for item in responses) == {(204, b""): len(tenants)}
    placements = cluster.get_tenants()
    for tenant, response in zip(tenants, responses, strict=True):
        assert response.headers["tenant-server"] == placements[tenant]["server"]
        assert int(response.headers["tenant-epoch"]) == placements[tenant]["epoch"]


def test_stale_app_servers_cause_no_error_and_no_write_to_an_old_copy(create_cluster):
    # Longer than the test, so that no refresh can hide a stale route on a slow machine.
    routing = {"feed": False, "refresh_interval_s": 36_000}
    cluster = create_cluster(3, app_server_count=3, routing=routing)
    tenants = cluster.create_tenants("db-0", TENANT_COUNT, file_count=1)
    app_servers = used_in_drain, used_while_stopped, used_after_rebuild = cluster.get_processes(
        "app_server"
    )
    for app_server in app_servers:
        write_to_every_tenant(cluster, app_server, tenants)
    initial_route = cluster.get_data_api(used_in_drain).get_cached_route(tenants[0])

    with cluster.check_traffic(tenants, 300, app_servers=[used_in_drain]) as recording:
        cluster.run_json("drain", "db-0")
    assert recording.report.errors == {}
    assert recording.report.old_copy_probe_count > 0

    cluster.get_primary("db-0").kill()
    assert cluster.get_data_api(used_while_stopped).get_cached_route(tenants[0]) == initial_route
    write_to_every_tenant(cluster, used_while_stopped, tenants)

    cluster.start()
    cluster.run_json("rebuild", "db-0")
    assert cluster.get_data_api(used_after_rebuild).get_cached_route(tenants[0]) == initial_route
    write_to_every_tenant(cluster, used_after_rebuild, tenants)
    cluster.assert_converged()


def test_one_command_empties_a_full_server_that_restarts_midway(create_cluster):
    cluster = create_cluster(3)
    tenants = cluster.create_tenants("db-0", TENANT_COUNT, file_count=1)
    with cluster.check_traffic(tenants), cluster.start_command("drain", "db-0") as drain:
        wait_until(lambda: cluster.get_servers()["db-1"]["tenant_count"] > 200, "tenants moved")
        with cluster.arm_failpoint("server.after_handoff_committed", "stop").keep_paused():
            cluster.get_process("db-0-0").restart()
        _, stderr = drain.communicate()
        assert drain.returncode == 0, stderr
    assert cluster.get_servers()["db-0"]["state"] == "drained"
    cluster.assert_converged()
