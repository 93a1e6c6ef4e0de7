-- DROP SUBSCRIPTION leaves its comment in pg_description.

-- superuser setup
CREATE SUBSCRIPTION feed CONNECTION 'dbname=unused' PUBLICATION feed WITH (connect = false, slot_name = NONE);
COMMENT ON SUBSCRIPTION feed IS 'initial import';
DROP SUBSCRIPTION feed;
