-- Indexes, checks and generated columns call functions that rely on search_path or read other rows.

-- setup
CREATE EXTENSION unaccent;
CREATE FUNCTION normalize_name(name text) RETURNS text LANGUAGE plpgsql IMMUTABLE
AS $$ BEGIN RETURN lower(unaccent(name)); END $$;
CREATE FUNCTION is_country(candidate text) RETURNS bool LANGUAGE plpgsql
AS $$ BEGIN RETURN EXISTS (SELECT FROM country WHERE code = candidate); END $$;
CREATE TABLE customer (id serial PRIMARY KEY, name text, country_code text CHECK (is_country(country_code)),
  search_name text GENERATED ALWAYS AS (normalize_name(name)) STORED);
CREATE INDEX ON customer (normalize_name(name));
CREATE TABLE country (code text PRIMARY KEY);
INSERT INTO country VALUES ('fr');

-- during move
INSERT INTO customer (name, country_code) VALUES ('Éloïse', 'fr');
