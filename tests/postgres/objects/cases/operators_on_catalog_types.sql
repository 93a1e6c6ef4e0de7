-- With public in search_path, these would be better matches than PostgreSQL's own objects.

-- setup
CREATE EXTENSION citext;
CREATE FUNCTION is_equal(oid, regprocedure) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RAISE 'is_equal was called'; END $$;
CREATE OPERATOR = (LEFTARG = oid, RIGHTARG = regprocedure, FUNCTION = is_equal);
CREATE FUNCTION json_build_array(oid, "char", text) RETURNS json LANGUAGE plpgsql AS $$ BEGIN RAISE 'json_build_array was called'; END $$;
CREATE FUNCTION require_ordinary_role(a citext, b citext) RETURNS int IMMUTABLE
  RETURN CASE WHEN a IS NOT DISTINCT FROM b THEN 1 / (NOT has_table_privilege('pg_authid', 'SELECT'))::int END;
CREATE TABLE item (id int, total int GENERATED ALWAYS AS (id + require_ordinary_role('a', 'A')) STORED);

-- check
SELECT require_ordinary_role('a', 'A');
