"""Queries for the functions and expressions that a database stores."""

from collections.abc import Sequence
from typing import NamedTuple


class _CodeCatalog(NamedTuple):
    name: str
    trees: str  # columns with parsed expressions
    text: str
    owner: str  # the catalog and OID under which an extension lists the object
    source: str = "''"  # code that is not parsed until it runs
    condition: str = "true"


IGNORED_OBJECTS_QUERY = """
SELECT classid, objid FROM pg_depend
WHERE deptype = 'e' OR refclassid = 'pg_namespace'::regclass
    AND refobjid IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))
UNION ALL SELECT tableoid, oid FROM pg_class WHERE relpersistence = 't'
"""
"""The members of extensions, and temporary objects."""
_RELATION = "'pg_class'::regclass"
_CATALOGS = (
    _CodeCatalog(
        "pg_proc",
        "prosqlbody, proargdefaults",
        "prosrc, proconfig, pg_get_function_sqlbody(oid), pg_get_function_arguments(oid)",
        "tableoid, oid",
        "concat_ws(' ', prosrc, proconfig)",
    ),
    _CodeCatalog(
        "pg_policy",
        "polqual, polwithcheck",
        "pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)",
        f"{_RELATION}, polrelid",
    ),
    _CodeCatalog(
        "pg_rewrite", "ev_qual, ev_action", "pg_get_ruledef(oid)", f"{_RELATION}, ev_class"
    ),
    _CodeCatalog(
        "pg_trigger",
        "tgqual",
        "pg_get_triggerdef(oid)",
        f"{_RELATION}, tgrelid",
        condition="NOT tgisinternal",
    ),
    _CodeCatalog("pg_constraint", "conbin", "pg_get_constraintdef(oid)", f"{_RELATION}, conrelid"),
    _CodeCatalog("pg_attrdef", "adbin", "pg_get_expr(adbin, adrelid)", f"{_RELATION}, adrelid"),
    _CodeCatalog("pg_type", "typdefaultbin", "typdefault", "tableoid, oid"),
)


def _build_union(columns: str, condition: str) -> str:
    """Both arguments can name the fields of `_CodeCatalog`. An extension's function counts only
    if a trigger calls it.
    """
    query = f"""
        SELECT {columns} FROM {{0.name}} WHERE oid >= 16384 AND {{0.condition}} AND ({condition})
            AND (({{0.owner}}) NOT IN ({IGNORED_OBJECTS_QUERY})
                OR (tableoid, oid) IN (SELECT 'pg_proc'::regclass, tgfoid FROM pg_trigger))"""
    return " UNION ALL ".join(query.format(catalog) for catalog in _CATALOGS)


def build_callers_query(functions: Sequence[str], tree_pattern: str, source_pattern: str) -> str:
    """Return a query for the `catalog` and `oid` of each object that calls one of the built-in
    `functions`, or whose parsed or unparsed code matches the respective pattern.
    """
    function_pattern = "|".join(functions)
    callers = _build_union(
        "tableoid AS catalog, oid",
        # Each match has a setup cost, so one match first covers the whole catalog.
        "(SELECT string_agg(concat({0.trees}), '') ~ (TABLE pattern) FROM {0.name} "
        "WHERE oid >= 16384 AND {0.condition}) "
        "AND concat({0.trees}) ~ (TABLE pattern) OR {0.source} <> '' "
        rf"""AND {{0.source}} ~* '\m({function_pattern})"?\s*\(|{source_pattern}'""",
    )
    return f"""(WITH pattern AS MATERIALIZED (
        SELECT concat(':funcid (', string_agg(oid::text, '|'), ') |{tree_pattern}') FROM pg_proc
        WHERE oid < 16384 AND proname = ANY('{{{",".join(functions)}}}')) {callers})"""


# A database's text need not be convertible to the session's encoding.
CODE_TEXTS_QUERY = _build_union(
    "tableoid, oid, convert_to(concat_ws(' ', {0.text}), getdatabaseencoding())",
    "concat({0.trees}, {0.source}) <> '' OR tableoid = 'pg_trigger'::regclass",
)
