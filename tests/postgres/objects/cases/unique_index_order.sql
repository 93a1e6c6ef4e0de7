-- A row that violates several constraints is reported with the oldest one.

-- setup
CREATE TABLE booking (id int, code int, during int4range);
CREATE UNIQUE INDEX z_code ON booking (code);
ALTER TABLE booking ADD CONSTRAINT m_id PRIMARY KEY (id);
COMMENT ON CONSTRAINT m_id ON booking IS 'follows its constraint';
CREATE TABLE room (id int, during int4range);
ALTER TABLE room ADD CONSTRAINT z_during EXCLUDE USING gist (during WITH &&);
ALTER TABLE room ADD CONSTRAINT a_id PRIMARY KEY (id);
INSERT INTO booking VALUES (1, 1);
INSERT INTO room VALUES (1, '[1,2]');
CREATE FUNCTION find_violation(statement text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN EXECUTE statement; RETURN NULL; EXCEPTION WHEN integrity_constraint_violation THEN RETURN SQLERRM; END $$;

-- check
SELECT find_violation('INSERT INTO booking VALUES (1, 1)');
SELECT find_violation($$INSERT INTO room VALUES (1, '[1,2]')$$);
