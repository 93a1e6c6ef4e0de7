-- The database stores bytes that are valid in no single encoding.

-- database options
ENCODING 'SQL_ASCII' LOCALE 'C'

-- setup
CREATE TABLE "légacy" (id serial, body text DEFAULT E'\xff\xc3\xa9\x81', PRIMARY KEY (id, body));
CREATE TABLE keyless (body text);

-- during move
INSERT INTO "légacy" DEFAULT VALUES;
INSERT INTO keyless VALUES (E'\xfe\x85\xa0');
