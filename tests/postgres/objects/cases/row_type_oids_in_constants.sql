-- An array constant records no dependency on the types that it names.

-- setup
CREATE TABLE item (id serial PRIMARY KEY);
CREATE VIEW type_names AS SELECT '{item,item[]}'::regtype[]::text AS names;

-- during move
INSERT INTO item DEFAULT VALUES

-- check
TABLE type_names;
