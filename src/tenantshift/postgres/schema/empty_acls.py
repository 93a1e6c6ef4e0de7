"""An ACL without items has one dimension, but its text `{}` is read as an array with none.

PostgreSQL then fails each privilege check and each GRANT on that object.
"""


def build_valid_acl(expression: str) -> str:
    """A column's default ACL has no items. The SQL has no quotes, so a literal can contain it."""
    return f"""(
        SELECT CASE pg_catalog.cardinality(acl) WHEN 0 THEN acldefault($$c$$, 0) ELSE acl END
        FROM (SELECT {expression}::aclitem[]) acls(acl))"""
