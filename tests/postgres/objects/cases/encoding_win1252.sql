-- PostgreSQL stores the byte 0x81, although Unicode has no equivalent.

-- database options
ENCODING 'WIN1252' LOCALE 'C'

-- setup
CREATE TABLE "price€" (id serial, body text, PRIMARY KEY (id, body));

-- during move
INSERT INTO "price€" (body) VALUES ('€' || chr(129));
