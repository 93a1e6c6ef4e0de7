"""Finds the indexes whose functions read something that differs while the target builds them."""

from collections.abc import Iterator

from tenantshift.postgres.schema.code_graph import CodeGraph, Node, Root, read_roots
from tenantshift.postgres.sql.session import SqlSession

UNREPRODUCIBLE_SETTINGS = (
    *("application_name", "client_encoding", "exit_on_error", "max_parallel_workers"),
    *("default_table_access_method", "default_tablespace", "temp_tablespaces", "temp_buffers"),
    *("transaction_isolation", "transaction_read_only", "transaction_deferrable"),
    *("transaction_timeout", "session_replication_role"),
)
"""An agent's session depends on these, cannot change them, or can reject the owner's value."""

DIRECTLY_CALLED_FUNCTIONS = """
SELECT refobjid FROM pg_depend d WHERE refclassid = 'pg_proc'::regclass
    AND classid <> ALL('{pg_proc, pg_rewrite, pg_trigger, pg_policy, pg_attrdef}'::regclass[])
    AND NOT EXISTS (
        SELECT FROM pg_constraint c WHERE (c.tableoid, c.oid, contypid) = (classid, objid, 0))
-- The caller of a function evaluates its default arguments.
UNION ALL SELECT captures[1]::oid
FROM pg_proc p, regexp_matches(p.proargdefaults::text, 'funcid ([0-9]+)', 'g') captures
WHERE p.oid >= 16384
"""
"""The functions that a build can call by itself. It lends them the owner's settings."""

# A build applies only the settings that any role can change.
_RESTRICTED_SETTINGS_QUERY = """
SELECT lower(name) FROM pg_db_role_setting, unnest(setconfig) item
JOIN pg_settings ON lower(name) = lower(split_part(item, '=', 1)) WHERE context <> 'user'
    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
"""


def _list_settings(graph: CodeGraph, index: Root) -> set[str | None]:
    """None stands for a computed name. A computed statement can read any setting."""
    is_dynamic = any(body.is_dynamic for body in graph.list_bodies([index.node]).values())
    return graph.list_settings(index.node) | ({None} if is_dynamic else set())


async def has_setting_reader(session: SqlSession) -> bool:
    """Return whether a function of some index reads a setting."""
    indexes = await read_roots(session)
    graph = await CodeGraph.read(session) if indexes else CodeGraph([])
    return any(_list_settings(graph, index) for index in indexes)


def _find_inherited_paths(graph: CodeGraph, index: Root, lent: set[Node]) -> Iterator[str]:
    """Yield the functions that must inherit a caller's path, and to which a build lends another."""
    callers = [node for node, body in graph.list_bodies([index.node]).items() if body.search_path]
    for node, body in graph.list_bodies(callers).items():
        if node in lent and not body.search_path and graph.find_ambiguous_name(body):
            yield body.signature


async def find_unreproducible_indexes(session: SqlSession) -> dict[str, tuple[str, str]]:
    """Return each such index's problem, and the condition under which that is harmless."""
    indexes = await read_roots(session)
    if not indexes:
        return {}
    graph, differences = await CodeGraph.read(session), {}
    restricted = {name for (name,) in await session.fetch_rows(_RESTRICTED_SETTINGS_QUERY)}
    lent = {("pg_proc", oid) for (oid,) in await session.fetch_rows(DIRECTLY_CALLED_FUNCTIONS)}
    for index in indexes:
        names = _list_settings(graph, index) & {None, *UNREPRODUCIBLE_SETTINGS, *restricted}
        if names:
            name = min(filter(None, names), default=None)
            action = (
                f"reads the setting {name}"
                if name
                else "computes a statement or the name of a setting"
            )
            differences[index.name] = (
                f"index {index.name} calls a function that {action}, "
                "whose result can differ while the target builds it",
                "the function's result does not depend on that",
            )
        elif function := next(_find_inherited_paths(graph, index, lent), None):
            differences[index.name] = (
                f"index {index.name} calls {function} with another function's search_path, "
                "which a build replaces, because it can also call that function directly",
                "the function's result does not depend on the path",
            )
    return differences
