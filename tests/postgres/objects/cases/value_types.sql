-- Each type passes through a table with a key and through one without.

-- setup
CREATE TYPE pair AS (label text, weights int[]);
CREATE DOMAIN code AS varchar(5) NOT NULL;
CREATE TABLE sample AS SELECT
  E'a\tb\nc\r\\.\\N''"]: x[text]:''y' AS control, 'null' AS null_word, '' AS empty, NULL::text AS missing,
  'unchanged-toast-datum' AS marker, '😀' AS emoji, 'a'::char(4) AS padded, 'b'::"char" AS byte, 'ab'::code AS code,
  '\x00275c'::bytea AS bytes, B'0101'::bit(4) AS bits, B''::varbit AS no_bits, true AS flag,
  'NaN'::float8 AS nan, '-0'::float8 AS negative_zero, '-Infinity'::float4 AS infinite, 5e-324::float8 AS subnormal,
  1.500::numeric AS scaled, 1.5::numeric(8, 3) AS fixed, '-9223372036854775808'::int8 AS minimum, 12.34::money AS price,
  '0044-03-15 BC'::date AS day, 'infinity'::timestamptz AS moment, '24:00+05:45'::timetz AS clock,
  '-1 year +36 hours'::interval AS duration, '1 day'::interval day AS days, '{"b": 1,  "b": 2}'::json AS raw, '[1.0, null]'::jsonb AS parsed,
  '[0:1][2:3]={{a,NULL},{"NULL","b,}"}}'::text[] AS matrix, ROW('x"y', '{1,NULL}')::pair AS pair, ROW(NULL, NULL)::pair AS null_pair,
  '{[1,3),[5,)}'::int4multirange AS ranges, '::1/64'::inet AS address, '((0,0),(1,1.5))'::box AS area,
  'cat:1A'::tsvector AS words, md5('a')::uuid AS identifier, 'pg_class'::regclass AS relation, 'pair'::regtype AS type_name;
CREATE TABLE keyless (LIKE sample);
CREATE TABLE keyed (LIKE sample, id serial PRIMARY KEY);

-- during move
INSERT INTO keyless SELECT sample.* FROM sample, generate_series(1, 2);
INSERT INTO keyed SELECT * FROM sample;
