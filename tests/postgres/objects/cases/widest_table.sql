-- A table has at most 1,600 columns, and so has the result of a function.

-- setup
DO $$ BEGIN EXECUTE (SELECT format('CREATE TABLE survey (id int PRIMARY KEY, %s)', string_agg(format('answer%s int', n), ', ')) FROM generate_series(1, 1599) n); END $$;
INSERT INTO survey VALUES (1, 5);

-- during move
UPDATE survey SET answer1 = answer1 + 1;
