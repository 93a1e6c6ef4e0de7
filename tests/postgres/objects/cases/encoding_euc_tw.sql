-- Python has no codec for this encoding.

-- database options
ENCODING 'EUC_TW' LOCALE 'C'

-- setup
CREATE TABLE "詞" (word text PRIMARY KEY, "次數" int NOT NULL DEFAULT 0);
INSERT INTO "詞" VALUES ('臺灣');

-- during move
UPDATE "詞" SET "次數" = "次數" + 1;

-- check
SELECT * FROM "詞" WHERE word = '臺灣';
