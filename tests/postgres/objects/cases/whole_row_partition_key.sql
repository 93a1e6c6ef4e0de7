-- The partition key contains the OID of a row type, without a dependency on it.

-- setup
CREATE TABLE item (id serial, n int) PARTITION BY LIST ((item IS NOT NULL));
CREATE TABLE complete_item PARTITION OF item FOR VALUES IN (true);
CREATE TABLE incomplete_item PARTITION OF item FOR VALUES IN (false);
INSERT INTO item (n) VALUES (1), (NULL);

-- during move
INSERT INTO item (n) VALUES (2), (NULL)

-- check
SELECT tableoid::regclass, count(*) FROM item GROUP BY 1 ORDER BY 2, tableoid::regclass::text;
