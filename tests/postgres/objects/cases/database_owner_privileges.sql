-- The owner uses the schema only as a member of pg_database_owner, which it is not in an import.

-- setup
REVOKE ALL ON SCHEMA public FROM PUBLIC;
CREATE FUNCTION double_value(value int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT value * 2';
CREATE FUNCTION get_key(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.double_value(value); END';
CREATE TABLE item (id serial PRIMARY KEY, value int);
CREATE INDEX ON item (get_key(value));
INSERT INTO item (value) VALUES (1);

-- during move
INSERT INTO item (value) VALUES (2);
