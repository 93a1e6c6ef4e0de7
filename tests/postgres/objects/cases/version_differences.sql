-- Newer versions have more keywords, and show a parent's identity column in its partitions.

-- setup
CREATE TABLE change_log (id serial PRIMARY KEY, "system_user" text, "json_table" text);
CREATE VIEW authors AS SELECT "system_user" FROM change_log;
CREATE FUNCTION "json_value"("system_user" text) RETURNS text SET work_mem = 99 RETURN "system_user";
CREATE TABLE event (id bigint GENERATED ALWAYS AS IDENTITY, day int NOT NULL, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10);
COMMENT ON SCHEMA public IS NULL;

-- accepted differences
built-in:*

-- during move
INSERT INTO change_log ("system_user") VALUES ('batch');
INSERT INTO event (day) VALUES (1);

-- check
SELECT DISTINCT "json_value"("system_user") FROM authors;
INSERT INTO event (day) VALUES (2) RETURNING id;
