"""Detects a schema change cheaply enough to check inside the write pause.

A stamp sums a hash of the row versions of each system catalog. It ignores what only changes data:
temporary tables, TRUNCATE, REFRESH MATERIALIZED VIEW, VACUUM, ANALYZE and large objects.
"""

from typing import NamedTuple

from tenantshift.postgres.schema.session_language import IS_PERMANENT_LANGUAGE
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import TransferInterruptedError

_WITH_CLAUSE = """
WITH ignored_schemas AS (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast|temp_)'),
ignored_relations AS (SELECT oid FROM pg_class WHERE relnamespace IN (TABLE ignored_schemas))
"""
_IGNORED_SCHEMAS = "(TABLE ignored_schemas)"
_IGNORED_RELATIONS = "(TABLE ignored_relations)"
_ROW_VERSION = "hashint8extended(int8in(xidout(xmin)), 0)"
_ADDED_COLUMNS = "$added_columns"
_ADDED_COLUMNS_QUERY = """
SELECT coalesce(string_agg(concat((attrelid::int8 << 16) + attnum), ','), '') FROM pg_attribute
WHERE atthasmissing
"""


class SchemaChangedError(TransferInterruptedError):
    """The source's schema is no longer the one that the export has described."""

    def __init__(self, change: str) -> None:
        super().__init__(f"the schema changed during the move: {change}")


class _Catalog(NamedTuple):
    name: str
    condition: str = "true"
    address: str = "tableoid, oid, 0"  # the arguments of pg_describe_object
    version: str = _ROW_VERSION
    is_view: bool = False  # without row versions


def _describe_relation_catalog(name: str, column: str) -> _Catalog:
    address = f"'pg_class'::regclass, {column}, 0"
    return _Catalog(name, f"{column} NOT IN {_IGNORED_RELATIONS}", address)


