-- The type json has no equality operator, so a subscriber cannot find the old row.

-- setup
CREATE TABLE event (payload json, location point, revision int);
ALTER TABLE event REPLICA IDENTITY FULL;
INSERT INTO event VALUES ('{"a":  1, "a": 2}', '(1,2)', 0), ('null', NULL, 0);
CREATE TABLE keyed_full (id int PRIMARY KEY, payload json, note text);
ALTER TABLE keyed_full REPLICA IDENTITY FULL;
CREATE TABLE keyed_nothing (id int PRIMARY KEY);
ALTER TABLE keyed_nothing REPLICA IDENTITY NOTHING;
CREATE TABLE keyed_index (id int PRIMARY KEY, code text NOT NULL UNIQUE);
ALTER TABLE keyed_index REPLICA IDENTITY USING INDEX keyed_index_code_key;
INSERT INTO keyed_full VALUES (1, '[]', NULL);
INSERT INTO keyed_nothing VALUES (1);
INSERT INTO keyed_index VALUES (1, 'a');

-- during move
UPDATE event SET revision = revision + 1;
UPDATE keyed_full SET id = id + 1;
UPDATE keyed_nothing SET id = id + 1;
UPDATE keyed_index SET id = id + 1;
UPDATE keyed_index SET code = md5(code);
