"""A tenant owns only its active copy."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import SOURCE, TARGET, AdoptedTenant

OWNED_QUERY = "SELECT datname FROM pg_database WHERE datdba = '{0}'::regrole"


@pytest.mark.parametrize(
    ("failpoint", "server", "suffix"),
    [
        ("server.before_freeze", TARGET, "2.new"),
        ("server.after_handoff_committed", SOURCE, "1.old"),
    ],
)
def test_owner_cannot_open_an_inactive_copy(cluster, tenant, failpoint, server, suffix):
    statement = f'ALTER DATABASE "{tenant.name}.{suffix}" ALLOW_CONNECTIONS true'
    with (
        tenant.pause_move_at(failpoint),
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        tenant.execute(server, "SET ROLE {0}", statement)
    assert tenant.execute(TARGET, OWNED_QUERY) == [(tenant.name,)]
    tenant.assert_can_read()


def test_no_tenant_owns_a_template_or_spare(cluster):
    tenants = [AdoptedTenant(cluster) for _ in range(4)]
    operations = [cluster.start_operation("move", t.name, f"--to={TARGET}") for t in tenants]
    query = "SELECT DISTINCT datdba::regrole::text FROM pg_database WHERE datname ~ '_template_'"
    owners = wait_until(lambda: tenants[0].execute(TARGET, query), "a template exists")
    assert owners == [("postgres",)]
    for operation_id in operations:
        cluster.assert_operation_reaches(operation_id, "succeeded")
