"""Finds the objects that prevent a move, because the target would not behave the same."""

from tenantshift.postgres.session import Session
from tenantshift.protocol.errors import RefusedError

_SHARED_OBJECTS_QUERY = """
SELECT format('subscription %I would stop receiving changes', subname) FROM pg_subscription
    WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL SELECT format('replication slot %I would lose its position', slot_name)
    FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
UNION ALL SELECT format('database %I has IS_TEMPLATE true, so it could not be dropped', datname)
    FROM pg_database WHERE datname = current_database() AND datistemplate
"""

# Without pg_collation: the target may have an imported locale built in, which the inventory checks.
_NAMESPACE_COLUMN_PREFIXES = {
    "pg_class": "rel",
    "pg_conversion": "con",
    "pg_operator": "opr",
    "pg_opfamily": "opf",
    "pg_proc": "pro",
    "pg_ts_config": "cfg",
    "pg_ts_dict": "dict",
    "pg_ts_parser": "prs",
    "pg_ts_template": "tmpl",
    "pg_type": "typ",
}
_USER_OBJECTS = " UNION ALL ".join(
    f"SELECT tableoid, oid, {prefix}namespace FROM {catalog} WHERE oid >= 16384"
    for catalog, prefix in _NAMESPACE_COLUMN_PREFIXES.items()
)

_ALL_OBJECTS_QUERY = f"""{_SHARED_OBJECTS_QUERY}
UNION ALL SELECT format('event trigger %I would fire during the copy', evtname)
    FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') OR evtevent = 'login' AND evtenabled = 'O'
UNION ALL SELECT format('index %s is invalid', indexrelid::regclass)
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL SELECT format('pg_dump would enable the disabled %s',
        pg_describe_object('pg_constraint'::regclass, tgconstraint, 0))
    FROM pg_trigger WHERE tgisinternal AND tgenabled <> 'O'
UNION ALL SELECT format('pg_dump omits %s in schema %s',
        pg_describe_object(catalog, id, 0), namespace::regnamespace)
    FROM ({_USER_OBJECTS}) objects(catalog, id, namespace)
    WHERE namespace IN ('pg_catalog'::regnamespace, to_regnamespace('information_schema'))
    AND NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id) AND deptype IN ('e', 'i', 'a'))
"""


async def find_unsupported_object(session: Session) -> str | None:
    problem: str | None = await session.fetch_value(_ALL_OBJECTS_QUERY)
    return problem


async def refuse_unsupported_objects(session: Session, is_schema_checked: bool = False) -> None:
    query = _SHARED_OBJECTS_QUERY if is_schema_checked else _ALL_OBJECTS_QUERY
    if problem := await session.fetch_value(query):
        raise RefusedError(f"the database cannot move, because {problem}: alter or drop it first")
