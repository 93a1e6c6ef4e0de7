import pytest

from tenantshift.gateway.data.statement_effects import (
    can_change_session,
    can_code_change_session,
    can_end_transaction,
)


@pytest.mark.parametrize(
    "text",
    [
        b"set search_path = other",
        b"set local.user_id = 1",
        b"set local /* */ . user_id = 1",
        b"select 1; reset all",
        b"/* /* */ select */ discard all",
        b"-- a; select\nlisten jobs",
        b"select set_config('app.id', '1', false)",
        b"select set_config('app.id', f(a, true), false)",
        b'select "set_config" /* */ ($1, $2, $3)',
        b"select set_limit(0.5)",
        b"update pg_settings set setting = '1'",
        b"select pg_try_advisory_lock_shared(1)",
        b"select 1 into temporary draft",
        b"select 1 into pg_temp_3.draft",
        b"declare rows cursor with hold for select 1",
        b"execute named",
        b"do $$ begin end $$",
    ],
)
def test_text_that_can_change_a_session(text):
    assert can_change_session(text)


@pytest.mark.parametrize(
    "text",
    [
        b"",
        b"/* app */ (select attempt, offset_id from template);",
        b"update note set id = 1, body = jsonb_set(body, $1, $2)",
        b"begin; set local role app; set transaction read only; commit",
        b"select set_config('app.id', lower($1), true), pg_advisory_xact_lock(1)",
    ],
)
def test_text_that_cannot_change_a_session(text):
    assert not can_change_session(text)


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        (b"begin set role app; end", True),
        (b"begin if a then -- why\n reset role; end if; end", True),
        (b"begin execute format('listen %i', name); end", True),
        (b"begin execute $$declare c cursor with hold for select$$; end", True),
        (b"begin create temp table draft (); end", True),
        (b"begin update note\nset id = 1; set local role app; end", False),
        (b"as set search_path=public", False),
    ],
)
def test_code_that_can_change_a_session(code, expected):
    assert can_code_change_session(code) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (b"commit and chain", True),
        (b"select 1;end", True),
        (b"prepare transaction 'a'", True),
        (b"rollback; insert into note default values", True),
        (b"execute finish", True),
        (b"/* /* */ select */ commit", True),
        (b"select case when a then 1\nend, 'commit'", False),
        (b"rollback to savepoint a; create table b ();", False),
    ],
)
def test_text_that_can_end_a_transaction(text, expected):
    assert can_end_transaction(text) == expected
