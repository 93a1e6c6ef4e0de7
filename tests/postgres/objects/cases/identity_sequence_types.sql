-- pg_dump gives an identity sequence the type of its column.

-- setup
CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY);
CREATE TABLE archived_ticket (LIKE ticket INCLUDING ALL);
ALTER SEQUENCE ticket_id_seq AS smallint;

-- during move
INSERT INTO ticket DEFAULT VALUES;

-- check
SELECT sequencename, data_type::text, min_value, max_value FROM pg_sequences ORDER BY 1;
