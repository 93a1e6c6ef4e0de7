-- pg_dump omits whatever a superuser has created in pg_catalog.

-- setup
CREATE TABLE article (id serial PRIMARY KEY, words tsvector);

-- superuser setup
CREATE TEXT SEARCH CONFIGURATION pg_catalog.polish (COPY = simple);

-- must be refused
polish

-- during move
INSERT INTO article (words) VALUES (to_tsvector('polish', 'kot'));
