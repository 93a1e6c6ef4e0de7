import contextlib

import pytest

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.own_settings import OWN_SETTINGS_SCHEMA
from tests.postgres.support.external_server import run_external_server


@pytest.fixture(scope="module", params=[15, 18])
def instance(request):
    with run_external_server(standby_count=0, major_version=request.param) as (primary,):
        primary.change_setting("fsync", "off")
        with primary.connect() as connection:
            connection.execute(f"CREATE SCHEMA tenantshift; {OWN_SETTINGS_SCHEMA}")
        yield primary


class UnfencedServer(PostgresServer):
    """A server without an agent's generation."""

    async def check_generation(self, session):
        pass


@pytest.fixture
async def server(instance):
    parameters = {"host": "127.0.0.1", "port": instance.port, "user": "postgres"}
    parameters["dbname"] = "postgres"
    with contextlib.closing(UnfencedServer(parameters, instance.major_version, 1)) as server:
        yield server
