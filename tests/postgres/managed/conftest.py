import pytest

from tests.postgres.support.managed_servers import run_managed_cluster


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    with run_managed_cluster(create_shared_cluster, {"db-0": 17, "db-1": 17}) as cluster:
        yield cluster
