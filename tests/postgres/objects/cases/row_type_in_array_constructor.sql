-- An empty ARRAY constructor records no dependency on its type.

-- setup
CREATE TABLE item (id serial PRIMARY KEY);
CREATE VIEW type_name AS SELECT pg_typeof(ARRAY[]::item[])::text AS name;

-- during move
INSERT INTO item DEFAULT VALUES

-- check
TABLE type_name;
