-- Several sessions create these tables, although most depend on the table before them.

-- setup
CREATE SEQUENCE shared_number;
CREATE TABLE part_100 (id serial PRIMARY KEY);
DO $$ BEGIN FOR n IN 101..160 LOOP
  EXECUTE format((ARRAY[
    'CREATE TABLE part_%1$s (id serial PRIMARY KEY, number int DEFAULT nextval(''shared_number''))',
    'CREATE TABLE part_%s (note text) INHERITS (part_%s)',
    'CREATE TABLE part_%s (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, previous part_%s)'
  ])[n % 3 + 1], n, n - 1);
  EXECUTE format('COMMENT ON COLUMN part_%s.id IS ''key''', n);
END LOOP; END $$;

-- during move
INSERT INTO part_159 DEFAULT VALUES;
