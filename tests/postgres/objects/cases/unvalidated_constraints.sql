-- A constraint that was added as NOT VALID applies to new rows, and old rows may violate it.

-- setup
CREATE TABLE account (id serial PRIMARY KEY, balance int, parent_id int);
CREATE TABLE archived_account () INHERITS (account);
INSERT INTO account (balance, parent_id) VALUES (-5, 99999999);
INSERT INTO archived_account (balance) VALUES (-6);
ALTER TABLE account ADD CONSTRAINT positive CHECK (balance >= 0) NOT VALID,
  ADD FOREIGN KEY (parent_id) REFERENCES account NOT VALID;
COMMENT ON CONSTRAINT positive ON account IS 'new rows only';

-- during move
INSERT INTO account (balance) VALUES (1);

-- check
UPDATE account SET balance = -1 WHERE id = 2;
UPDATE archived_account SET balance = -1;
