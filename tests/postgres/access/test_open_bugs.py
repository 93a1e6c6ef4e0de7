"""Open bugs of logins, and of locks on a tenant's grants. See docs/known-issues.md."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import (
    create_postgres_cluster,
    get_standby_agent,
)


@pytest.mark.xfail(reason="access-2: a prepared transaction", raises=TimeoutError, strict=True)
def test_prepared_grant_does_not_prevent_the_unfreeze(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "1"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    get_standby_agent(cluster, SOURCE).kill()  # The failpoint's pause then causes no takeover.
    tenant = AdoptedTenant(cluster)
    grant = "BEGIN; GRANT TEMPORARY ON DATABASE {0} TO pg_monitor; PREPARE TRANSACTION 'grant'"
    query = "SELECT 1 FROM pg_database WHERE datname = '{0}' AND datallowconn"
    failpoint = "server.before_handoff_committed"
    with cluster.pause_operation_at(failpoint, "move", tenant.name, f"--to={TARGET}"):
        tenant.execute(SOURCE, grant)
    try:
        wait_until(lambda: tenant.execute(SOURCE, query), "the freeze ends", timeout_seconds=15)
    finally:
        tenant.execute(SOURCE, "ROLLBACK PREPARED 'grant'")