_CATALOGS = (
    _Catalog(
        "pg_attribute",
        f"(attnum > 0 OR attacl IS NOT NULL) AND attrelid NOT IN {_IGNORED_RELATIONS}",
        "'pg_class'::regclass, attrelid, attnum",
        # A rewrite moves the default of an added column from this catalog to the table's rows.
        # `to_jsonb` of the whole row would call the tenant's cast of that value to json.
        f"""CASE WHEN (attrelid::int8 << 16) + attnum = ANY('{{{_ADDED_COLUMNS}}}')
            THEN hashtextextended(ROW(attrelid, attname, atttypid, attlen, attnum, attndims,
                atttypmod, attbyval, attalign, attstorage, attcompression, attnotnull, atthasdef,
                attidentity, attgenerated, attisdropped, attislocal, attinhcount, attcollation,
                attstattarget, attacl, attoptions, attfdwoptions)::text, 0)
            ELSE {_ROW_VERSION} END""",
    ),
    _Catalog(
        "pg_class",
        f"relnamespace NOT IN {_IGNORED_SCHEMAS}",
        version="""hashoidextended(oid, hash_record_extended(ROW(relname, relnamespace, reloftype,
            relowner, relam, reltablespace, relpersistence, relrowsecurity, relforcerowsecurity,
            relreplident, relacl::text, reloptions::text, relpartbound::text), 0))""",
    ),
    # A TOAST table holds the `toast.*` parameters. Its name ends with the OID of its table.
    _Catalog(
        "pg_class",
        "relnamespace = 'pg_toast'::regnamespace AND reloptions IS NOT NULL",
        "tableoid, split_part(relname, '_', 3)::oid, 0",
        "hashtextextended(ROW(relname, reloptions)::text, 0)",
    ),
    # A rewrite clears `indcheckxmin`. No statement changes the other columns that this omits.
    _describe_relation_catalog("pg_index", "indexrelid")._replace(
        version="""hashoidextended(indexrelid, hash_record_extended(ROW(indisprimary, indimmediate,
            indisclustered, indisvalid, indisready, indislive, indisreplident), 0))"""
    ),
    _describe_relation_catalog("pg_partitioned_table", "partrelid"),
    _Catalog("pg_aggregate", address="'pg_proc'::regclass, aggfnoid, 0"),
    _Catalog("pg_range", address="'pg_type'::regclass, rngtypid, 0"),
    _Catalog("pg_init_privs", address="classoid, objoid, objsubid"),
    _describe_relation_catalog("pg_inherits", "inhrelid"),
    _describe_relation_catalog("pg_sequence", "seqrelid"),
    _describe_relation_catalog("pg_foreign_table", "ftrelid"),
    _Catalog("pg_attrdef", f"adrelid NOT IN {_IGNORED_RELATIONS}"),
    _Catalog("pg_trigger", f"tgrelid NOT IN {_IGNORED_RELATIONS}"),
    _Catalog("pg_rewrite", f"ev_class NOT IN {_IGNORED_RELATIONS}"),
    _Catalog("pg_constraint", f"connamespace NOT IN {_IGNORED_SCHEMAS}"),
    _Catalog("pg_type", f"typnamespace NOT IN {_IGNORED_SCHEMAS}"),
    _Catalog("pg_proc", f"pronamespace NOT IN {_IGNORED_SCHEMAS}"),
    _Catalog("pg_namespace", f"oid NOT IN {_IGNORED_SCHEMAS}"),
    _Catalog(
        "pg_depend",
        f"""deptype IN ('e', 'x') OR deptype = 'a' AND classid = 'pg_class'::regclass
            AND objid NOT IN {_IGNORED_RELATIONS}""",
        "classid, objid, objsubid",
    ),
    _Catalog(
        "pg_description",
        f"""CASE classoid WHEN 'pg_largeobject'::regclass THEN false
            WHEN 'pg_class'::regclass THEN objoid NOT IN {_IGNORED_RELATIONS}
            WHEN 'pg_constraint'::regclass THEN objoid NOT IN (
                SELECT oid FROM pg_constraint WHERE connamespace IN {_IGNORED_SCHEMAS})
            WHEN 'pg_statistic_ext'::regclass THEN objoid NOT IN (
                SELECT oid FROM pg_statistic_ext WHERE stxrelid IN {_IGNORED_RELATIONS})
            ELSE true END""",
        "classoid, objoid, objsubid",
    ),
    _Catalog("pg_statistic_ext", f"stxrelid NOT IN {_IGNORED_RELATIONS}"),
    _Catalog("pg_seclabel", address="classoid, objoid, objsubid"),
    _Catalog("pg_language", IS_PERMANENT_LANGUAGE),
    _Catalog(
        "pg_user_mappings",  # Only a superuser can read the catalog itself.
        address="'pg_user_mapping'::regclass, umid, 0",
        version="hashtextextended(pg_user_mappings::text, 0)",
        is_view=True,
    ),
    _Catalog("pg_enum", address="'pg_type'::regclass, enumtypid, 0"),
    _Catalog("pg_ts_config_map", address="'pg_ts_config'::regclass, mapcfg, 0"),
    *(
        _Catalog(f"pg_{name}")
        for names in (
            ("am", "amop", "amproc", "cast", "collation", "conversion", "default_acl"),
            ("event_trigger", "extension", "foreign_data_wrapper", "foreign_server"),
            ("opclass", "operator", "opfamily", "policy", "publication", "publication_namespace"),
            ("publication_rel", "transform", "ts_config", "ts_dict", "ts_parser"),
            ("ts_template",),
        )
        for name in names
    ),
)
KNOWN_CATALOGS = {catalog.name for catalog in _CATALOGS} | {
    *("pg_largeobject", "pg_largeobject_metadata"),  # copied as rows
    *("pg_statistic", "pg_statistic_ext_data"),  # copied, or computed again
    "pg_user_mapping",  # read through its view
    "pg_subscription_rel",  # refused with its subscription
}
"""The catalogs of one database. A move refuses a row in any other."""
_STAMP_QUERIES = [
    f"SELECT concat(count(*), ' ', sum({c.version})) FROM {c.name} WHERE {c.condition}"
    for c in _CATALOGS
]
_VERSIONS_QUERY = "SELECT ARRAY({})::text".format(
    " UNION ALL ".join(
        f"SELECT {c.version} FROM {c.name}" + " WHERE atthasmissing" * (c.name == "pg_attribute")
        for c in _CATALOGS
        if c.version != _ROW_VERSION
    )
)
_CODE_VERSIONS_QUERY = f"""{_WITH_CLAUSE}
SELECT ARRAY(SELECT hashoidextended(oid, xmin::text::int8) FROM (
    SELECT oid, xmin FROM pg_proc WHERE pronamespace NOT IN {_IGNORED_SCHEMAS}
    UNION ALL SELECT oid, xmin FROM pg_enum) versions)
"""
_TABLE_CATALOGS = {
    *("pg_class", "pg_attribute", "pg_attrdef", "pg_constraint", "pg_index", "pg_sequence"),
    *("pg_inherits", "pg_partitioned_table", "pg_trigger", "pg_rewrite", "pg_policy", "pg_type"),
    *("pg_depend", "pg_description", "pg_statistic_ext", "pg_publication_rel"),
}


