"""CREATE OR REPLACE VIEW can make a view select from itself, which no dump restores."""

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
