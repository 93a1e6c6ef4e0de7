-- The column of a hash index is an integer, but its statistics have the type of its expression.

-- setup
CREATE TABLE item (id serial PRIMARY KEY, document jsonb);
CREATE INDEX item_number ON item USING hash ((document ->> 'number'));
INSERT INTO item (document) SELECT jsonb_build_object('number', n % 10) FROM generate_series(1, 200) n;
ANALYZE item;

-- during move
SELECT 1

-- check
SELECT count(*) FROM item WHERE document ->> 'number' = '7';
