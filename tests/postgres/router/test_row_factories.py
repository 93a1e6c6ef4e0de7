"""`PostgresClient` passes the application's parameters to psycopg."""

import pytest
from psycopg import rows

from tests.postgres.support.connections import create_postgres_cluster, open_library_client


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)


@pytest.mark.parametrize(
    ("row_factory", "expected"),
    [(rows.namedtuple_row, (1,)), (rows.scalar_row, 1), (rows.kwargs_row(dict), {"number": 1})],
)
async def test_block_uses_the_row_factory(cluster, row_factory, expected):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    async with open_library_client(cluster, row_factory=row_factory) as client:
        async with client.begin_transaction(tenant) as connection:
            await connection.execute("CREATE TABLE note AS SELECT 1 AS number")
        async with client.begin_transaction(tenant) as connection:
            assert await (await connection.execute("TABLE note")).fetchone() == expected
