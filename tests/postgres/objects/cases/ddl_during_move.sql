-- Source: https://github.com/2ndQuadrant/pglogical/issues/107
-- A new column stops the apply worker; a new table does not exist on the target.

-- may be refused
project|feature_|apply_migration

-- setup
CREATE TABLE project (id int PRIMARY KEY, revision int NOT NULL);
INSERT INTO project VALUES (1, 0);
CREATE PROCEDURE apply_migration() LANGUAGE plpgsql AS $$
DECLARE next_revision int := (SELECT revision + 1 FROM project);
BEGIN
  IF next_revision <= 500 THEN
    EXECUTE format('ALTER TABLE project ADD COLUMN field_%s int DEFAULT %1$s', next_revision);
    EXECUTE format('CREATE TABLE feature_%s AS SELECT %1$s AS id', next_revision);
  END IF;
  UPDATE project SET revision = next_revision;
END $$;

-- during move
CALL apply_migration();

-- check
SELECT to_jsonb(project)::text FROM project;
SELECT count(*) FROM pg_tables WHERE schemaname = 'public' AND tablename ~ '^feature_';
