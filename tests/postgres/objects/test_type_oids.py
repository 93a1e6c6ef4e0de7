"""Types keep their OIDs, which Django and SQLAlchemy cache for the life of a process."""

import pytest

from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    install_extension,
    open_connection,
    parse_case,
)
from tests.postgres.objects.test_templates import move_together
from tests.postgres.transfer.test_relation_oids import advance_counter

TYPES_CASE = parse_case(r"""
-- setup
CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION ltree;
CREATE TYPE mood AS ENUM ('sad', 'fine'); COMMENT ON TYPE mood IS 'a';
CREATE DOMAIN names AS citext[] DEFAULT '{é}' CHECK (VALUE <> '{x}');
CREATE TYPE span AS RANGE (subtype = mood);
CREATE TYPE entry AS (flag bool, names names, span span, kind regtype);
CREATE TABLE plan (id int PRIMARY KEY, attributes hstore DEFAULT 'a=>b', "é" names,
    watchers citext[] DEFAULT '{}', spans span_multirange DEFAULT '{[sad,fine]}',
    entries entry[] DEFAULT '{"(t,{a},\"[sad,)\",mood)"}', kinds regtype[] DEFAULT '{mood,int}');
CREATE INDEX ON plan USING gist (attributes) WHERE watchers <> '{ann}';
CREATE TABLE event (moods mood[]) PARTITION BY LIST ((moods || '{sad}'));
CREATE TABLE sad_event PARTITION OF event FOR VALUES IN ('{sad}');
CREATE FUNCTION list_moods(VARIADIC moods mood[] DEFAULT '{sad}', OUT mood) RETURNS SETOF mood
    BEGIN ATOMIC SELECT unnest(moods); END;
CREATE VIEW summary AS
    WITH RECURSIVE moods(mood) AS (VALUES ('sad'::mood), ('fine') UNION SELECT mood FROM moods)
    SELECT (SELECT max(mood) FROM moods), ARRAY(SELECT * FROM list_moods()), p AS whole_row,
        (entries[1]).span, 'plan'::regtype AS kind, '[1,99)'::int4range AS numbers FROM plan p;
INSERT INTO plan (id) VALUES (1);

-- check
INSERT INTO plan (id) VALUES (2) RETURNING plan::text
INSERT INTO event VALUES ('{}') RETURNING tableoid::regclass::text
SELECT summary::text FROM summary ORDER BY 1
""")
EXTENSION_SCRIPT = """
CREATE TYPE unit AS ENUM ('meter', 'foot'); CREATE DOMAIN factor AS int;
CREATE TABLE measure (units unit[] PRIMARY KEY); INSERT INTO measure VALUES ('{meter}'), ('{foot}');
ALTER TABLE measure ADD factors factor[] DEFAULT '{1}';
CREATE STATISTICS measure_values (mcv) ON units, factors FROM measure;
CREATE MATERIALIZED VIEW summary AS TABLE measure; CREATE INDEX ON summary (factors);
CREATE INDEX ON measure (cardinality(units));
ANALYZE measure; GRANT ALL ON measure, summary TO PUBLIC;
"""
EXTENSION_CASE = parse_case("""
-- setup
CREATE EXTENSION hstore;

-- superuser setup
CREATE EXTENSION units;
CREATE TABLE item (units unit[] REFERENCES measure); INSERT INTO item VALUES ('{foot}');

-- check
INSERT INTO measure VALUES ('{foot}')
SET enable_seqscan = off; SELECT count(*) FROM measure WHERE cardinality(units) = 1
SELECT summary::text FROM summary WHERE factors = '{1}' ORDER BY 1
""")


def read_type_oids(servers, server, pair):
    with open_connection(servers.get_conninfo(server, pair.tenant)) as connection:
        query = "SELECT oid::regtype::text, oid FROM pg_type WHERE oid >= 16384 AND typtype <> 'p'"
        return {name: oid for name, oid in connection.execute(query) if "pg_temp" not in name}


def test_types_keep_their_oids_in_copies_of_one_template(servers, versions):
    pairs = [DatabasePair(servers, TYPES_CASE) for _ in range(3)]
    expected = [read_type_oids(servers, SOURCE, pair) for pair in pairs]
    move_together(servers, pairs[:2], "dump")
    move_together(servers, pairs[2:], "stream")
    assert [read_type_oids(servers, TARGET, pair) for pair in pairs] == expected
    for pair in pairs:
        pair.assert_equal_on_source_version(versions)


def test_type_gets_an_oid_that_the_restore_gave_to_another(servers, versions):
    """The tenant has no relation, so the target skips no OIDs. pg_dump reverses the order."""
    oid = max(advance_counter(servers.cluster, name, 0) for name in (SOURCE, TARGET)) + 200_000
    for name in (SOURCE, TARGET):
        advance_counter(servers.cluster, name, oid)
    script = "".join(
        f"CREATE TYPE e{n} AS ENUM ('a'); CREATE DOMAIN d{n} AS e{n}[] DEFAULT '{{a}}';"
        for n in range(99, 9, -1)
    )
    pair = DatabasePair(servers, parse_case(f"-- setup\n{script}"))
    expected = read_type_oids(servers, SOURCE, pair)
    pair.assert_move_succeeds("dump")
    assert read_type_oids(servers, TARGET, pair) == expected
    pair.assert_equal_on_source_version(versions)


def test_data_that_equals_an_oid_of_its_type_is_kept(servers, versions):
    oid = advance_counter(servers.cluster, TARGET, 0)
    numbers = ",".join(map(str, range(oid, oid + 2000)))
    script = f"""-- setup
    CREATE DOMAIN code AS int; CREATE DOMAIN codes AS code[] DEFAULT '{{{numbers}}}';
    CREATE TYPE area AS (codes int[]); CREATE DOMAIN region AS area DEFAULT '("{{{numbers}}}")'"""
    pair = DatabasePair(servers, parse_case(script))
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("versions", [(15, 15)], indirect=True, ids=["15-15"])
def test_types_keep_their_oids_if_an_extension_stores_values(servers):
    """types-5."""
    with install_extension(servers, "units", EXTENSION_SCRIPT):
        pair = DatabasePair(servers, EXTENSION_CASE)
        expected = read_type_oids(servers, SOURCE, pair)
        pair.assert_move_succeeds("dump")
    assert read_type_oids(servers, TARGET, pair) == expected
    pair.assert_equal()
