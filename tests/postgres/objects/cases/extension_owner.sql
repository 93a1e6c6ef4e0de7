-- pg_dump gives an extension to whoever restores it.

-- server setup
CREATE ROLE :tenant_migrations;

-- setup
CREATE SCHEMA extensions;
CREATE EXTENSION pg_trgm VERSION '1.5' SCHEMA extensions;
CREATE TABLE word (id serial PRIMARY KEY, body text);
CREATE INDEX ON word USING gin (body extensions.gin_trgm_ops);

-- superuser setup
GRANT CREATE ON DATABASE :database TO :tenant_migrations;
REVOKE EXECUTE ON FUNCTION extensions.set_limit FROM PUBLIC;
SET ROLE :tenant_migrations;
CREATE EXTENSION hstore;

-- during move
INSERT INTO word (body) VALUES ('a=>b'::hstore -> 'a');
