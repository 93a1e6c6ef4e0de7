-- Their views, casts, operator classes and SQL bodies print differently in each major version.

-- superuser setup
CREATE EXTENSION bloom;
CREATE EXTENSION btree_gist;
CREATE EXTENSION dict_int;
CREATE EXTENSION earthdistance CASCADE;
CREATE EXTENSION hstore;
CREATE EXTENSION intarray;
CREATE EXTENSION lo;
CREATE EXTENSION ltree;
CREATE EXTENSION pg_buffercache;
CREATE EXTENSION pg_stat_statements;
CREATE EXTENSION postgres_fdw;
CREATE EXTENSION tablefunc;
CREATE EXTENSION unaccent;
CREATE EXTENSION pg_trgm VERSION '1.3';
ALTER EXTENSION pg_trgm UPDATE;
CREATE TABLE node (id serial PRIMARY KEY, path ltree);
CREATE INDEX by_path ON node USING gist (path);
ALTER INDEX by_path DEPENDS ON EXTENSION ltree;
ALTER TABLE node OWNER TO tenant_owner;

-- during move
INSERT INTO node (path) VALUES ('a.b');
