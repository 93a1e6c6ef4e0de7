"""PostgreSQL stores some values that it does not accept as input."""

import pytest

from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET, DatabasePair, parse_case

SETUP = """-- superuser setup
CREATE EXTENSION postgis;
CREATE TYPE shape_range AS RANGE (subtype = geometry); CREATE TYPE shape_row AS (shape geography);
CREATE TABLE sample AS SELECT 1 AS id, {}; GRANT ALL ON sample TO tenant_owner;
"""
VALUES = """ST_MakeLine(ST_Point(1, 2, 4326))::geometry(LineString, 4326) AS line,
    ST_MakeLine(ST_Point(1, 2))::geography AS route, circle(point(0.1, '-0'), -1e-300) AS area,
    xmlelement(name note, chr(1), 'é') AS note, ARRAY[ST_MakeLine(ST_Point(1, 2))] AS lines,
    ROW(ST_MakeLine(ST_Point(1, 2)))::shape_row AS line_row"""
OWN_REFERENCE_SYSTEM = (
    "INSERT INTO spatial_ref_sys "
    "SELECT {}, 'it''s é', NULL, srtext, proj4text FROM spatial_ref_sys WHERE srid = 4269"
)
NESTED_VALUES = {
    "line": "shape_range(ST_MakeLine(ST_Point(1, 2)), NULL)",
    "circle": "ARRAY[circle(point(0, 0), -1)]",
    "xml": "ARRAY[xmlelement(name note, chr(1))]",
}


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 18)  # Only this version has PostGIS.


def test_values_that_their_types_reject_as_input_move(servers):
    script = SETUP.format(VALUES) + "ALTER TABLE sample ADD PRIMARY KEY (id);"
    script += "INSERT INTO sample SELECT generate_series(2, 3000)"
    pair = DatabasePair(servers, parse_case(script))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both("UPDATE sample SET id = 0 WHERE id = 1")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal()
    pair.assert_move_succeeds("dump", SOURCE)
    pair.assert_equal()


@pytest.fixture(params=NESTED_VALUES)
def pair(servers, request):
    return DatabasePair(servers, parse_case(SETUP.format(NESTED_VALUES[request.param])))


def test_rollback_names_the_table_of_a_rejected_value(pair):
    for strategy in ("dump", "stream"):
        pair.assert_move_is_refused(strategy, "public.sample")


@pytest.mark.xfail(reason="leads-3", strict=True, raises=AssertionError)
def test_nested_value_that_its_type_rejects_as_input_moves(pair):
    pair.assert_move_succeeds("dump")


def test_geography_finds_its_reference_system(servers):
    """schema-1. Its input function reads the table spatial_ref_sys."""
    script = SETUP.format("ST_Point(1, 2, 4269)::geography(Point, 4269) AS location")
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


@pytest.mark.parametrize("column_type", ["geography", "geography(Point, 990001)"])
def test_geography_with_the_tenants_own_reference_system_moves(servers, column_type):
    script = f"""{SETUP.format("NULL::geography AS location")}
    {OWN_REFERENCE_SYSTEM.format(990001)};
    ALTER TABLE sample ALTER location TYPE {column_type}, ADD locations geography[];
    INSERT INTO sample VALUES (2, ST_Point(1, 2, 990001), ARRAY[ST_Point(3, 4, 990001)])"""
    pair = DatabasePair(servers, parse_case(script))
    pair.assert_move_succeeds("dump")
    pair.assert_equal()


def test_large_materialized_view_finds_its_reference_system(servers):
    script = f"""{SETUP.format("2 AS value")}
    CREATE MATERIALIZED VIEW site AS
        SELECT ST_Point(1, 2, 4269)::geography, repeat('x', 1000) FROM generate_series(1, 20000)"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


def test_reference_system_that_is_added_during_a_move_precedes_its_values(servers):
    script = (
        SETUP.format("NULL::geography AS location") + "ALTER TABLE sample ADD PRIMARY KEY (id);"
    )
    script += "INSERT INTO sample SELECT generate_series(2, 3000);"
    script += "GRANT ALL ON spatial_ref_sys TO tenant_owner"
    pair = DatabasePair(servers, parse_case(script))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both(OWN_REFERENCE_SYSTEM.format(990002))
        pair.write_to_both("INSERT INTO sample VALUES (0, ST_Point(1, 2, 990002))")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal()
