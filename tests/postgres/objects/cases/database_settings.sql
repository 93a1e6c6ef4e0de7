-- These are outside the database, and several change how the copy would read or write text.

-- server setup
CREATE ROLE :tenant_reporting LOGIN;

-- superuser setup
ALTER DATABASE :database SET search_path = "$user", "My ""App""", public;
ALTER DATABASE :database SET DateStyle = 'SQL, DMY';
ALTER DATABASE :database SET IntervalStyle = sql_standard;
ALTER DATABASE :database SET TimeZone = 'Asia/Kathmandu';
ALTER DATABASE :database SET bytea_output = escape;
ALTER DATABASE :database SET standard_conforming_strings = off;
ALTER DATABASE :database SET transform_null_equals = on;
ALTER DATABASE :database SET quote_all_identifiers = on;
ALTER DATABASE :database SET default_transaction_isolation = serializable;
ALTER DATABASE :database SET app.plan = 'a=b, ''c''';
ALTER DATABASE :database CONNECTION LIMIT 40;
ALTER ROLE :tenant_reporting IN DATABASE :database SET default_transaction_read_only = on;
ALTER ROLE :tenant_reporting IN DATABASE :database SET search_path = '';
REVOKE TEMPORARY ON DATABASE :database FROM PUBLIC;
GRANT CREATE ON DATABASE :database TO :tenant_reporting WITH GRANT OPTION;
COMMENT ON DATABASE :database IS 'Zoë''s plan';

-- setup
CREATE TABLE entry (day date, moment timestamptz, duration interval, content bytea);

-- during move
INSERT INTO entry VALUES ('2020-03-04', '2020-03-04 05:06+00', make_interval(0, -1, 0, 2, -3), decode('005c', 'hex'));
