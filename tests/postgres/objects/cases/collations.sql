-- The database sorts with ICU, and a key ignores case.

-- database options
LOCALE_PROVIDER icu ICU_LOCALE 'sv-SE'

-- setup
CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE member (login text COLLATE ignore_case PRIMARY KEY, name text, code text COLLATE "C");
INSERT INTO member VALUES ('Ana', 'ä', 'a'), ('bo', 'z', 'B'), ('Cy', 'B', 'ä');

-- during move
UPDATE member SET login = CASE WHEN login COLLATE "C" = 'Ana' THEN 'ANA' ELSE 'Ana' END WHERE login = 'ana';

-- check
SELECT array_agg(name ORDER BY name), array_agg(code ORDER BY code) FROM member;
