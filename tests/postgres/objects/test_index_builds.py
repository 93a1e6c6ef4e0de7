"""Indexes that depend on the rows present at build time, on settings or on an extension.

The fleet has version 18, so this module also covers login triggers.
"""

import pytest

from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)

VECTORS = parse_case("""
-- superuser setup
CREATE EXTENSION vector;
SET ROLE tenant_owner;
SELECT setseed(0.5);
CREATE TABLE topic AS SELECT array_agg(random()) AS center
    FROM generate_series(1, 100) id, generate_series(1, 32) GROUP BY id;
CREATE TABLE passage (id serial PRIMARY KEY, embedding vector(32));
INSERT INTO passage (embedding)
    SELECT (SELECT array_agg(x + 0.5 * random()) FROM unnest(center) x WHERE n > 0)
    FROM topic, generate_series(1, 100) n;
CREATE INDEX ON passage USING ivfflat (embedding vector_l2_ops) WITH (lists = 100);
ANALYZE;
-- The index needs more memory than this.
ALTER DATABASE :database SET maintenance_work_mem = '1MB';
""")
RECALL_QUERY = """
SELECT 10 * avg((SELECT count(*) FROM (
    (SELECT id FROM passage ORDER BY embedding <-> query.embedding LIMIT 10) INTERSECT
    (SELECT id FROM passage ORDER BY (embedding <-> query.embedding) + 0 LIMIT 10)) matches))
FROM passage query WHERE id % 199 = 0
"""
POSTGIS = parse_case("""
-- superuser setup
CREATE EXTENSION postgis;
CREATE EXTENSION postgis_topology;
INSERT INTO spatial_ref_sys SELECT 990001, 'own', 1, srtext, proj4text FROM spatial_ref_sys
    WHERE srid = 3857;
SET ROLE tenant_owner;
CREATE TABLE site (id serial PRIMARY KEY, point geometry(point, 4326) CHECK (st_isvalid(point)));
INSERT INTO site (point) SELECT st_point(n % 90, n / 90, 4326) FROM generate_series(1, 2000) n;
CREATE INDEX ON site USING gist (point);
CREATE MATERIALIZED VIEW extent AS SELECT st_extent(point) AS flat, st_3dextent(point) AS solid
    FROM st_pointz(0.1::float8 + 0.2, 1 / 3::float8, 2 / 3::float8, 4326) point
    UNION ALL SELECT NULL, NULL;
CREATE INDEX ON site USING gist (st_transform(point, 990001));
CREATE VIEW duplicate AS SELECT a.id FROM site a JOIN site b USING (point) WHERE a.id < b.id;

-- during move
INSERT INTO site (point) VALUES (st_point(-1, 1, 4326));

-- check
SELECT count(*) FROM site WHERE st_transform(point, 990001) && st_makeenvelope(0,0,1e6,1e6,990001);
SELECT count(*) FROM duplicate;
SELECT st_xmin(flat), st_ymax(flat), st_zmax(solid), st_srid(solid) FROM extent ORDER BY 1;
""")
SERVER_TIME_ZONE = parse_case("""
-- setup
CREATE FUNCTION get_date(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
CREATE TABLE sale (sold_at timestamptz);
CREATE UNIQUE INDEX ON sale (get_date(sold_at));
INSERT INTO sale VALUES ('2030-01-05 08:00');

-- check
INSERT INTO sale VALUES ('2030-01-05 20:00');
""")
LOGIN_TRIGGER = parse_case("""
-- setup
CREATE TABLE login (role_name text);
CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql
AS 'BEGIN INSERT INTO public.login VALUES (current_user); END';

-- superuser setup
CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login();
""")
FUNCTION_IN_SUPERUSER_TABLE = parse_case("""
-- setup
CREATE FUNCTION require_ordinary_role(value bytea) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), 'is superuser';
    RETURN value::text;
END $$;
CREATE TABLE token (value bytea);
ALTER DATABASE :database SET bytea_output = escape;
SET LOCAL bytea_output = escape;
INSERT INTO token VALUES ('abc');
CREATE UNIQUE INDEX ON token (require_ordinary_role(value));

-- superuser setup
ALTER TABLE token OWNER TO postgres;
GRANT ALL ON token TO tenant_owner;

-- check
INSERT INTO token VALUES ('abc');
""")


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 18)


@pytest.fixture(scope="module")
def server_parameters():
    return {"TimeZone": "Australia/Sydney"}


def test_index_is_built_with_settings_from_server_command_line(servers):
    pair = DatabasePair(servers, SERVER_TIME_ZONE)
    pair.assert_move_succeeds("dump")
    pair.assert_equal()


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_vector_search_keeps_its_recall(servers, strategy):
    pair = DatabasePair(servers, VECTORS)

    def measure_recall_percent():
        with open_connection(servers.wait_for_pooled_conninfo(pair.tenant)) as connection:
            return connection.execute(RECALL_QUERY).fetchone()[0]

    assert measure_recall_percent() > 90
    pair.assert_move_succeeds(strategy)
    assert measure_recall_percent() > 90
    pair.assert_equal()


def test_postgis_database_moves(servers):
    pair = DatabasePair(servers, POSTGIS)
    assert pair.get_blocked_reason() is None
    with pair.write_continuously():
        pair.assert_move_succeeds("stream")
    pair.assert_equal()


def test_index_of_superuser_table_is_built_with_rights_of_function_owner(servers):
    pair = DatabasePair(servers, FUNCTION_IN_SUPERUSER_TABLE)
    pair.assert_move_succeeds("dump")
    pair.assert_equal()


def test_login_trigger_does_not_run_in_agent_sessions(servers):
    pair = DatabasePair(servers, LOGIN_TRIGGER)
    assert "record_login" in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", "record_login")
    with open_connection(servers.wait_for_pooled_conninfo(pair.tenant)) as connection:
        assert connection.execute("SELECT DISTINCT * FROM login").fetchall() == [("tenant_owner",)]
