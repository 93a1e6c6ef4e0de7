"""CREATE OR REPLACE VIEW can make a view select from itself, which no dump restores."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

CASE = """
-- setup
CREATE VIEW report AS SELECT 1 AS id;
CREATE OR REPLACE VIEW report AS SELECT id FROM report;
CREATE RECURSIVE VIEW counter(n) AS SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 3;
CREATE VIEW first_view AS SELECT 1 AS id;
CREATE VIEW second_view AS SELECT id FROM first_view;
CREATE OR REPLACE VIEW first_view AS SELECT id FROM second_view;
"""


def test_only_a_view_that_selects_from_itself_is_refused(servers):
    pair, expected = DatabasePair(servers, parse_case(CASE)), "public.report selects from itself"
    assert expected in str(pair.get_blocked_reason())
    pair.assert_move_is_refused("dump", expected)

    pair.write_to_both("CREATE OR REPLACE VIEW report AS SELECT 1 AS id")
    pair.assert_move_succeeds("dump")


CYCLE_CASE = """
-- setup
CREATE TYPE "a USING b" AS ENUM ('yes', 'no');
CREATE VIEW route AS
    WITH RECURSIVE step(id, name) AS (SELECT 1, 'a' UNION ALL SELECT id, name FROM step)
    CYCLE id, name SET mark {} USING path SELECT id, mark FROM step;
COMMENT ON VIEW route IS $$) CYCLE "id" SET "mark" TO NULL::"text" DEFAULT 1 USING "path"$$;
-- check
TABLE route
"""


@pytest.mark.parametrize(
    "marks",
    [
        "TO 'Y' DEFAULT 'N'",
        "TO ''' DEFAULT ''::a' DEFAULT NULL",
        "TO int '-1' DEFAULT 0",
        """TO "a USING b" 'yes' DEFAULT 'no'""",
    ],
)
def test_view_with_cycle_marks_moves(servers, versions, marks):
    pair = DatabasePair(servers, parse_case(CYCLE_CASE.format(marks)))
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


def test_view_with_a_search_clause_and_cycle_marks_moves(servers, versions):
    search = "SEARCH DEPTH FIRST BY id SET position CYCLE id"
    script = CYCLE_CASE.format("TO 'Y' DEFAULT 'N'").replace("CYCLE id", search)
    pair = DatabasePair(servers, parse_case(script))
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)
