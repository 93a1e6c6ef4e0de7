"""Proves that a function only transforms its arguments' text, as a wrapper of `unaccent` does.

Its result then depends on no setting, table or session, whichever of them computes an index entry.
"""

import re
from collections import defaultdict

from tenantshift.postgres.schema.sql_names import find_names, remove_comments, remove_literals
from tenantshift.postgres.sql.session import SqlSession

STABLE_TEXT_TYPES = (
    *("bool", "int2", "int4", "int8", "numeric", "text", "varchar", "bpchar", "name", "uuid"),
    *("json", "jsonb", "inet", "tsvector", "regconfig", "regdictionary", "_text", "_varchar"),
)
"""The text of these depends on no setting, unlike that of `bytea`, `float8` or `timestamptz`."""

_HARMLESS_WORDS = {
    *STABLE_TEXT_TYPES,
    *("select", "as", "begin", "atomic", "return", "end", "case", "when", "then", "else", "is"),
    *("not", "null", "and", "or", "true", "false", "both", "char", "character", "varying"),
    *("citext", "integer", "array", "||", "->", "->>", "#>>", "=", "<>"),
}
_DICTIONARY_FUNCTIONS = {"unaccent", "to_tsvector"}
_HARMLESS_FUNCTIONS = {
    *("lower", "upper", "initcap", "trim", "btrim", "ltrim", "rtrim", "replace", "translate"),
    *("regexp_replace", "coalesce", "nullif", "concat", "concat_ws", "left", "right", "substr"),
    *("split_part", "length", "reverse", "normalize", "md5", "setweight", "strip"),
    *("array_to_string", "string_to_array", "array_to_tsvector"),
}
_STATE_KEYWORDS = {"from", "table", "user"}  # A parameter or a schema can have such a name.
# With one argument, to_tsvector reads `default_text_search_config`.
_DEFAULT_CONFIGURATION = re.compile(
    r"\bto_tsvector\"?\s*\((?!\s*(?:'[\w.]+'|[$\w]+)\s*(?:::\s*\w+\s*)?,)", re.IGNORECASE
)
# Printing a body that names a relation would lock that.
_FUNCTIONS_QUERY = f"""
SELECT p.oid, pronamespace, proname, coalesce(proargnames, '{{}}'), convert_to(CASE
        WHEN array_append(proargtypes::oid[], prorettype) <@ ARRAY(
            SELECT oid FROM pg_type WHERE typcategory = 'S' AND typtype = 'b'
                OR oid < 16384 AND typname = ANY('{{{",".join(STABLE_TEXT_TYPES)}}}'))
            AND proargdefaults IS NULL
        THEN CASE WHEN (lanname, prosrc) = ('c', 'unaccent_dict') THEN ''
            WHEN prosqlbody::text !~ ':relid [1-9]' THEN pg_get_function_sqlbody(p.oid)
            WHEN lanname IN ('sql', 'plpgsql') THEN nullif(prosrc, '') END
        END, getdatabaseencoding())
FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
"""
_AMBIGUOUS_DICTIONARY_QUERY = """
SELECT true FROM pg_ts_config WHERE oid >= 16384 GROUP BY cfgname HAVING count(*) > 1
UNION SELECT true FROM pg_ts_dict WHERE oid >= 16384 GROUP BY dictname HAVING count(*) > 1
"""
_SCHEMAS_QUERY = "SELECT nspname FROM pg_namespace"


def list_text_calls(code: str, known_names: set[str]) -> set[str] | None:
    """Return the functions that `code` calls, or None if it can do more than pass text to them.

    `known_names` has those of its parameters and of all schemas.
    """
    names = find_names(remove_literals(code))
    words = {name.text for name in names if not name.is_call} - (known_names - _STATE_KEYWORDS)
    if _DEFAULT_CONFIGURATION.search(remove_comments(code)) or not words <= _HARMLESS_WORDS:
        return None
    return {name.text for name in names if name.is_call} - _HARMLESS_WORDS


async def read_text_functions(session: SqlSession) -> set[int]:
    """Return the OIDs of the database's own functions for which the proof succeeds."""
    schemas = {name for (name,) in await session.fetch_rows(_SCHEMAS_QUERY)}
    calls_by_name = defaultdict[str, dict[int, set[str] | None]](dict)
    schemas_by_name = defaultdict[str, set[int]](set)
    for oid, schema, name, parameters, body in await session.fetch_rows(_FUNCTIONS_QUERY):
        code = None if body is None else body.decode(session.info.encoding, "replace")
        schemas_by_name[name].add(schema)
        known_names = {name, *schemas, *parameters}
        calls_by_name[name][oid] = None if code is None else list_text_calls(code, known_names)
    # What a name resolves to must not depend on `search_path`, and each overload needs the proof.
    is_ambiguous = await session.fetch_value(_AMBIGUOUS_DICTIONARY_QUERY)
    built_in_names = _HARMLESS_FUNCTIONS | (set() if is_ambiguous else _DICTIONARY_FUNCTIONS)
    proven_names, proven_oids = built_in_names - calls_by_name.keys(), set[int]()
    while new_oids := {
        oid
        for functions in calls_by_name.values()
        for oid, calls in functions.items()
        if oid not in proven_oids and calls is not None and calls <= proven_names
    }:
        proven_oids |= new_oids
        proven_names |= {
            n
            for n, functions in calls_by_name.items()
            if functions.keys() <= proven_oids and len(schemas_by_name[n]) == 1
        }
    return proven_oids
