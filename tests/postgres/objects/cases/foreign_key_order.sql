-- Foreign keys act in creation order. A restore creates them in name order.

-- setup
CREATE TABLE team (id int PRIMARY KEY);
CREATE TABLE task (id serial PRIMARY KEY, owner_team int REFERENCES team ON DELETE CASCADE, approver_team int REFERENCES team);
CREATE FUNCTION delete_team(team_id int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN DELETE FROM team WHERE id = team_id; RETURN 'deleted'; EXCEPTION WHEN foreign_key_violation THEN RETURN SQLERRM; END $$;
INSERT INTO team VALUES (1), (2);
INSERT INTO task (owner_team, approver_team) VALUES (1, 1);

-- during move
INSERT INTO task (owner_team) VALUES (2);

-- check
SELECT delete_team(1);
INSERT INTO team VALUES (1); INSERT INTO task (id, owner_team, approver_team) VALUES (1, 1, 1);
