-- These commands replace a table's file, and an older snapshot then sees it empty.

-- setup
CREATE TABLE cache (id serial PRIMARY KEY, revision int);
CREATE TABLE cache_tag (cache_id int REFERENCES cache);
CREATE TABLE counter (id serial PRIMARY KEY);

-- may be refused
needs an exclusive lock

-- during move
INSERT INTO counter DEFAULT VALUES;
TRUNCATE cache RESTART IDENTITY CASCADE;
INSERT INTO cache (revision) SELECT id FROM counter ORDER BY id DESC LIMIT 3;
INSERT INTO cache_tag SELECT id FROM cache;
VACUUM (FULL, ANALYZE) counter;
REINDEX TABLE counter;
