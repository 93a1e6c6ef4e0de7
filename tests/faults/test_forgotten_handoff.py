"""A source with one member restarts during a move, while its target does not answer."""

import pytest

from tenantshift.verification.polling import wait_until


@pytest.mark.parametrize("is_handed_off", [True, False])
def test_moving_tenant_waits_for_its_target(create_cluster, is_handed_off):
    cluster = create_cluster(2, app_server_count=1, server_defaults={"replica_count": 1})
    moving, resident = cluster.create_tenants("db-0", count=2)
    source, target = map(cluster.get_primary, ("db-0", "db-1"))
    api, orchestrators = cluster.get_data_api(), cluster.get_processes("orchestrator")
    for tenant in (moving, resident):
        cluster.wait_for_write(tenant, "db-0")
    with cluster.pause_operation_at("server.before_freeze", "move", moving, "--to=db-1") as move:
        assert move.id
        for orchestrator in orchestrators:
            orchestrator.kill()
        if not is_handed_off:
            target.pause()
        snapshot = source.snapshot_disk()
    if is_handed_off:
        cluster.wait_for_write(moving, "db-1")
        target.pause()
    source.restore_disk(snapshot)

    for process in (source, *orchestrators):
        process.start()

    cluster.wait_for_write(resident, "db-0")
    direct_api, headers = cluster.get_data_api(source), {"Tenant-Epoch": "1"}
    assert direct_api.put_row(moving, "notes", "1", b"", headers=headers).status == 503
    wait_until(lambda: "only the target knows" in cluster.run_command("status").stdout, "status")
    target.resume()
    cluster.wait_for_operation(move.id)
    server = cluster.get_tenants()[moving]["server"]
    assert server == "db-1" or not is_handed_off
    cluster.wait_for_write(moving, server)
    assert api.get_row(moving, "notes", "1").status == 404


def test_old_disk_is_refused_if_it_lacks_writes_that_no_orchestrator_saw(create_cluster):
    cluster = create_cluster(1, app_server_count=1, server_defaults={"replica_count": 1})
    (tenant,) = cluster.create_tenants("db-0")
    member, api = cluster.get_primary("db-0"), cluster.get_data_api()
    cluster.wait_for_write(tenant, "db-0")
    for orchestrator in (orchestrators := cluster.get_processes("orchestrator")):
        orchestrator.kill()
    snapshot = member.snapshot_disk()
    wait_until(lambda: api.put_row(tenant, "notes", "1", b"").status == 204, "a write")
    member.restore_disk(snapshot)

    for process in (member, *orchestrators):
        process.start()

    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "the quarantine")
    wait_until(lambda: api.get_row(tenant, "notes", "1").status == 503, "db-0 refuses reads")
    assert api.get_row(tenant, "notes", "1").status != 404
