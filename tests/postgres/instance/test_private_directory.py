"""A state directory below one that only root may enter, such as /root."""

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import create_postgres_cluster, is_primary_instance
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    create_tenant,
    get_instances,
    insert_row,
)


def test_server_with_standbys_fails_over_below_a_private_directory(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, 1, {"replica_count": 3}, app_server_count=0, start=False
    )
    cluster.directory.chmod(0o700)
    cluster.start()
    tenant = create_tenant(cluster)
    primary, *standbys = get_instances(cluster)
    insert_row(cluster, tenant)

    primary.kill()
    wait_until(
        lambda: any(is_primary_instance(cluster, standby) for standby in standbys),
        "a standby is promoted",
    )
    primary.start()

    assert_instances_have_rows(cluster, tenant, 1)
