-- The planner inlines an SQL function of an index, which then needs the application's search_path.

-- last version
16

-- setup
CREATE EXTENSION unaccent;
CREATE FUNCTION remove_accents(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
CREATE TABLE city (id serial PRIMARY KEY, name text);
CREATE INDEX ON city (remove_accents(name));
INSERT INTO city (name) VALUES ('Besançon');

-- during move
INSERT INTO city (name) VALUES ('Málaga');

-- check
SELECT remove_accents(name), count(*) FROM city GROUP BY 1 ORDER BY 1;
