"""Hashes a database's catalogs, so that only databases with the same schema have the same hash.

The hash covers every column of every catalog that the server's version has, apart from those that
describe data. An object's OID is replaced with its position in its catalog, and a role with its
position among the schema's roles. So two databases with one fingerprint differ only in those
numbers and names, in their data, and in their temporary objects.

If a stored expression may contain an OID in an unknown form, the hash also covers the actual OIDs
and role names. See journal/design/schema-fingerprint.md.
"""

import hashlib
import re
import sys
from collections.abc import Container, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from tenantshift.postgres.schema.inventory_query import FIRST_USER_OID, LAST_INITIAL_XID
from tenantshift.postgres.schema.schema_roles import SchemaRole
from tenantshift.postgres.schema.session_language import IS_PERMANENT_LANGUAGE
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

Words = NDArray[np.int64]

_NULL_LENGTH = 0xFFFFFFFF
_FIRST_LABEL = 1 << 32
_CATALOGS_QUERY = """
SELECT relname::text, array_agg(ARRAY[attname::text, CASE
        WHEN pktable = 'pg_authid'::regclass THEN replace(atttypid::regtype::text, 'oid', 'role')
        WHEN pktable = 'pg_tablespace'::regclass THEN 'tablespace'
        ELSE atttypid::regtype::text END] ORDER BY attnum),
    (SELECT substring(pg_get_constraintdef(k.oid) FROM '\\((.*)\\)') FROM pg_constraint k
     WHERE conrelid = c.oid AND contype = 'p')
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
LEFT JOIN pg_get_catalog_foreign_keys() ON fktable = c.oid AND fkcols = ARRAY[attname::text]
    AND pktable IN ('pg_authid'::regclass, 'pg_tablespace'::regclass)
WHERE c.oid < 12000 AND relkind = 'r' AND NOT relisshared
    AND relname !~ '^pg_(largeobject|statistic$|statistic_ext_data)'
    AND has_table_privilege(c.oid, 'SELECT')
GROUP BY c.oid ORDER BY 1
"""
_DATA_COLUMNS = {
    *("relfilenode", "relpages", "reltuples", "relallvisible", "relallfrozen", "relfrozenxid"),
    *("relminmxid", "indcheckxmin", "atthasmissing", "attmissingval"),
}
_OID_TYPES = ("oid", "regproc", "oid[]", "oidvector")
_REPLACED_COLUMNS = {
    # A TOAST table has no properties other than its options.
    "reltoastrelid": """CASE WHEN reltoastrelid <> 0 THEN concat('toast',
        (SELECT options FROM toast_options) ->> reltoastrelid::text) END""",
    # The name of a foreign key's trigger ends with an OID. The order of the rows has its effect.
    "tgname": "CASE WHEN tgisinternal THEN rtrim(tgname, '0123456789') ELSE tgname::text END",
}
# A move changes the OIDs of types, and nothing depends on their order.
_ORDERS = {
    "pg_type": "typnamespace, typname",
    "pg_trigger": "tgrelid, tgname",
    "pg_description": "classoid, objoid, objsubid",
    "pg_init_privs": "classoid, objoid, objsubid",
}
_KEY_COLUMNS = {"pg_depend": "objid"}  # The default is the first column.
_IS_PERMANENT = "{} NOT IN (TABLE ignored_schemas)".format
_HAS_PERMANENT_RELATION = "{} NOT IN (TABLE ignored_relations)".format
_CONDITIONS = {
    "pg_attrdef": _HAS_PERMANENT_RELATION("adrelid"),
    "pg_attribute": f"(attnum > 0 OR attacl IS NOT NULL) AND {_HAS_PERMANENT_RELATION('attrelid')}",
    "pg_class": _IS_PERMANENT("relnamespace"),
    "pg_constraint": _IS_PERMANENT("connamespace"),
    "pg_description": "classoid <> 'pg_largeobject'::regclass",
    "pg_index": _HAS_PERMANENT_RELATION("indexrelid"),
    "pg_inherits": _HAS_PERMANENT_RELATION("inhrelid"),
    "pg_language": IS_PERMANENT_LANGUAGE,
    "pg_namespace": _IS_PERMANENT("oid"),
    "pg_partitioned_table": _HAS_PERMANENT_RELATION("partrelid"),
    "pg_proc": _IS_PERMANENT("pronamespace"),
    "pg_rewrite": _HAS_PERMANENT_RELATION("ev_class"),
    "pg_sequence": _HAS_PERMANENT_RELATION("seqrelid"),
    "pg_trigger": _HAS_PERMANENT_RELATION("tgrelid"),
    "pg_type": _IS_PERMANENT("typnamespace"),
}
_WITH_CLAUSE = f"""
WITH last_initial_xid AS ({LAST_INITIAL_XID}),
ignored_schemas AS (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast|temp_)'),
ignored_relations AS (SELECT oid FROM pg_class WHERE relnamespace IN (TABLE ignored_schemas)),
toast_options AS (
    SELECT jsonb_object_agg(oid, reloptions::text) AS options FROM pg_class
    WHERE relkind = 't' AND reloptions IS NOT NULL)
"""
_ROLES = "$roles"
# The second column has the types whose constants are an OID. The third has those whose constants
# contain none, or one that is printed as a number.
_CONTEXT_QUERY = """
SELECT concat(getdatabaseencoding(), ARRAY(SELECT rolname FROM pg_roles WHERE rolsuper ORDER BY 1),
        ARRAY(SELECT array_position(%s::oid[], oid) FROM pg_roles WHERE rolsuper ORDER BY 1)),
    ARRAY(SELECT oid FROM pg_type
          WHERE typtype = 'e' OR oid < 10000 AND typname ~ '^reg' AND typname <> 'regrole'),
    ARRAY(SELECT oid FROM pg_type WHERE CASE WHEN oid >= 10000 THEN (typtype, typelem) = ('b', 0)
        ELSE typname !~ '^_?(reg|aclitem)|^_pg_' AND typtype IN ('b', 'r', 'm')
            OR typname = 'unknown' END)
"""
# `record_send` writes a count, and then the type, the length and the value of each field.
_DEPENDENCY_FIELDS = "classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype::int"
_DEPENDENCY_WORD_COUNT = 1 + 3 * 7

