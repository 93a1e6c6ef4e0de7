"""Waits that only the risk of a lost write could end.

See journal/bugs/failover/cutover-bounds.md.
"""

import pytest

from tenantshift.verification.polling import wait_until

pytestmark = pytest.mark.extended

RECOVERY_TIMEOUT_SECONDS = 30


def wait_for_recovery(cluster, tenant):
    def is_writable():
        return cluster.get_data_api().put_row(tenant, "load-0", "marker", b"value").status == 204

    wait_until(is_writable, f"{tenant} accepts writes", RECOVERY_TIMEOUT_SECONDS)


def create_tenant(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_for_write(tenant, "db-0")
    cluster.wait_until_in_sync()
    return tenant


@pytest.mark.xfail(reason="docs 16", strict=True, raises=TimeoutError)
def test_tenant_recovers_if_its_target_fails_after_the_handoff(create_cluster):
    cluster = create_cluster(2, app_server_count=1)
    tenant = create_tenant(cluster)
    with cluster.pause_operation_at("server.after_handoff_committed", "move", tenant, "--to=db-1"):
        cluster.get_process("db-1-0").kill()
    wait_for_recovery(cluster, tenant)


@pytest.mark.xfail(reason="docs 19", strict=True, raises=TimeoutError)
def test_server_recovers_from_a_power_loss_without_one_member(create_cluster):
    cluster = create_cluster(1, app_server_count=1, server_defaults={"replica_count": 3})
    tenant = create_tenant(cluster)
    processes = cluster.get_processes("catalog", "orchestrator", "db_server")
    for process in processes:
        process.kill()
    for process in processes:
        if process.name != "db-0-2":
            process.start()
    wait_for_recovery(cluster, tenant)
