-- Autovacuum never analyzes a partitioned table, so the move must.

-- setup
CREATE TABLE reading (id serial PRIMARY KEY, sensor int) PARTITION BY RANGE (id);
CREATE TABLE reading_old PARTITION OF reading FOR VALUES FROM (0) TO (50000);
CREATE TABLE reading_new PARTITION OF reading DEFAULT;
INSERT INTO reading (sensor) SELECT n % 5 FROM generate_series(1, 100000) n;
ANALYZE reading;

-- during move
INSERT INTO reading (sensor) VALUES (1);

-- check
SELECT tablename, n_distinct FROM pg_stats WHERE attname = 'sensor' ORDER BY 1;
