-- Enough data for several batches and target sessions, and a row that exceeds one step.

-- setup
CREATE TABLE message (id serial PRIMARY KEY, body text);
INSERT INTO message (body) SELECT repeat(md5(n::text), 20) FROM generate_series(1, 20000) n;
CREATE TABLE upload (id int PRIMARY KEY, body text);
INSERT INTO upload VALUES (1, 'before'), (2, repeat('0123456789', 1700000)), (3, 'after');

-- during move
INSERT INTO message (body) VALUES ('new');
DELETE FROM message WHERE id = (SELECT min(id) FROM message);
