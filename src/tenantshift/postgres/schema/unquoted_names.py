"""Before 15.11, 16.7 and 17.3, PostgreSQL prints XML namespaces and JSON variables without quotes.

A restore would fold the case of such a name, and run any statement in it as a superuser.
"""

from tenantshift.postgres.schema.extract_fields import PRINTED_TREES

# A tree escapes a name's spaces and parentheses with backslashes. JSON_TABLE does quote its
# variables, so a tree with one (function type 1) may have capitals. The inventory compares those.
UNQUOTED_NAMES_QUERY = rf"""
SELECT DISTINCT format('%s has an XML namespace or JSON variable whose name this server prints '
        || 'without its quotes', pg_describe_object(classid, objid, 0)),
    'install a current minor release of PostgreSQL, or use a lowercase word as that name'
FROM ({PRINTED_TREES}) trees(tree, classid, objid),
    regexp_matches(CASE WHEN strpos(tree, '_names (') > 0 THEN tree END,
        ' :(?:ns|passing)_names \(((?:[^)\\]|\\.)*)\)', 'g') captures
WHERE current_setting('server_version_num')::int
        <@ '{{[150000, 150011), [160000, 160007), [170000, 170003)}}'::int4multirange
    AND CASE WHEN strpos(tree, '{{TABLEFUNC :functype 1 ') > 0 THEN lower(captures[1] COLLATE "C")
        ELSE captures[1] END || ' ' !~ '^(("[a-z_][a-z_0-9]*"|<>) )*$'
"""
