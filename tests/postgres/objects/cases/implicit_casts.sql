-- Applications add these casts for old code and for JDBC. They make some operators ambiguous.

-- setup
CREATE TABLE team (id bigserial PRIMARY KEY, name text UNIQUE);
CREATE TABLE task (owner_team bigint REFERENCES team, approver_team bigint REFERENCES team);
CREATE INDEX ON team (lower(name));
SELECT lo_from_bytea(1001, 'content');

-- superuser setup
CREATE CAST (int2 AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (int4 AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (int8 AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (oid AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (numeric AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (timestamptz AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (text AS int4) WITH INOUT AS IMPLICIT;
CREATE CAST (text AS jsonb) WITH INOUT AS IMPLICIT;
CREATE CAST (varchar AS json) WITH INOUT AS IMPLICIT;

-- during move
INSERT INTO team DEFAULT VALUES; INSERT INTO task VALUES (1, 1);

-- check
SELECT length(id) FROM team WHERE id = 1;
