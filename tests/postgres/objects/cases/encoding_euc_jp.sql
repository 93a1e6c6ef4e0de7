-- Vendor characters, which Python's codec for this encoding lacks.

-- database options
ENCODING 'EUC_JP' LOCALE 'C'

-- setup
CREATE TABLE "顧客" (id serial, "名前" text, PRIMARY KEY (id, "名前"));
CREATE TABLE keyless (body text);

-- during move
INSERT INTO "顧客" ("名前") VALUES ('髙橋①～');
INSERT INTO keyless VALUES (E'\x8f\xa2\xb7\xa1\xc0');
