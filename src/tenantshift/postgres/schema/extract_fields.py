"""PostgreSQL accepts any string as the field of EXTRACT, and prints it without quotes.

A restore would fold its case, and run any statement in it as a superuser.
"""

import re

from tenantshift.postgres.schema.script import OPAQUE_TOKEN
from tenantshift.postgres.schema.type_oids import EXPRESSION_TREES

PRINTED_TREES = f"""{EXPRESSION_TREES}
UNION ALL SELECT typdefaultbin::text, tableoid, oid FROM pg_type WHERE oid >= 16384"""

# Format 3 is a call in SQL syntax. Its constant has a 4-byte header, and then the field's bytes,
# of which only those of ASCII letters and the underscore are allowed.
UNPRINTABLE_FIELDS_QUERY = rf"""
SELECT DISTINCT format('%s has an EXTRACT whose field is not a word',
        pg_describe_object(classid, objid, 0)), 'correct that field'
FROM ({PRINTED_TREES}) trees(tree, classid, objid),
    regexp_matches(CASE WHEN strpos(tree, ':funcformat 3 ') > 0 THEN tree END,
        ':funcid ([0-9]+) [^{{]*:funcformat 3 [^{{]*\{{CONST [^[}}]*\[ ([-0-9 ]*)\]', 'g') captures
WHERE captures[1] IN (SELECT oid::text FROM pg_proc WHERE proname = 'extract')
    AND captures[2] !~ '^(-?[0-9]+ ){{4}}((6[5-9]|[78][0-9]|9[05789]|1[01][0-9]|12[0-2]) )+$'
"""

_FIELD = re.compile(OPAQUE_TOKEN + rb"|\bEXTRACT\((?P<field>\w+) FROM ", re.DOTALL)


def quote_extract_fields(script: bytes) -> bytes:
    """`script` is the dump of a database in which `UNPRINTABLE_FIELDS_QUERY` finds nothing."""
    if b"EXTRACT(" not in script:
        return script
    return _FIELD.sub(
        lambda match: b"EXTRACT('%s' FROM " % match["field"] if match["field"] else match[0], script
    )
