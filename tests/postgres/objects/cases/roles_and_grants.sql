-- None of these roles exists on the target.

-- server setup
CREATE ROLE :tenant_readers;
CREATE ROLE :tenant_migrations ROLE tenant_owner;
CREATE ROLE ":tenant_Ana ""A""" LOGIN NOINHERIT CONNECTION LIMIT 3 VALID UNTIL '2100-01-01+00' PASSWORD 'md5a3556571e93b0d20722ba62be61e8c2d';
GRANT :tenant_readers TO ":tenant_Ana ""A""" WITH ADMIN OPTION;
DO $$ BEGIN IF current_setting('server_version_num')::int >= 160000 THEN
  EXECUTE 'GRANT :tenant_migrations TO :tenant_readers WITH INHERIT FALSE, SET FALSE';
END IF; END $$;
ALTER ROLE ":tenant_Ana ""A""" SET search_path = billing, public;

-- setup
CREATE SCHEMA billing AUTHORIZATION :tenant_migrations;
CREATE TABLE billing.invoice (id serial PRIMARY KEY, total int, secret text);
ALTER TABLE billing.invoice OWNER TO :tenant_migrations;
GRANT USAGE ON SCHEMA billing TO :tenant_readers;
GRANT SELECT (id, total), INSERT ON billing.invoice TO :tenant_readers WITH GRANT OPTION;
GRANT USAGE ON billing.invoice_id_seq TO PUBLIC;
CREATE TABLE append_only (id int);
REVOKE UPDATE, DELETE, TRUNCATE ON append_only FROM tenant_owner;
CREATE FUNCTION get_one() RETURNS int RETURN 1;
REVOKE ALL ON FUNCTION get_one FROM PUBLIC;
REVOKE ALL ON SCHEMA public FROM PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA billing GRANT SELECT ON TABLES TO :tenant_readers;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;

-- superuser setup
SET ROLE :tenant_readers;
GRANT INSERT ON billing.invoice TO ":tenant_Ana ""A""";

-- during move
INSERT INTO billing.invoice (total) VALUES (1);
INSERT INTO append_only VALUES (1);
