"""Keeps functions working under the restricted `search_path` of REFRESH, ANALYZE and REINDEX."""

import re
from collections.abc import Container

from tenantshift.postgres.schema.code_graph import CodeGraph, FunctionBody, Root, read_roots
from tenantshift.postgres.schema.corrections import PINNED_PATH_MARKER
from tenantshift.postgres.schema.differences import Difference, is_accepted
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.session import SqlSession

FIRST_RESTRICTED_VERSION = 17

_PATH_ITEM = re.compile(r'"((?:[^"]|"")*)"|([^\s,]+)')
_PINNED_FUNCTIONS_QUERY = f"""
SELECT oid FROM pg_proc, unnest(proconfig) item
WHERE item ~ '^search_path=.*, {PINNED_PATH_MARKER}$'
"""
# Parsed code can still convert between names and OIDs when it runs. Text search names in
# `pg_catalog` resolve under any path.
_NAME_LOOKUPS_QUERY = """
SELECT catalog, oid FROM (
    SELECT 'pg_rewrite', oid, ev_action::text FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT 'pg_proc', oid, prosqlbody::text FROM pg_proc WHERE oid >= 16384
) trees(catalog, oid, tree), (
    SELECT concat(':funcid (', string_agg(oid::text, '|'), ') |SQLVALUEFUNCTION :op 14 ')
    FROM pg_proc WHERE oid < 16384 AND proname ~ '^(current_schemas?|to_reg.*|regclass)$'
) calls(call_pattern), (
    SELECT concat(':resulttype (', string_agg(oid::text, '|'), ') ') FROM pg_type
    WHERE typname IN ('regclass', 'regtype', 'regproc', 'regprocedure') OR typname = 'regconfig'
        AND EXISTS (SELECT FROM pg_ts_config WHERE oid >= 16384)) casts(cast_pattern)
WHERE tree ~ call_pattern OR strpos(tree, 'COERCEVIAIO') > 0 AND tree ~ cast_pattern
"""
_QUOTED_SIGNATURE_QUERY = "SELECT id, id::regprocedure::text FROM unnest(%s::oid[]) id"


def _parse_path(search_path: str) -> list[str]:
    items = _PATH_ITEM.findall(search_path)
    return [quoted.replace('""', '"') or word.lower() for quoted, word in items]


def _list_required_schemas(body: FunctionBody) -> set[str]:
    """Ignore the operators in an extension's functions, because a SET clause prevents inlining."""
    return {
        item.schema
        for item in body.unqualified_objects
        if not (body.is_extension_member and item.node[0] == "pg_operator")
    }


def _inherits_path(body: FunctionBody) -> bool:
    return not body.search_path


async def _find_name_lookups(
    session: SqlSession, graph: CodeGraph, roots: list[Root]
) -> list[Difference]:
    lookups = set(await session.fetch_rows(_NAME_LOOKUPS_QUERY))
    return [
        Difference(
            f"path:{root.name}",
            f"{root.kind} {root.name} converts between names and OIDs with the caller's "
            "search_path, which the target replaces during REFRESH, ANALYZE and REINDEX",
            "do that in a function with SET search_path",
            "each of those names is qualified",
        )
        for root in roots
        if lookups and lookups & graph.list_reachable_nodes([root.node], _inherits_path)
    ]


async def _build_alterations(session: SqlSession, paths: dict[int, str]) -> list[str]:
    """`paths` is by the OID of a function. The target's version can have more keywords."""
    await session.execute("SET LOCAL quote_all_identifiers = on")
    rows = await session.fetch_rows(_QUOTED_SIGNATURE_QUERY, list(paths))
    await session.execute("RESET quote_all_identifiers")
    return [f"ALTER ROUTINE {signature} SET search_path = {paths[oid]}" for oid, signature in rows]


async def plan_path_changes(
    session: SqlSession, target_version: int, search_path: str, accepted_names: Container[str]
) -> tuple[list[str], list[Difference]]:
    """Return the statements that pin or unpin functions' paths on the target, and what they cannot.

    A pinned path changes no result if each name in the body has only one object in the database.
    `search_path` is that of the database's sessions, and `session` must be in a transaction.
    """
    if target_version < FIRST_RESTRICTED_VERSION <= session.major_version:
        rows = await session.fetch_rows(_PINNED_FUNCTIONS_QUERY)
        return await _build_alterations(session, {oid: "DEFAULT" for (oid,) in rows}), []
    is_crossing = session.major_version < FIRST_RESTRICTED_VERSION <= target_version
    roots = await read_roots(session, includes_views=True) if is_crossing else []
    if not roots:
        return [], []
    graph = await CodeGraph.read(session)
    schemas = {item.schema for items in graph.objects_by_name.values() for item in items}
    own_path = [s for s in _parse_path(search_path) if s in schemas or s.startswith("pg_")]
    bodies = graph.list_bodies((root.node for root in roots), _inherits_path)
    paths, differences = {}, await _find_name_lookups(session, graph, roots)
    for (_, oid), body in bodies.items():
        required_schemas = _list_required_schemas(body)
        ambiguous_name = graph.find_ambiguous_name(body)
        if not required_schemas and not body.is_dynamic and not ambiguous_name:
            continue
        path = [*own_path, *sorted(required_schemas.difference(own_path))] or ["pg_catalog"]
        paths[oid] = ", ".join([*map(quote_identifier, path), PINNED_PATH_MARKER])
        name = f"path:{body.signature}"
        if ambiguous_name and not is_accepted(name, accepted_names):
            problem = (
                f"function {body.signature} finds {ambiguous_name} through its caller's "
                "search_path, which the target replaces during REFRESH, ANALYZE and REINDEX"
            )
            condition = f"the path {', '.join(path)} suits every caller"
            differences.append(Difference(name, problem, "give it SET search_path", condition))
    return await _build_alterations(session, paths), differences
