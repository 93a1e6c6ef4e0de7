-- Rows exchange unique values, and foreign keys form a cycle.

-- setup
CREATE EXTENSION btree_gist;
CREATE TABLE team (id int PRIMARY KEY, lead_id int);
CREATE TABLE person (id int PRIMARY KEY, team_id int REFERENCES team ON UPDATE CASCADE ON DELETE CASCADE, seat int UNIQUE);
INSERT INTO team VALUES (1, 1);
INSERT INTO person VALUES (1, 1, 1), (2, 1, 2);
ALTER TABLE team ADD FOREIGN KEY (lead_id) REFERENCES person INITIALLY DEFERRED;
CREATE TABLE ranking (position int PRIMARY KEY DEFERRABLE, name text);
INSERT INTO ranking VALUES (1, 'a'), (2, 'b');
CREATE TABLE booking (id int PRIMARY KEY, room int, hours int4range, EXCLUDE USING gist (room WITH =, hours WITH &&) DEFERRABLE);
INSERT INTO booking VALUES (1, 1, '[1,2)'), (2, 1, '[2,3)');

-- during move
UPDATE team SET id = id + 1;
UPDATE person SET seat = -seat; UPDATE person SET seat = 3 + seat;
UPDATE ranking SET position = position + 1;
UPDATE booking SET hours = int4range(lower(hours) + 1, upper(hours) + 1);
