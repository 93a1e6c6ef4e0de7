-- PostgreSQL rejects DELETE on this table, also when the copy runs it.

-- setup
CREATE TABLE staging (id serial);
CREATE PUBLICATION staging_changes FOR TABLE staging;

-- may be refused
needs an exclusive lock

-- during move
TRUNCATE staging;
INSERT INTO staging DEFAULT VALUES;
