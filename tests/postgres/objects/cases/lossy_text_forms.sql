-- The output of xml omits its declaration, and that of tsquery its parentheses.

-- setup
CREATE DOMAIN page AS xml;
CREATE TABLE document (id serial PRIMARY KEY, body page, parts xml[], filter tsquery, filters tsquery[]);
CREATE TABLE document_log (body xml, filter tsquery);
CREATE TABLE saved_search (filter tsquery PRIMARY KEY, use_count int);
INSERT INTO saved_search VALUES ('a & (b & c)', 0), ('', 0);
INSERT INTO document (body, filter) SELECT '<a/>', 'a' FROM generate_series(1, 3000);
INSERT INTO document_log SELECT '<a/>', 'a' FROM generate_series(1, 3000);

-- during move
INSERT INTO document (body, parts, filter, filters) VALUES ('<?xml version="1.0" encoding="ISO-8859-1"?><é/>', ARRAY['<?xml version="1.0"?><b/>'::xml, NULL], 'a & (b & c)', ARRAY['a | (b | c)'::tsquery, '', NULL]);
INSERT INTO document_log VALUES ('<?xml version="1.0" encoding="UTF-8"?><a/>', 'a & (b & c)');
UPDATE saved_search SET use_count = use_count + 1;

-- check
SELECT body::text, parts::text[], filter = 'a & (b & c)', filters[1] = 'a | (b | c)', count(*) FROM document GROUP BY 1, 2, 3, 4 ORDER BY 1;
SELECT body::text, filter = 'a & (b & c)', count(*) FROM document_log GROUP BY 1, 2 ORDER BY 1;
SELECT use_count FROM saved_search WHERE filter = 'a & (b & c)';
