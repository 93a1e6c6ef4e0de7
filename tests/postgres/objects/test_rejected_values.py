"""PostgreSQL stores some values that it does not accept as input."""

import pytest

from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET, DatabasePair, parse_case

TABLE_SETUP = "CREATE TABLE sample AS SELECT 1 AS id, {} AS value"
VALUE_SETUPS = {
    "line": "CREATE EXTENSION postgis;" + TABLE_SETUP.format("ST_MakeLine(ST_Point(1, 2))"),
    "circle": TABLE_SETUP.format("circle(point(0, 0), -1)"),
    "xml": TABLE_SETUP.format("xmlelement(name note, chr(1))"),
}


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 18)  # Only this version has PostGIS.


@pytest.fixture(params=VALUE_SETUPS)
def pair(servers, request):
    return DatabasePair(servers, parse_case(f"-- superuser setup\n{VALUE_SETUPS[request.param]}"))


def test_rollback_names_the_table_of_a_rejected_value(pair):
    for strategy in ("dump", "stream"):
        pair.assert_move_is_refused(strategy, "public.sample")


@pytest.mark.xfail(reason="leads-3", strict=True, raises=AssertionError)
def test_value_that_its_type_rejects_as_input_moves(pair):
    pair.assert_move_succeeds("dump")
