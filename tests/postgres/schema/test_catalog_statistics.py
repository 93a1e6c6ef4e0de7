import contextlib

from tenantshift.postgres.schema.catalog_statistics import prepare_template_statistics

NAME_QUERY = "SELECT count(*) FROM pg_stats WHERE histogram_bounds::text ~ 'private_[0-9]'"


async def test_template_has_no_statistics_of_its_first_tenants_names(instance, server):
    with instance.connect() as connection:
        connection.execute("CREATE DATABASE analyzed TEMPLATE template0")
    with contextlib.closing(await server.open_session("analyzed")) as session:
        await session.execute(*(f"CREATE TABLE public.private_{n} ()" for n in range(50)))
        await session.execute("ANALYZE pg_class")
        assert await session.fetch_value(NAME_QUERY) == 1

        await prepare_template_statistics(session)

        assert await session.fetch_value(NAME_QUERY) == 0
        query = "SELECT count(*) FROM pg_stats WHERE attname IN ('relkind', 'proname')"
        assert await session.fetch_value(f"{query} AND tablename IN ('pg_class', 'pg_proc')") == 2
