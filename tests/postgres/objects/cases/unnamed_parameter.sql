-- PostgreSQL prints $2 in these bodies as a name without characters.

-- setup
CREATE TABLE issue AS SELECT 1 AS id, 7 AS assignee_id, '""' AS "a""b";
CREATE FUNCTION list_issues(first_id int, int) RETURNS TABLE (issue_id int) BEGIN ATOMIC SELECT id FROM issue WHERE assignee_id = $2 AND id >= first_id AND "a""b" = '""'; END;
CREATE FUNCTION subtract(OUT result int, minuend int, int) RETURN minuend - $2;

-- check
SELECT *, subtract(5, 3) FROM list_issues(1, 7);
