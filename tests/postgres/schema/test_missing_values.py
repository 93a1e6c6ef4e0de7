import contextlib

from tenantshift.postgres.transfer.row_samples import build_missing_values_query

ADDED_COLUMNS = {
    "source": 'ADD "a ""b" int DEFAULT 1',
    "equal": 'ADD earlier int DEFAULT 5, ADD "a ""b" int DEFAULT 1',
    "other_value": 'ADD "a ""b" int DEFAULT 2',
    "no_value": 'ADD "a ""b" int',
}


async def test_value_of_older_rows_differs_although_all_others_were_updated(instance, server):
    with instance.connect() as connection:
        connection.execute("CREATE DATABASE extended TEMPLATE template0")
    hashes = {}
    with contextlib.closing(await server.open_session("extended")) as session:
        for name, additions in ADDED_COLUMNS.items():
            await session.execute(
                f"CREATE TABLE public.{name} AS SELECT generate_series(1, 100) AS id",
                f"ALTER TABLE public.{name} {additions}",
                f'UPDATE public.{name} SET "a ""b" = 7 WHERE id <> 50',
            )
            query = build_missing_values_query(f"'public.{name}'", ['"a ""b"'])
            hashes[name] = await session.fetch_value(query)

    assert {name for name in hashes if hashes[name] == hashes["source"]} == {"source", "equal"}
