-- pg_dump omits the state of the triggers that enforce a foreign key.

-- setup
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id serial PRIMARY KEY, parent_id int REFERENCES parent);

-- superuser setup
ALTER TABLE child DISABLE TRIGGER ALL;

-- must be refused
child

-- during move
INSERT INTO child (parent_id) VALUES (7);
