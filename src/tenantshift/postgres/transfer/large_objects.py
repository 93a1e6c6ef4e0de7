"""The catalogs that store large objects. They are copied like tables that no stream covers."""

from tenantshift.postgres.schema.tables import Column, KeyColumn, SqlTable

_DATABASE = "(SELECT oid FROM pg_database WHERE datname = current_database())"
_CLASS = "'pg_catalog.pg_largeobject'::regclass"

# PostgreSQL records no dependency on a built-in role.
_INSERT_ROLE_DEPENDENCIES = f"""
INSERT INTO pg_shdepend
SELECT {_DATABASE}, {_CLASS}, changed.oid, 0, 'pg_authid'::regclass, role,
    CASE role WHEN lomowner THEN 'o' ELSE 'a' END::"char"
FROM changed, LATERAL (
    SELECT lomowner UNION SELECT unnest(ARRAY[grantor, grantee]) FROM aclexplode(lomacl)) r(role)
WHERE role >= 16384
"""
_DELETE_ROLE_DEPENDENCIES = f"""
DELETE FROM pg_shdepend USING changed
WHERE (dbid, classid, objid) = ({_DATABASE}, {_CLASS}, changed.oid)
"""

ACL_COLUMN = Column("lomacl", "aclitem[]", "text")
_TABLES = (
    SqlTable(
        "pg_catalog.pg_largeobject_metadata",
        [
            Column("oid", "oid"),
            Column("lomowner", "regrole", "text"),
            ACL_COLUMN,
        ],
        [KeyColumn("oid", "oid")],
        oid=2995,
        is_logged=False,
        after_insert=_INSERT_ROLE_DEPENDENCIES,
        after_delete=_DELETE_ROLE_DEPENDENCIES,
    ),
    SqlTable(
        "pg_catalog.pg_largeobject",
        [Column("loid", "oid"), Column("pageno", "integer"), Column("data", "bytea")],
        [KeyColumn("loid", "oid"), KeyColumn("pageno", "integer")],
        oid=2613,
        is_logged=False,
    ),
    SqlTable(
        "pg_catalog.pg_description",
        [
            Column("objoid", "oid"),
            Column("classoid", "oid"),
            Column("objsubid", "integer"),
            Column("description", "text"),
        ],
        [KeyColumn("objoid", "oid")],
        oid=2609,
        is_logged=False,
        row_filter=f"t.classoid = {_CLASS}",
    ),
)
LARGE_OBJECT_TABLES = {table.name: table for table in _TABLES}