def build_write_queries(oldest_xid: str) -> list[str]:
    """Return queries whose values change with any write to the catalogs, also an ignored one.

    They take half of a stamp's time. `oldest_xid` precedes every transaction that can still
    write, so a row that is older can only be deleted.
    """
    is_recent = f"age(xmin) <= (SELECT age(xid '{oldest_xid}'))"
    recent_hash = f"sum(hashtidextended(ctid, int8in(xidout(xmin)))) FILTER (WHERE {is_recent})"
    hashes = {c.name: f"sum({c.version})" if c.is_view else recent_hash for c in _CATALOGS}
    return [f"SELECT concat(count(*), ' ', {hashes[c.name]}) FROM {c.name}" for c in _CATALOGS]


class SchemaStamp(NamedTuple):
    queries: list[str]
    values: list[str]
    added_columns: str
    versions: str  # an array, for the rows that a rewrite makes the youngest without a change
    code_versions: list[int]  # of the functions and the labels of enums

    def find_global_change(self, earlier: "SchemaStamp") -> str | None:
        """Return a changed catalog that can affect tables whose own catalog rows are the same."""
        ignored_names = _TABLE_CATALOGS
        if set(earlier.code_versions) <= set(self.code_versions):
            ignored_names = ignored_names | {"pg_proc", "pg_enum"}
        for catalog, before, after in zip(_CATALOGS, earlier.values, self.values, strict=True):
            if before != after and catalog.name not in ignored_names:
                return catalog.name
        return None


async def read_schema_stamp(session: SqlSession) -> SchemaStamp:
    added_columns = await session.fetch_value(_ADDED_COLUMNS_QUERY)
    queries = [query.replace(_ADDED_COLUMNS, added_columns) for query in _STAMP_QUERIES]
    values = await session.evaluate_queries(queries, _WITH_CLAUSE)
    versions = await session.fetch_value(_VERSIONS_QUERY.replace(_ADDED_COLUMNS, added_columns))
    code_versions = await session.fetch_value(_CODE_VERSIONS_QUERY)
    return SchemaStamp(queries, values, added_columns, versions, code_versions)


async def check_schema_stamp(session: SqlSession, expected: SchemaStamp) -> None:
    actual = await session.evaluate_queries(expected.queries, _WITH_CLAUSE)
    for catalog, before, after in zip(_CATALOGS, expected.values, actual, strict=True):
        if before == after:
            continue
        if int(after.split()[0]) < int(before.split()[0]):
            change = f"an object was dropped from {catalog.name}"
        else:
            version = catalog.version.replace(_ADDED_COLUMNS, expected.added_columns)
            change = await session.fetch_value(
                f"{_WITH_CLAUSE} SELECT pg_describe_object({catalog.address}) FROM {catalog.name} "
                f"WHERE {catalog.condition} "
                f"ORDER BY {version} IN (SELECT unnest(%s::text::int8[]))"
                f"{'' if catalog.is_view else ', age(xmin)'} LIMIT 1",
                expected.versions,
            )
        raise SchemaChangedError(change)
