-- A value that violates its domain arrives, and the constraint still applies to new values.

-- setup
CREATE DOMAIN quantity AS int;
CREATE TABLE stock (id serial PRIMARY KEY, amount quantity);
INSERT INTO stock (amount) VALUES (-1);
ALTER DOMAIN quantity ADD CHECK (VALUE >= 0) NOT VALID;

-- check
SELECT min(amount) FROM stock;
INSERT INTO stock VALUES (0, -1);

-- during move
INSERT INTO stock (amount) VALUES (1);
