"""A restarted member's disk may be old, so it needs the log of another in-sync member."""

from tenantshift.verification.polling import wait_until


def test_status_names_the_member_that_a_majority_waits_for(create_cluster):
    cluster = create_cluster(
        1, app_server_count=1, server_defaults={"replica_count": 3}, catalog="etcd"
    )
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_until_in_sync()
    absent = cluster.get_primary("db-0")
    restarted, lagging = set(cluster.get_processes("db_server")) - {absent}
    lagging.kill()
    cluster.wait_for_write(tenant, "db-0")
    restarted.kill()
    absent.kill()
    restarted.start()
    lagging.start()

    def is_reported():
        return f"waiting for member {absent.name}" in cluster.run_command("status").stdout

    wait_until(is_reported, "status names the absent member", 60)

    absent.start()
    cluster.wait_for_write(tenant, "db-0")
    wait_until(lambda: not is_reported(), "status no longer names it")
