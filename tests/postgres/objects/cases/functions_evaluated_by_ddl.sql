-- PostgreSQL evaluates each of these calls while it runs the DDL, although the tables are empty.

-- setup
CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RAISE 'get_one runs as the superuser %', current_user;
  END IF;
  RETURN 1;
END $$;
CREATE FUNCTION add_one(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1 + 1';
CREATE DOMAIN positive AS int CHECK (VALUE >= get_one());
CREATE DOMAIN unprivileged AS int CHECK (NOT has_table_privilege('pg_authid', 'SELECT') OR VALUE IS NULL);
CREATE FUNCTION get_first(items unprivileged[] DEFAULT '{1}') RETURNS int RETURN items[1];
CREATE TABLE parent (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * (1 + get_one())) STORED);
CREATE INDEX ON parent (add_one(id)) WHERE id > get_one();
CREATE STATISTICS shifted ON (id + get_one()) FROM parent;
CREATE TABLE child (parent_id int REFERENCES parent, items positive[] DEFAULT '{1}');
CREATE TABLE bucket (id positive CHECK (id >= get_one())) PARTITION BY LIST (id);
CREATE TABLE bucket_1 PARTITION OF bucket FOR VALUES IN (1);
CREATE TABLE shard (id int) PARTITION BY LIST ((id + get_one()));
CREATE TABLE shard_2 PARTITION OF shard FOR VALUES IN (2);

-- check
SELECT 0::positive;
SELECT get_one(), add_one(1), get_first();
