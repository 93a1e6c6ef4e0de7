-- Enum order, domains, ranges, casts, operators, aggregates and typed tables.

-- setup
CREATE TYPE priority AS ENUM ('low', 'high');
ALTER TYPE priority ADD VALUE 'medium' BEFORE 'high';
CREATE DOMAIN percentage AS numeric(5, 2) DEFAULT 0 NOT NULL CHECK (VALUE <= 100);
CREATE TYPE float_range AS RANGE (subtype = float8);
CREATE TYPE address AS (street text, removed int, city text);
ALTER TYPE address DROP ATTRIBUTE removed;
CREATE TABLE office OF address (PRIMARY KEY (street));
CREATE FUNCTION get_weight(priority) RETURNS int IMMUTABLE RETURN length($1::text);
CREATE CAST (priority AS int) WITH FUNCTION get_weight AS ASSIGNMENT;
CREATE OPERATOR ### (RIGHTARG = priority, FUNCTION = get_weight);
CREATE AGGREGATE product(numeric) (SFUNC = numeric_mul, STYPE = numeric, INITCOND = 1);
CREATE TABLE issue (id serial PRIMARY KEY, priorities priority[], done percentage, span float_range, site address);

-- during move
INSERT INTO issue (priorities, span, site) VALUES ('{medium,low}', '[0.1,0.2)', ROW('a', 'b'));
INSERT INTO office SELECT count(*), 'c' FROM office;

-- check
SELECT enum_range(NULL::priority)::text, ### 'low'::priority;
