-- The copy must include the rows that the owner's policies hide.

-- server setup
CREATE ROLE :tenant_auditor BYPASSRLS;
CREATE ROLE :tenant_guest;

-- target setup
CREATE ROLE :tenant_auditor BYPASSRLS;

-- setup
CREATE TABLE document (id serial PRIMARY KEY, is_hidden bool);
ALTER TABLE document ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY visible ON document FOR SELECT USING (NOT is_hidden);
CREATE POLICY writable ON document FOR INSERT WITH CHECK (true);
CREATE POLICY guests ON document AS RESTRICTIVE TO :tenant_guest USING (id < 0);
GRANT SELECT ON document TO :tenant_auditor;

-- during move
INSERT INTO document (is_hidden) VALUES (true), (false);

-- check
SELECT count(*), bool_or(is_hidden) FROM document;
