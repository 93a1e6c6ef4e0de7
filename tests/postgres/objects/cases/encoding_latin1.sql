-- Names and values are outside ASCII.

-- database options
ENCODING 'LATIN1' LOCALE 'C'

-- setup
CREATE TABLE "café" (id serial, "clé" text DEFAULT 'ÿ', PRIMARY KEY (id, "clé"));
CREATE TABLE "reçu" (body text);

-- during move
INSERT INTO "café" DEFAULT VALUES;
INSERT INTO "reçu" VALUES ('àß');
