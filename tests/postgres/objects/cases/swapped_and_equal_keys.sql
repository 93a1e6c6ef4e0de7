-- Keys change to equal values of another form, and rows swap ranges and partitions.

-- setup
CREATE EXTENSION btree_gist;
CREATE TABLE slot (id numeric PRIMARY KEY, room int, during int4range, rank int, code text, EXCLUDE USING gist (room WITH =, during WITH &&) DEFERRABLE, UNIQUE NULLS NOT DISTINCT (rank) DEFERRABLE);
CREATE UNIQUE INDEX ON slot (lower(code)) WHERE room = 1;
INSERT INTO slot VALUES (1.0, 1, '[0,5)', NULL, 'a'), (2.00, 1, '[5,9)', 1, 'B'), ('NaN', 2, 'empty', 2, 'c');
CREATE TABLE f (k float8 PRIMARY KEY, i interval UNIQUE NOT NULL); INSERT INTO f VALUES (0, '1 day'), ('NaN', '1 mon');
CREATE TABLE p (id int, side bool, u int, PRIMARY KEY (id, side), UNIQUE (u, side)) PARTITION BY LIST (side);
CREATE TABLE p0 PARTITION OF p FOR VALUES IN (false); CREATE TABLE p1 (u int, side bool NOT NULL, id int NOT NULL); ALTER TABLE p ATTACH PARTITION p1 DEFAULT;
INSERT INTO p VALUES (1, true, 1), (2, false, 2);
CREATE TABLE c (k char(4) PRIMARY KEY, j jsonb UNIQUE NOT NULL); INSERT INTO c VALUES ('a', '1.0');

-- during move
UPDATE slot SET during = CASE WHEN lower(during) = 0 THEN int4range(5, 9) ELSE int4range(0, 5) END, rank = CASE WHEN rank IS NULL THEN 1 END WHERE room = 1;
UPDATE slot SET id = CASE scale(id) WHEN 1 THEN 1.000 ELSE 1.0 END WHERE id = 1;
UPDATE f SET k = -k, i = CASE i::text WHEN '1 day' THEN interval '24 hours' ELSE '1 day' END WHERE k = 0;
UPDATE p SET side = NOT side;
UPDATE c SET j = CASE j::text WHEN '1.0' THEN jsonb '1.00' ELSE '1.0' END;

-- check
SELECT id::text, during::text, rank FROM slot ORDER BY 1;
SELECT k::text, i::text FROM f ORDER BY 1;
INSERT INTO slot VALUES (9, 1, '[4,6)', 7, 'z');
