import pytest

from tests.postgres.access.tenants import AdoptedTenant
from tests.postgres.support.connections import (
    create_postgres_cluster,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    """Since PostgreSQL 16, a role with CREATEROLE is a member of the roles that it creates."""
    return create_postgres_cluster(
        create_shared_cluster,
        server_defaults={"postgres_version": 17},
        app_server_count=0,
        orchestrator_count=1,
    )


@pytest.fixture
def tenant(cluster):
    return AdoptedTenant(cluster)
