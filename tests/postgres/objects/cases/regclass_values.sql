-- A regclass value prints differently under another search_path, although it is equal.

-- setup
CREATE EXTENSION "uuid-ossp";
CREATE TABLE account (id serial PRIMARY KEY);
CREATE SEQUENCE entry_number;
CREATE TABLE audit_entry (id uuid PRIMARY KEY DEFAULT uuid_generate_v5(uuid_nil(), nextval('entry_number')::text), relation regclass);
INSERT INTO audit_entry (relation) VALUES ('account');

-- during move
INSERT INTO audit_entry (relation) VALUES ('account');

-- check
SELECT relation, count(*) FROM audit_entry GROUP BY 1;
