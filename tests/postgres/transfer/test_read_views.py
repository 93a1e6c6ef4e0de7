"""The end of an export does not fail a migration of a table that it read through a view."""

import pytest

from tenantshift.postgres.sql.hosts import build_connection_parameters, connect_with_timeout
from tenantshift.postgres.transfer.read_views import ReadView, create_read_views
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import run_external_server


@pytest.fixture
def instance():
    with run_external_server(standby_count=0) as (instance,):
        yield instance


async def test_type_change_does_not_open_a_read_view_that_is_being_dropped(instance):
    """If it waited for the view's lock, it would fail with `could not open relation with OID`."""
    parameters = build_connection_parameters(f"postgresql://postgres@{instance.address}", None)
    with instance.connect() as application:
        application.execute("CREATE TABLE note AS SELECT '1'::text AS id")
        relation_oid = fetch_value(application, "SELECT 'note'::regclass::oid")
        role_oid = fetch_value(application, "SELECT 'pg_monitor'::regrole::oid")
        view = ReadView("public.note", relation_oid, role_oid, is_sequence=False)
        async with connect_with_timeout(parameters, timeout_seconds=120) as session:
            await create_read_views(session, [view], "plpgsql")
            await session.execute("BEGIN", f"DROP VIEW {view.name}")

            application.execute("SET lock_timeout = '20s'")
            application.execute("ALTER TABLE note ALTER id TYPE bigint USING id::bigint")

            await session.execute("ROLLBACK")
            assert await session.fetch_value(f"SELECT id FROM {view.source} note") == 1
            application.execute("DROP TABLE note")
            assert await session.fetch_value("SELECT to_regclass(%s)::text", view.name) is None
