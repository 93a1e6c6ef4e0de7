-- PostgreSQL generates names for these keys' children, which depend on the order of creation.

-- setup
CREATE TABLE account (id int PRIMARY KEY, parent_id int REFERENCES account) PARTITION BY HASH (id);
CREATE TABLE account_b PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE entry (id serial PRIMARY KEY, account_id int REFERENCES account) PARTITION BY RANGE (id);
CREATE TABLE account_a PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE entry_new PARTITION OF entry DEFAULT PARTITION BY HASH (id);
CREATE TABLE entry_new_a PARTITION OF entry_new FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE entry_old (LIKE entry INCLUDING ALL);
ALTER TABLE entry ATTACH PARTITION entry_old FOR VALUES FROM (0) TO (3);
ALTER TABLE entry_old RENAME CONSTRAINT entry_account_id_fkey TO "Account's key";
INSERT INTO account VALUES (1, NULL), (2, 1), (3, 1);

-- during move
INSERT INTO entry (account_id) VALUES (1), (3);