# A name's spaces and braces are escaped, so no name can look like one of these patterns.
_POSITION = re.compile(rb" :(?:\w*location|stmt_len|list_start|list_end) -?\d+")
_CONSTANT = re.compile(rb"\{CONST :consttype (\d+) [^[}]*\[ ([-\d ]*)\]")
_LARGE_NUMBER = re.compile(rb" (\d{5,})(?=[ )}])")
_OID_FIELD = re.compile(
    rb":(?:\w*(?:id|typeId|type|typ|collation|collOid|opno|op|origtbl|constraint)|\w+ \(o[ \d]*)\Z"
)
_MODIFIER_FIELD = re.compile(rb":\w*(?:typmod|typeMod|[tT]ypmods \(i[- \d]*)\Z")


def _format_role(role: str) -> str:
    return f"coalesce(array_position({_ROLES}, {role})::text, {role}::regrole::text)"


def _format_value(column: str, type_name: str) -> str:
    match type_name:
        case "role":
            return _format_role(column)
        case "role[]":
            return f"ARRAY(SELECT {_format_role('id')} FROM unnest({column}) id)"
        case "aclitem[]":
            return f"""CASE WHEN {column} IS NOT NULL THEN ARRAY(
                SELECT ARRAY[{_format_role("grantor")}, {_format_role("grantee")}, privilege_type,
                    is_grantable::text] FROM aclexplode(nullif({column}, '{{}}'))) END"""
        case "tablespace":
            return f"""CASE WHEN {column} <> 0 THEN
                (SELECT spcname FROM pg_tablespace t WHERE t.oid = {column}) END"""
        case "pg_node_tree":
            return f"{column} IS NULL"
    return column


def _build_catalog_query(catalog: str, columns: list[list[str]], primary_key: str | None) -> str:
    """Return a query for a hash of the values, the OIDs, all OID columns and the expressions.

    A row that `initdb` has written is the same in all databases, so only its key is hashed.
    """
    types = {name: type_name for name, type_name in columns if name not in _DATA_COLUMNS}
    references = [n for n, t in types.items() if t in _OID_TYPES and n not in _REPLACED_COLUMNS]
    values = [
        _REPLACED_COLUMNS.get(name) or _format_value(name, type_name)
        for name, type_name in types.items()
        if name not in references
    ]
    trees = [name for name, type_name in types.items() if type_name == "pg_node_tree"]
    key = _KEY_COLUMNS.get(catalog, columns[0][0])
    is_initial = f"{key} < {FIRST_USER_OID} AND xmin::text::int8 <= (TABLE last_initial_xid)"
    order = f"ORDER BY {_ORDERS.get(catalog, primary_key)}"
    if catalog == "pg_depend":  # `_sort_dependencies` orders its rows.
        references, values, order = [_DEPENDENCY_FIELDS], [], ""
    value_rows = f"string_agg(record_send(ROW({', '.join(values)})), '')" if values else "NULL"
    tree_rows = f"textsend(string_agg(concat({', '.join(trees)}), ''))" if trees else "NULL::bytea"
    return f"""
    SELECT '{catalog}', sha256(coalesce({value_rows}, ''::bytea)) || (
            SELECT sha256(coalesce(array_send(array_agg({key} ORDER BY {key})), '')) FROM {catalog}
            WHERE {is_initial}),
        {"string_agg(oidsend(oid), '')" if "oid" in types else "NULL::bytea"},
        string_agg(record_send(ROW({", ".join(references)})), ''), {tree_rows}
    FROM (SELECT * FROM {catalog} WHERE NOT ({is_initial}) AND {_CONDITIONS.get(catalog, "true")}
          {order} OFFSET 0) o"""


