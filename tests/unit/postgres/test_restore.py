from hypothesis import given, strategies

from tenantshift.postgres.schema.restore import (
    BATCH_STATEMENT_COUNT,
    MIN_PARALLEL_TABLE_COUNT,
    join_batches,
    plan_parallel_stages,
    split_script,
)

HIDDEN_STATEMENT = b";\nCREATE INDEX hidden ON public.a USING btree (id);"
STATEMENTS = [
    b"\\restrict key\n-- Dumped from 15; it's a comment\nSET default_tablespace = '';",
    b"\nCREATE FUNCTION f() AS $_$ $$" + HIDDEN_STATEMENT + b"$_$;",
    b"\nCOMMENT ON TABLE a IS 'it''s" + HIDDEN_STATEMENT + b"';",
    b'\nCREATE TABLE "' + HIDDEN_STATEMENT + b'" ();',
    b"\n-- Name: k; Type: CONSTRAINT\nALTER TABLE ONLY public.a\n  ADD CONSTRAINT k UNIQUE (id);",
    b'\nCREATE UNIQUE INDEX "b i" ON public."b; c" USING btree (id);',
    b"\nCREATE INDEX i ON public.a USING btree (id) WHERE body = ';';",
    b"\nCREATE INDEX partitioned ON ONLY public.p USING btree (id);",
    b"\nALTER TABLE ONLY public.a\n  ADD CONSTRAINT f FOREIGN KEY (id) REFERENCES public.a(id);",
]


def test_index_statements_are_grouped_by_table():
    pieces = split_script(b"".join(STATEMENTS))
    assert pieces == [*STATEMENTS, b""]
    assert plan_parallel_stages(pieces) == [[[4, 6], [5]]]


def test_function_separates_stages_of_tables():
    tables = [b"\nCREATE TABLE a ();", b"\nALTER TABLE a OWNER TO b;"] * MIN_PARALLEL_TABLE_COUNT
    first, second = plan_parallel_stages([*tables, STATEMENTS[1], *tables])
    assert first == [[position, position + 1] for position in range(0, len(tables), 2)]
    assert second[0][0] == len(tables) + 1


def test_script_with_tablespace_runs_in_order():
    assert plan_parallel_stages([*STATEMENTS, b"\nSET default_tablespace = fast;"]) == []


@given(strategies.text(alphabet="a;'\"$-\\\n"))
def test_splitting_loses_no_byte(script):
    assert b"".join(split_script(script.encode())) == script.encode()


def test_adjacent_alterations_are_sent_in_batches():
    alteration, function = b"\nALTER TABLE a OWNER TO b;", STATEMENTS[1]
    pieces = [*[alteration] * (BATCH_STATEMENT_COUNT + 2), b"", function, alteration]
    continued = alteration[:-1] + rb"\;"
    assert list(join_batches(pieces)) == [
        *[continued] * (BATCH_STATEMENT_COUNT - 1),
        *(alteration, continued, alteration, function, alteration),
    ]
