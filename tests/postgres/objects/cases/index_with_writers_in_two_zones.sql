-- The entries of this index were computed in the time zone of whichever role wrote each row.

-- server setup
CREATE ROLE :tenant_sydney LOGIN;
ALTER ROLE :tenant_sydney SET timezone = 'Australia/Sydney';

-- setup
CREATE FUNCTION get_date(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
CREATE TABLE sale (sold_at timestamptz);
CREATE INDEX sale_by_date ON sale (get_date(sold_at));
GRANT INSERT ON sale TO :tenant_sydney;

-- must be refused
index public.sale_by_date .* different time zones
