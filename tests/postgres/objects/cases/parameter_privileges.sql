-- A role's privilege on a server parameter is stored outside both the role and the database.

-- server setup
CREATE ROLE :tenant_loader;
GRANT SET ON PARAMETER session_replication_role TO :tenant_loader;

-- setup
CREATE TABLE batch (id serial PRIMARY KEY);
GRANT INSERT ON batch TO :tenant_loader;

-- during move
INSERT INTO batch DEFAULT VALUES;

-- check
SELECT has_parameter_privilege(':tenant_loader', 'session_replication_role', 'SET');
