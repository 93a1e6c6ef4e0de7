-- pg_dump omits a table that was added to an extension, and the extension's script lacks it.

-- setup
CREATE EXTENSION citext;
CREATE TABLE extension_setting (id serial PRIMARY KEY);
ALTER EXTENSION citext ADD TABLE extension_setting;

-- must be refused
extension_setting

-- during move
INSERT INTO extension_setting DEFAULT VALUES;
