"""An array keeps its bitmap of NULL elements after it has lost the last one."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

CASE = """
-- setup
CREATE DOMAIN labels AS text[];
CREATE TYPE pair AS (first int, rest int[]);
CREATE TYPE span AS RANGE (subtype = int[]);
CREATE TABLE response (id int PRIMARY KEY, answers int[], labels labels, queries tsquery[]);
INSERT INTO response SELECT n, '{1,NULL,3}', '[0:1][1:1]={{NULL},{""}}', '{a,NULL}'
    FROM generate_series(1, 3000) n;
INSERT INTO response VALUES (0, '{}');
UPDATE response SET answers[2] = -1, labels[0][1] = 'a', queries = queries[1:1] WHERE id = 1;
CREATE TABLE keyless AS SELECT *, (id, answers)::pair AS pair FROM response;
CREATE TABLE nested AS SELECT span(answers, NULL) FROM response;
"""
CHANGES = """\
UPDATE response SET answers[2] = 2 WHERE id = 2
INSERT INTO keyless SELECT * FROM response WHERE id = 2"""


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_array_whose_null_element_was_replaced_moves(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(CASE))
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_both(CHANGES)
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
