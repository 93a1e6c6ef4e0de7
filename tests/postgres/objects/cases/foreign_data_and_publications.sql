-- A foreign table has no rows of its own. The wrapper has no handler, so it connects to nothing.

-- setup
CREATE TABLE outbox (id serial PRIMARY KEY, body text);
CREATE PUBLICATION outbox_changes FOR TABLE outbox (id) WHERE (id > 0) WITH (publish = 'insert');

-- superuser setup
CREATE FOREIGN DATA WRAPPER inert;
CREATE SERVER warehouse FOREIGN DATA WRAPPER inert OPTIONS (label 'a');
CREATE USER MAPPING FOR tenant_owner SERVER warehouse OPTIONS (account 'b');
CREATE FOREIGN TABLE remote (id int OPTIONS (column_name 'c')) SERVER warehouse;
REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC;

-- during move
INSERT INTO outbox DEFAULT VALUES;
