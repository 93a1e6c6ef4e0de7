-- Rolled-back subtransactions, upserts and temporary tables.

-- setup
CREATE TABLE tally (id int PRIMARY KEY, total int);
CREATE TABLE attempt (outcome text);
CREATE TABLE once (id int UNIQUE);

-- during move
INSERT INTO tally VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = tally.total + 1;
INSERT INTO once SELECT total / 3 FROM tally ON CONFLICT DO NOTHING;
BEGIN; INSERT INTO attempt VALUES ('kept'); SAVEPOINT s; INSERT INTO attempt VALUES ('undone'); ROLLBACK TO s; INSERT INTO attempt VALUES ('nested'); COMMIT;
BEGIN; INSERT INTO attempt VALUES ('undone'); CREATE TABLE undone (); ROLLBACK;
CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY, body text CHECK (body <> '')) ON COMMIT DROP;
