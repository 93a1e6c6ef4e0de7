-- The agent's rights on a simulated managed service. At least one vendor withholds each of these:
-- BYPASSRLS, pg_read_all_data, pg_write_all_data, pg_checkpoint, pg_maintain,
-- pg_use_reserved_connections, pg_create_subscription, and every GRANT SET ON PARAMETER.
CREATE ROLE tenantshift LOGIN PASSWORD 'agent' NOSUPERUSER NOBYPASSRLS CREATEDB CREATEROLE REPLICATION;
GRANT pg_monitor, pg_signal_backend TO tenantshift;
GRANT CREATE ON DATABASE postgres TO tenantshift;

-- The vendor's superuser and its reserved database.
CREATE ROLE provider_admin LOGIN SUPERUSER PASSWORD 'provider';
CREATE DATABASE provider_admin OWNER provider_admin;
REVOKE ALL ON DATABASE provider_admin FROM PUBLIC;
