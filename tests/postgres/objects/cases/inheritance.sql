-- A parent's scan includes its children's rows, which must be copied exactly once.

-- setup
CREATE TABLE log (id serial PRIMARY KEY, revision int DEFAULT 0);
CREATE TABLE tagged (tag text);
CREATE TABLE error_log (severity int, PRIMARY KEY (id)) INHERITS (log, tagged);
CREATE TABLE debug_log () INHERITS (log);
INSERT INTO log VALUES (-1);
INSERT INTO error_log VALUES (-1);

-- during move
INSERT INTO error_log (tag, severity) VALUES ('a', 1);
INSERT INTO debug_log DEFAULT VALUES;
UPDATE ONLY log SET revision = revision + 1;
