-- A composite value travels as text, which would change this tsquery.

-- setup
CREATE TYPE named_filter AS (name text, filter tsquery);
CREATE TABLE harmless (item named_filter);
INSERT INTO harmless VALUES (ROW('first', 'a & b')), (NULL), (ROW(NULL, NULL));
CREATE TABLE subscription (item named_filter);
INSERT INTO subscription VALUES (ROW('second', 'a & (b & c)'));

-- must be refused
column "item" of public.subscription
