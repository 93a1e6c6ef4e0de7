import pytest

from tenantshift.verification.postgres import PostgresServers
from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET


@pytest.fixture(
    scope="module",
    params=[
        pytest.param((15, 15), id="15-15"),
        pytest.param((15, 17), id="15-17", marks=pytest.mark.extended),
        pytest.param((17, 17), id="17-17", marks=pytest.mark.extended),
    ],
)
def versions(request):
    source_version, target_version = request.param
    return {SOURCE: source_version, TARGET: target_version, REFERENCE: source_version}


@pytest.fixture(scope="module")
def server_parameters():
    return {}


@pytest.fixture(scope="module")
def servers(versions, server_parameters, create_shared_cluster):
    cluster = create_shared_cluster(
        servers=[{"name": name, "postgres_version": value} for name, value in versions.items()],
        server_defaults={"driver": "postgres"},
        postgres={"parameters": server_parameters},
        orchestrator_count=1,
        app_server_count=1,
    )
    cluster.create_tenants(REFERENCE, file_count=0)  # This creates the owner's role.
    # Tests pause the source's agent, and the other agent would take over on a slow machine.
    standby = ({f"{SOURCE}-0", f"{SOURCE}-1"} - {cluster.get_primary(SOURCE).name}).pop()
    cluster.get_process(standby).kill()
    return PostgresServers(cluster)
