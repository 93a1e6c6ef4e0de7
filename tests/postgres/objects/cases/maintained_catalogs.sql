-- These statements rewrite rows of built-in objects, but change nothing that a move would lose.

-- setup
DROP SCHEMA public;
CREATE SCHEMA public;
COMMENT ON SCHEMA public IS 'standard public schema';
CREATE TABLE item (id serial PRIMARY KEY);
CREATE VIEW checked WITH (check_option = LOCAL, security_barrier) AS TABLE item;
CREATE FUNCTION get_name(json) RETURNS text RETURN $1 ->> 'name';

-- superuser setup
REINDEX TABLE pg_proc;
ALTER FUNCTION lower(text) COST 5;
ALTER FUNCTION lower(text) COST 1;
COMMENT ON EXTENSION plpgsql IS 'PL/pgSQL procedural language';
GRANT SELECT (subconninfo) ON pg_subscription TO tenant_owner;
REVOKE SELECT ON pg_stat_activity FROM PUBLIC;

-- during move
INSERT INTO item DEFAULT VALUES;
