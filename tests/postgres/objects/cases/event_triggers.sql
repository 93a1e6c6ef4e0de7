-- Restoring the schema must not fire the trigger.

-- setup
CREATE TABLE ddl_log (id serial PRIMARY KEY, command text);
CREATE MATERIALIZED VIEW one AS SELECT 1 AS value;

-- superuser setup
CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql
AS $$ BEGIN INSERT INTO public.ddl_log (command) VALUES (TG_TAG); END $$;
CREATE EVENT TRIGGER ddl_audit ON ddl_command_end EXECUTE FUNCTION record_ddl();

-- during move
CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP;
