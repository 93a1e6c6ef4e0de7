-- Nothing keeps this trigger from firing during the copy.

-- setup
CREATE TABLE ddl_log (id serial PRIMARY KEY, command text);

-- superuser setup
CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql
AS $$ BEGIN INSERT INTO public.ddl_log (command) VALUES (TG_TAG); END $$;
CREATE EVENT TRIGGER ddl_audit ON ddl_command_end EXECUTE FUNCTION record_ddl();
ALTER EVENT TRIGGER ddl_audit ENABLE ALWAYS;

-- must be refused
ddl_audit

-- during move
INSERT INTO ddl_log DEFAULT VALUES;
