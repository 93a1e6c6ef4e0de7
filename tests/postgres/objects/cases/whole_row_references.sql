-- These expressions contain the OID of a row type, without a dependency on it.

-- setup
CREATE TABLE item (id serial PRIMARY KEY, n int, CHECK (item IS NOT NULL));
CREATE VIEW document AS SELECT to_jsonb(item) FROM item;
CREATE TRIGGER skip BEFORE UPDATE ON item FOR EACH ROW WHEN (OLD.* IS NOT DISTINCT FROM NEW.*) EXECUTE FUNCTION suppress_redundant_updates_trigger();

-- during move
INSERT INTO item (n) VALUES (1); UPDATE item SET n = 1 WHERE id = 1

-- check
SELECT * FROM document ORDER BY 1 LIMIT 1;
