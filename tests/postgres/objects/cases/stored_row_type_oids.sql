-- These values are the OIDs of row types, without a dependency on them.

-- setup
CREATE TABLE item (id serial PRIMARY KEY);
CREATE TABLE audit (id serial PRIMARY KEY, row_type regtype);
CREATE INDEX ON audit (row_type);
INSERT INTO audit (row_type) VALUES ('item'), ('item[]'), ('audit'), ('int4');

-- during move
INSERT INTO item DEFAULT VALUES

-- check
SELECT id, row_type FROM audit ORDER BY 1;
SELECT id FROM audit WHERE row_type = 'item'::regtype;
