-- FROM CURRENT stores search_path without the space that a restore adds after the comma.

-- setup
SELECT set_config('search_path', 'Public,pg_temp', true);
ALTER DATABASE :database SET search_path FROM CURRENT;
CREATE TABLE item (id serial PRIMARY KEY);
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT count(*) FROM item';

-- during move
INSERT INTO item DEFAULT VALUES;

-- check
SELECT count_items();
