import contextlib

from tenantshift.postgres.schema.rare_objects import fetch_rare_rows

QUERY = "SELECT %s::int WHERE %s"


async def test_only_the_absence_of_rows_is_shared(server):
    with contextlib.closing(await server.open_session("template1")) as session:
        session.schema_results = {}
        assert await fetch_rare_rows(session, QUERY, 1, True) == [(1,)]
        assert await fetch_rare_rows(session, QUERY, 2, True) == [(2,)]
        assert await fetch_rare_rows(session, QUERY, 3, False) == []
        assert await fetch_rare_rows(session, QUERY, 4, True) == []
        assert await fetch_rare_rows(session, QUERY, 5, True, variant="other") == [(5,)]
