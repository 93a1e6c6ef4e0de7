-- The planner trusts the type of the values in pg_statistic, so each copied kind is queried.

-- setup
CREATE DOMAIN numbers AS int8[];
CREATE DOMAIN label AS text;
CREATE DOMAIN period AS numrange;
CREATE TABLE item AS SELECT n AS id, (n % 10)::text::name AS name, ARRAY[n % 7]::numbers AS numbers,
  ARRAY[(n % 5)::text]::label[] AS labels, to_tsvector('simple', (n % 9)::text) AS words,
  numrange(n, n + 5)::period AS period, nummultirange(numrange(n, n + 2)) AS periods
FROM generate_series(1, 200) n;
CREATE INDEX ON item (((id % 3)::text));
CREATE INDEX ON item ((numbers || 1::int8));
CREATE INDEX ON item (numrange(id, id + 1));
ANALYZE item;

-- during move
SELECT 1

-- check
SELECT count(*) FROM item WHERE name = '7' OR numbers @> '{3}' OR labels && '{2}' OR words @@ '4';
SELECT count(*) FROM item WHERE period && numrange(5, 9) OR periods @> 7.0 OR numrange(id, id + 1) @> 3.0;
SELECT count(*) FROM item WHERE (id % 3)::text = '1' OR (numbers || 1::int8) @> '{4}';
SELECT tablename, attname, most_common_vals::text, most_common_elems::text FROM pg_stats WHERE schemaname = 'public' ORDER BY 1, 2;
