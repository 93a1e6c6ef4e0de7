-- Every new database has the schema public and the extension plpgsql.

-- setup
DROP SCHEMA public;
CREATE SCHEMA application;
CREATE TABLE application.item (id serial PRIMARY KEY);

-- superuser setup
DROP EXTENSION plpgsql;
SET ROLE tenant_owner;
CREATE EXTENSION plpgsql;
COMMENT ON EXTENSION plpgsql IS NULL;

-- during move
INSERT INTO application.item DEFAULT VALUES;

-- check
SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY 1;
SELECT obj_description(oid, 'pg_extension') FROM pg_extension;
