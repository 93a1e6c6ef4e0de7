-- The database's owner has no table, and the application's role has its own search_path.

-- server setup
CREATE ROLE :tenant_app LOGIN ROLE tenant_owner;
ALTER ROLE :tenant_app SET search_path = app;

-- superuser setup
CREATE SCHEMA app AUTHORIZATION :tenant_app;
CREATE EXTENSION unaccent SCHEMA app;
SET ROLE :tenant_app; SET search_path = app;
CREATE FUNCTION fold(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN unaccent($1); END';
CREATE TABLE person (id serial PRIMARY KEY, name text);
CREATE INDEX ON person (fold(name));
INSERT INTO person (name) SELECT 'é' || n FROM generate_series(1, 4000) n;

-- during move
SET LOCAL search_path = app; INSERT INTO person (name) VALUES ('é')
