-- A changed key must be found again on both servers.

-- setup
CREATE EXTENSION citext;
CREATE EXTENSION ltree;
CREATE TYPE mood AS ENUM ('sad', 'it''s fine');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN mood_domain AS mood;
CREATE DOMAIN email AS citext;
CREATE TABLE scalar (a varchar(9), b char(3), c numeric, d float8, e bytea, f timestamptz, g bit(2), h bool, i cidr, j email, k ltree,
  t int, PRIMARY KEY (a, b, c, d, e, f, g, h, i, j, k) INCLUDE (t));
INSERT INTO scalar VALUES (E'''\\\n', 'a', 1.50, 'NaN', '\x00', '2020-01-01+00', '01', true, '10.0.0.0/8', 'A@b', 'a.b', 0);
CREATE TABLE polymorphic (a mood, b int[], c pair, d int4range, e jsonb, revision int, PRIMARY KEY (a, b, c, d, e));
INSERT INTO polymorphic VALUES ('it''s fine', '{1,NULL}', ROW(1, NULL), '[1,2)', '{}', 0);
CREATE TABLE enum_domain (a mood_domain PRIMARY KEY, revision int);
INSERT INTO enum_domain VALUES ('sad', 0);
CREATE TABLE toasted_key (name text PRIMARY KEY, revision int);
ALTER TABLE toasted_key ALTER name SET STORAGE EXTERNAL;
INSERT INTO toasted_key VALUES (repeat('k', 2400), 0);
CREATE TABLE generated_key (revision int, id int GENERATED ALWAYS AS (revision * 2) STORED PRIMARY KEY);
INSERT INTO generated_key VALUES (0);

-- during move
UPDATE scalar SET t = t + 1, j = CASE t % 2 WHEN 0 THEN 'a@B' ELSE 'A@b' END;
UPDATE polymorphic SET revision = revision + 1;
UPDATE enum_domain SET revision = revision + 1;
UPDATE toasted_key SET revision = revision + 1;
UPDATE generated_key SET revision = revision + 1;
