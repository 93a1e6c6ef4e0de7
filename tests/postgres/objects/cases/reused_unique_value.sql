-- The application replaces a row: the new row has a new key and the old unique value. Fails under dump.

-- setup
CREATE TABLE article_tag (id serial PRIMARY KEY, article_id int NOT NULL, tag text NOT NULL, UNIQUE (article_id, tag));
INSERT INTO article_tag (article_id, tag) VALUES (1, 'news');

-- during move
DELETE FROM article_tag WHERE article_id = 1; INSERT INTO article_tag (article_id, tag) VALUES (1, 'news');

-- check
SELECT id, article_id, tag FROM article_tag;
