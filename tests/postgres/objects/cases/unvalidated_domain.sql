-- A value that violates its domain cannot be read from text.

-- setup
CREATE DOMAIN quantity AS int;
CREATE TABLE stock (id serial PRIMARY KEY, amount quantity);
INSERT INTO stock (amount) VALUES (-1);
ALTER DOMAIN quantity ADD CHECK (VALUE >= 0) NOT VALID;

-- must be refused
stock

-- during move
INSERT INTO stock (amount) VALUES (1);
