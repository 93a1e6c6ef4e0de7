-- An outbox message in the change stream can hold any bytes, or text that resembles a change.

-- setup
CREATE TABLE purchase (id serial);

-- during move
INSERT INTO purchase DEFAULT VALUES; SELECT pg_logical_emit_message(true, 'outbox', '\xff00fe'::bytea);
SELECT pg_logical_emit_message(false, 'outbox', E'\ntable public.purchase: INSERT: id[integer]:0');
