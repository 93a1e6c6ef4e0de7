-- With these casts, concatenating a number and a string is ambiguous.

-- setup
CREATE TABLE item (id serial PRIMARY KEY, amount bigint);
INSERT INTO item (amount) SELECT generate_series(1, 3000);
ANALYZE item;
SELECT lo_from_bytea(1001, 'content');

-- superuser setup
CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT;
CREATE CAST (integer AS text) WITH INOUT AS IMPLICIT;

-- during move
INSERT INTO item (amount) VALUES (1);

-- check
SELECT length(count(*)) FROM item;
