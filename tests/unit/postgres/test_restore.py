from hypothesis import given, strategies

from tenantshift.postgres.schema.restore import group_index_statements, split_script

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
    assert group_index_statements(pieces) == [[4, 6], [5]]


def test_script_with_tablespace_runs_in_order():
    assert group_index_statements([*STATEMENTS, b"\nSET default_tablespace = fast;"]) == []


@given(strategies.text(alphabet="a;'\"$-\\\n"))
def test_splitting_loses_no_byte(script):
    assert b"".join(split_script(script.encode())) == script.encode()
