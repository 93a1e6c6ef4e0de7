-- What years of migrations leave behind, and storage options.

-- setup
CREATE TABLE migrated (removed int, id serial PRIMARY KEY, body text COMPRESSION pglz) WITH (fillfactor = 70, toast.autovacuum_enabled = off);
INSERT INTO migrated (body) VALUES ('old');
ALTER TABLE migrated DROP removed, ADD added int DEFAULT 7;
ALTER TABLE migrated ALTER added SET DEFAULT 8, ALTER added SET STATISTICS 500, ALTER added SET (n_distinct = 2), CLUSTER ON migrated_pkey;
CREATE INDEX ON migrated USING gin (to_tsvector('simple', body)) WITH (fastupdate = off);
CREATE INDEX ON migrated USING brin (id);
CREATE INDEX ON migrated USING hash (body) WHERE added > 7;
CREATE UNIQUE INDEX ON migrated (id DESC NULLS LAST, added) NULLS NOT DISTINCT;
CREATE STATISTICS migrated_statistics ON id, added FROM migrated;
ALTER TABLE migrated RENAME id TO identifier;
ALTER TABLE migrated RENAME TO renamed;
CREATE TABLE no_columns ();
CREATE TABLE only_generated (one int GENERATED ALWAYS AS (1) STORED);
CREATE TABLE single_text (body text);

-- during move
INSERT INTO renamed (body) VALUES ('new');
INSERT INTO no_columns DEFAULT VALUES;
INSERT INTO only_generated DEFAULT VALUES;
INSERT INTO single_text VALUES ('\.'), (''), (NULL);
