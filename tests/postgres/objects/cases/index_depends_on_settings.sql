-- Index entries must be computed with the database's TimeZone, not with the agent's.
-- SET LOCAL is needed because the gateway keeps the TimeZone that it saw before the setup.

-- setup
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = %L', current_database(), 'Australia/Sydney'); END $$;
SET LOCAL timezone = 'Australia/Sydney';
CREATE FUNCTION get_local_date(moment timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT moment::date';
CREATE TABLE sale (id serial PRIMARY KEY, sold_at timestamptz NOT NULL);
CREATE INDEX ON sale (get_local_date(sold_at));
INSERT INTO sale (sold_at) SELECT timestamptz '2030-01-01 08:00' + n / 10 * interval '1 day' FROM generate_series(0, 4999) n;
CREATE FUNCTION find_sales(day date) RETURNS int[] LANGUAGE sql SET timezone = 'Australia/Sydney' SET enable_seqscan = off
AS 'SELECT array_agg(id ORDER BY id) FROM sale WHERE get_local_date(sold_at) = day';

-- during move
SET LOCAL timezone = 'Australia/Sydney'; INSERT INTO sale (sold_at) VALUES ('2029-06-01 08:00+10');

-- check
SELECT find_sales('2030-01-05'), cardinality(find_sales('2029-06-01'));
