-- These forms name no operator, so a restore with an empty search_path would choose that of text.

-- setup
CREATE SCHEMA "Extensions";
CREATE EXTENSION citext;
CREATE EXTENSION hstore SCHEMA "Extensions";
SET LOCAL search_path = public, "Extensions";
CREATE TABLE account (id serial PRIMARY KEY, email citext, tags hstore, change_count int DEFAULT 0,
  is_ann bool GENERATED ALWAYS AS (email IS NOT DISTINCT FROM 'ann@example.com') STORED);
CREATE TABLE invoice (number int PRIMARY KEY, email citext);
CREATE TABLE referral (sender citext, recipient citext, CHECK (sender IS DISTINCT FROM recipient));
CREATE DOMAIN login AS citext CHECK (VALUE IS DISTINCT FROM 'root');
CREATE UNIQUE INDEX ON invoice (nullif(email, 'nobody'));
INSERT INTO account (email, tags) VALUES ('Ann@example.com', 'a=>1');
INSERT INTO invoice VALUES (7, 'ann@example.com'), (8, 'NOBODY'), (9, 'Nobody');
CREATE VIEW join_using AS SELECT id, number FROM account JOIN invoice USING (email) WHERE invoice.email = 'ANN@example.com';
CREATE VIEW simple_case AS SELECT CASE email WHEN 'ann@example.com' THEN 1 ELSE 0 END FROM account WHERE id = 1;
CREATE VIEW row_comparison AS SELECT number FROM invoice WHERE (number, email) >= (8, 'nobody'::citext);
CREATE FUNCTION is_same(a citext, b citext) RETURNS bool RETURN a IS NOT DISTINCT FROM b;
CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.change_count = OLD.change_count + 1; RETURN NEW; END';
CREATE TRIGGER tags_changed BEFORE UPDATE ON account FOR EACH ROW WHEN (OLD.tags IS DISTINCT FROM NEW.tags) EXECUTE FUNCTION count_change();
CREATE TABLE mailbox (email citext);
INSERT INTO mailbox VALUES ('ANN'), ('bob');
CREATE POLICY visible ON mailbox USING (email IS NOT DISTINCT FROM 'ann');
ALTER TABLE mailbox ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
-- This view compares text on the source too.
SET LOCAL search_path = '';
CREATE VIEW public.case_sensitive_join AS SELECT number FROM public.account JOIN public.invoice USING (email);

-- during move
INSERT INTO referral VALUES ('ann', 'bob');

-- check
TABLE join_using;
TABLE case_sensitive_join;
TABLE simple_case;
SELECT * FROM row_comparison ORDER BY 1;
SELECT email::text FROM mailbox;
SELECT is_same('a', 'A'), is_ann FROM account;
INSERT INTO referral VALUES ('ann', 'ANN');
SELECT 'ROOT'::login::text;
