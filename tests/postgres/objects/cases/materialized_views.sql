-- A stale view must stay stale, and an unpopulated one unpopulated.

-- setup
CREATE TABLE sale (id serial PRIMARY KEY, amount int);
INSERT INTO sale (amount) VALUES (1), (2);
CREATE MATERIALIZED VIEW stale AS SELECT sum(amount), repeat(md5('x'), 500) AS body FROM sale;
CREATE MATERIALIZED VIEW nested AS SELECT sum FROM stale;
CREATE MATERIALIZED VIEW refreshed AS SELECT sum(amount) FROM sale;
CREATE MATERIALIZED VIEW concurrent AS SELECT id % 3 AS bucket, sum(amount) FROM sale GROUP BY 1;
CREATE UNIQUE INDEX ON concurrent (bucket);
CREATE MATERIALIZED VIEW unpopulated AS SELECT * FROM sale WITH NO DATA;
CREATE MATERIALIZED VIEW empty AS SELECT * FROM sale WHERE false;

-- may be refused
needs an exclusive lock

-- during move
REFRESH MATERIALIZED VIEW refreshed;
REFRESH MATERIALIZED VIEW CONCURRENTLY concurrent;
INSERT INTO sale (amount) VALUES (5);

-- check
SELECT * FROM stale, nested, refreshed;
SELECT * FROM concurrent ORDER BY 1;
SELECT * FROM empty;
