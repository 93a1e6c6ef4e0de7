-- Each object stays as it was created, although the same statement would now give another one.

-- setup
CREATE EXTENSION citext;
CREATE TABLE account (email citext, group_ids int[]);
CREATE VIEW administrator AS SELECT email FROM account WHERE group_ids @> '{1}' AND email = 'ann';
CREATE EXTENSION intarray;
CREATE VIEW summary AS SELECT email = 'ann' AS is_ann, count(*) FROM account GROUP BY 1 HAVING email = 'ann';
INSERT INTO account VALUES ('ANN', '{1, NULL}');

-- check
SELECT email::text FROM administrator;
TABLE summary;