def _parse_words(data: bytes | None) -> Words:
    return np.frombuffer(data or b"", ">u4").astype(np.int64)


class _Labeler:
    """Replaces the OID of each object with a label. Any other number stays the same."""

    def __init__(self, oids: Words) -> None:
        unique_oids, indexes = np.unique(oids, return_index=True)
        self._oids = np.append(unique_oids, _FIRST_LABEL)
        self._labels = np.append(indexes, 0) + _FIRST_LABEL
        self.labels: Mapping[int, int] = dict(
            zip(unique_oids.tolist(), self._labels.tolist(), strict=False)
        )
        self.is_complete = True
        """Whether each number that can be the OID of an object has been replaced."""

    def replace_words(self, words: Words) -> Words:
        indexes = np.searchsorted(self._oids, words)
        return np.where(self._oids[indexes] == words, self._labels[indexes], words)

    def check_words(self, words: Words) -> None:
        if np.any((words >= FIRST_USER_OID) & (words < _NULL_LENGTH)):
            self.is_complete = False

    def _format_label(self, oid: int) -> bytes:
        if oid >= FIRST_USER_OID and oid not in self.labels:
            self.is_complete = False
        return b"#%d" % self.labels.get(oid, oid)

    def replace_in_trees(
        self, trees: bytes, oid_types: Container[int], plain_types: Container[int]
    ) -> bytes:
        def replace_constant(match: re.Match[bytes]) -> bytes:
            if int(match[1]) not in oid_types:
                self.is_complete &= int(match[1]) in plain_types
                return match[0]
            value = bytes(int(number) % 256 for number in match[2].split())
            label = self._format_label(int.from_bytes(value, sys.byteorder))
            return match[0][: match.start(2) - match.start()] + label

        def replace_number(match: re.Match[bytes]) -> bytes:
            field_start = match.string.rfind(b" :", 0, match.start()) + 1
            field = match.string[field_start : match.start()]
            if _OID_FIELD.match(field):
                return self._format_label(int(match[1]))
            self.is_complete &= bool(_MODIFIER_FIELD.match(field))
            return match[0]

        trees = _CONSTANT.sub(replace_constant, _POSITION.sub(b"", trees))
        return _LARGE_NUMBER.sub(replace_number, trees)


def _sort_dependencies(words: Words) -> Words:
    """Omit those of objects without a label: TOAST tables and temporary objects."""
    rows = words.reshape(-1, _DEPENDENCY_WORD_COUNT)[:, 3::3]
    rows = rows[(rows[:, 1] < FIRST_USER_OID) | (rows[:, 1] >= _FIRST_LABEL)]
    sorted_rows: Words = rows[np.lexsort(rows.T)]
    return sorted_rows


class FingerprintReader:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._query = ""

    async def read_fingerprint(self, session: SqlSession, roles: Sequence[SchemaRole]) -> bytes:
        """`session` has a snapshot, or nothing else alters its database. This locks no table."""
        if not self._query:
            catalogs = await self._server.fetch_rows(_CATALOGS_QUERY)
            queries = (_build_catalog_query(*catalog) for catalog in catalogs)
            self._query = _WITH_CLAUSE + " UNION ALL ".join(queries)
        role_oids = [role.oid for role in roles]
        ((context, oid_types, plain_types),) = await session.fetch_rows(_CONTEXT_QUERY, role_oids)
        rows = await session.fetch_rows(self._query.replace(_ROLES, f"ARRAY{role_oids}::oid[]"))
        oids = _parse_words(b"".join(row[2] or b"" for row in rows))
        labeler = _Labeler(oids)
        digest = hashlib.sha256(f"{session.info.encoding} {context}".encode())
        for catalog, value_hash, _, references, trees in rows:
            words = labeler.replace_words(_parse_words(references))
            words = _sort_dependencies(words) if catalog == "pg_depend" else words
            labeler.check_words(words)
            if trees:
                trees = labeler.replace_in_trees(trees, set(oid_types), set(plain_types))
            for part in (value_hash, words.tobytes(), trees or b""):
                digest.update(b"%d " % len(part) + part)
        if not labeler.is_complete:
            digest.update(repr(roles).encode() + oids.tobytes())
        return digest.digest()
