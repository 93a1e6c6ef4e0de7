import contextlib

from tenantshift.postgres.sql.deferral import defer_statements


async def test_deferral_precedes_each_statement_but_keeps_no_pooled_session(server):
    call_count = 0

    async def count_call():
        nonlocal call_count
        call_count += 1

    with contextlib.closing(await server.open_session("template1")) as session:
        with defer_statements(count_call):
            await session.execute("SELECT")
            await session.fetch_rows("SELECT")
            assert call_count == 2
            async with server.borrow_session() as pooled_session:
                assert call_count == 3
                await pooled_session.execute("SELECT")
        await session.execute("SELECT")

    assert call_count == 3
