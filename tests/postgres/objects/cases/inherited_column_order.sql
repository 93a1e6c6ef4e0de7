-- pg_dump puts a column that was added to the parent later before the child's own columns.

-- setup
CREATE TABLE parent (id serial);
CREATE TABLE child (own text) INHERITS (parent);
ALTER TABLE parent ADD COLUMN added text;

-- must be refused
child

-- during move
INSERT INTO child VALUES (DEFAULT, 'own', 'added');
