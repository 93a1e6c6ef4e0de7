-- Function bodies and comments hold text that psql could take for commands or variables.

-- setup
CREATE SCHEMA reporting;
CREATE TABLE note (id serial PRIMARY KEY, body text);
CREATE VIEW reporting.short_note WITH (security_barrier, security_invoker) AS SELECT * FROM note WHERE length(body) < 9 WITH CHECK OPTION;
CREATE PROCEDURE add_note(body text) BEGIN ATOMIC INSERT INTO reporting.short_note (body) VALUES (body); END;
CREATE FUNCTION get_text() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public AS $body$ SELECT '
\echo :USER $$
'::text $body$;
COMMENT ON SCHEMA reporting IS E'first\n\\quit\n100%s';
COMMENT ON SCHEMA public IS NULL;
COMMENT ON COLUMN note.body IS 'Zoë''s; --';
COMMENT ON INDEX note_pkey IS 'key';
CREATE TEXT SEARCH DICTIONARY plain (TEMPLATE = simple);
CREATE TEXT SEARCH CONFIGURATION notes (COPY = english);
ALTER TEXT SEARCH CONFIGURATION notes ALTER MAPPING FOR asciiword WITH plain;

-- during move
CALL add_note('running');

-- check
SELECT get_text(), to_tsvector('notes', 'running');
