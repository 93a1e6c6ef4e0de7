-- Large objects are in system catalogs, which no change stream covers.

-- server setup
CREATE ROLE :tenant_reader;

-- setup
CREATE TABLE attachment (id serial PRIMARY KEY, content oid);
SELECT lo_from_bytea(1001, decode(repeat('00ff5c27', 5000), 'hex')), lo_create(1002), lo_create(1003);
SELECT lo_put(1003, 100000, 'after a hole');
COMMENT ON LARGE OBJECT 1001 IS 'the user''s logo';
GRANT SELECT ON LARGE OBJECT 1001 TO :tenant_reader WITH GRANT OPTION;

-- during move
INSERT INTO attachment (content) SELECT lo_from_bytea((2000 + count(*))::int::oid, count(*)::text::bytea) FROM attachment;
SELECT lo_put(1001, count(*), 'x') FROM attachment;
SELECT lo_unlink(content) FROM attachment WHERE id % 2 = 0 AND id = (SELECT max(id) - 3 FROM attachment);
