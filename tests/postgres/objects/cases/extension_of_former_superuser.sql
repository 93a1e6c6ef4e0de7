-- The owner was a superuser when it created an untrusted and a trusted extension.

-- server setup
CREATE ROLE :tenant_migrations SUPERUSER;

-- superuser setup
SET ROLE :tenant_migrations;
CREATE EXTENSION earthdistance CASCADE;
CREATE EXTENSION postgres_fdw;
RESET ROLE;
ALTER ROLE :tenant_migrations NOSUPERUSER;

-- check
SELECT earth();
SELECT rolsuper FROM pg_roles WHERE rolname = ':tenant_migrations';
