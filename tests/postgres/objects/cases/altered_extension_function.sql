-- pg_dump omits a change to an extension's function.

-- setup
CREATE EXTENSION pgcrypto;
CREATE TABLE token (id serial PRIMARY KEY);

-- superuser setup
ALTER FUNCTION gen_salt(text) SECURITY DEFINER;

-- must be refused
gen_salt

-- during move
INSERT INTO token DEFAULT VALUES;
