"""Finds the code that an index, a statistics object or a materialized view can run.

`pg_depend` has the references of parsed code. A function body in a string has none, so each name
in it counts as a reference to every object that the name could resolve to.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from tenantshift.postgres.schema.rare_objects import fetch_rare_rows
from tenantshift.postgres.schema.sql_names import SqlName, find_names, remove_comments
from tenantshift.postgres.schema.tables import COMPILED_LANGUAGES
from tenantshift.postgres.sql.session import SqlSession

Node = tuple[str, int]
"""The name of a system catalog, and the OID of a row in it."""

_CODE_CATALOGS = "'{pg_proc, pg_operator, pg_type, pg_class}'::regclass[]"
_IS_PERMANENT = "NOT starts_with(nspname, 'pg_temp_') AND nspname <> 'pg_toast'"
# An expression runs tenant code only through an interpreted function or a domain's constraint.
_ROOTS_QUERY = f"""
SELECT DISTINCT classid::regclass::text, objid, kind, name
FROM pg_depend LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid), LATERAL (
    SELECT 'index', c.oid::regclass::text FROM pg_class c
    WHERE (c.tableoid, c.oid) = (classid, objid) AND relkind = 'i' AND relpersistence <> 't'
    UNION ALL SELECT 'statistics object', format('%%s.%%I', stxnamespace::regnamespace, stxname)
    FROM pg_statistic_ext s WHERE (s.tableoid, s.oid) = (classid, objid)
    UNION ALL SELECT 'materialized view', ev_class::regclass::text
    FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
    WHERE (r.tableoid, r.oid) = (classid, objid) AND relkind = 'm') root(kind, name)
WHERE classid = ANY(%s::regclass[]) AND objid >= 16384 AND refobjid >= 16384 AND deptype = 'n'
    AND (classid = 'pg_rewrite'::regclass OR CASE refclassid
        WHEN 'pg_type'::regclass THEN EXISTS (SELECT FROM pg_constraint WHERE contypid = refobjid)
        ELSE EXISTS (
            SELECT FROM pg_proc p WHERE p.oid = coalesce(oprcode, refobjid)
                AND refclassid = ANY('{{pg_proc, pg_operator}}'::regclass[])
                AND prolang NOT IN {COMPILED_LANGUAGES}) END)
"""
_EDGES_QUERY = f"""
SELECT classid::regclass::text, objid, refclassid::regclass::text, refobjid FROM pg_depend
WHERE objid >= 16384 AND refobjid >= 16384 AND deptype = 'n'
    AND refclassid = ANY({_CODE_CATALOGS}) AND CASE classid
        WHEN 'pg_class'::regclass THEN objid IN (SELECT indexrelid FROM pg_index)
        WHEN 'pg_constraint'::regclass THEN objid IN (
            SELECT oid FROM pg_constraint WHERE contypid <> 0)
        ELSE classid <> ALL('{{pg_attrdef, pg_trigger}}'::regclass[]) END
UNION SELECT 'pg_class', ev_class, 'pg_rewrite', r.oid FROM pg_rewrite r
    JOIN pg_class c ON c.oid = ev_class WHERE r.oid >= 16384 AND ev_type = '1' AND relkind = 'v'
UNION SELECT 'pg_class', polrelid, 'pg_policy', oid FROM pg_policy
UNION SELECT 'pg_type', contypid, 'pg_constraint', oid FROM pg_constraint WHERE contypid >= 16384
-- A statement need not name the cast that it applies.
UNION SELECT 'pg_cast', 0, 'pg_proc', castfunc FROM pg_cast JOIN pg_proc p ON p.oid = castfunc
    WHERE castfunc >= 16384 AND prolang NOT IN {COMPILED_LANGUAGES}
"""
_OBJECTS_QUERY = f"""
SELECT catalog, objects.oid, nspname, name, arguments FROM (
    SELECT 'pg_proc', oid, pronamespace, proname, proargtypes::text FROM pg_proc
    WHERE prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    UNION ALL SELECT 'pg_operator', oid, oprnamespace, oprname, concat(oprleft, ' ', oprright)
    FROM pg_operator
    UNION ALL SELECT 'pg_class', oid, relnamespace, relname, '' FROM pg_class
    WHERE relkind NOT IN ('i', 'I', 'c')
    UNION ALL SELECT 'pg_type', t.oid, typnamespace, typname, '' FROM pg_type t
    LEFT JOIN pg_class c ON c.oid = typrelid WHERE typarray <> 0 AND coalesce(relkind = 'c', true)
    UNION ALL SELECT 'pg_ts_config', oid, cfgnamespace, cfgname, '' FROM pg_ts_config
    UNION ALL SELECT 'pg_ts_dict', oid, dictnamespace, dictname, '' FROM pg_ts_dict
    UNION ALL SELECT 'pg_collation', oid, collnamespace, collname, '' FROM pg_collation
) objects(catalog, oid, namespace, name, arguments) JOIN pg_namespace n ON n.oid = namespace
WHERE objects.oid >= 16384 AND nspname <> 'pg_catalog' AND {_IS_PERMANENT}
"""
# A database's text need not be convertible to the session's encoding.
_BODIES_QUERY = """
SELECT p.oid, p.oid::regprocedure::text, lanname,
    convert_to(prosrc, getdatabaseencoding()), (
        SELECT substr(item, strpos(item, '=') + 1) FROM unnest(proconfig) item
        WHERE starts_with(item, 'search_path=')),
    EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
"""
# A node tree has a constant's bytes as numbers, and printing it as SQL would lock tables.
_PARSED_SETTINGS_QUERY = r"""
SELECT catalog, oid, captures[1] FROM (
    SELECT 'pg_proc', oid, concat(prosqlbody, proargdefaults) FROM pg_proc
    UNION ALL SELECT 'pg_rewrite', oid, ev_action::text FROM pg_rewrite
    UNION ALL SELECT 'pg_policy', oid, polqual::text FROM pg_policy
    UNION ALL SELECT 'pg_constraint', oid, conbin::text FROM pg_constraint WHERE contypid <> 0
) trees(catalog, oid, tree), (
    SELECT concat(':relid ', 'pg_settings'::regclass::oid, ' |:funcid (?:',
        string_agg(oid::text, '|'), ') (?:[^{]*\{CONST [^[{]*\[ ([-0-9 ]*) \])?')
    FROM pg_proc WHERE oid < 16384 AND proname IN ('current_setting', 'pg_show_all_settings')
) patterns(pattern), regexp_matches(CASE WHEN oid >= 16384 THEN tree END, pattern, 'g') captures
"""
_VARLENA_HEADER_BYTES = 4
_SETTING_READ = re.compile(
    r"""\bcurrent_setting"?\s*\(\s*(?:'([\w.]+)'\s*(?:::\s*text\s*)?[,)])?"""
    r"|\bshow\s+([\w.]+)\s*(?:;|into\b|$)|\bpg_(?:show_all_)?settings\b",
    re.IGNORECASE,
)
_DYNAMIC_STATEMENT = re.compile(
    r"\bexecute\b|\b(?:(?:query|cursor)_to_xml\w*|ts_stat|dblink\w*|crosstab\w*)\s*\(", re.I
)
_SQL_LANGUAGES = ("sql", "plpgsql")
_ALL_CASTS: Node = ("pg_cast", 0)


class Root(NamedTuple):
    node: Node
    kind: str
    name: str


class NamedObject(NamedTuple):
    node: Node
    schema: str
    name: str
    argument_types: str

    @property
    def lookup_key(self) -> tuple[str, str, str]:
        """Of the objects with one key, the first one in `search_path` hides the others."""
        return self.node[0], self.name, self.argument_types


@dataclass(eq=False)
class FunctionBody:
    signature: str
    search_path: str | None  # from its SET clause
    is_extension_member: bool
    is_dynamic: bool
    """Whether it can run statements whose text it computes."""
    names: set[SqlName]
    unqualified_objects: set[NamedObject] = field(default_factory=set)
    """The objects outside `pg_catalog` that it may find through `search_path`."""


async def read_roots(session: SqlSession, includes_views: bool = False) -> list[Root]:
    """Return the indexes that can run interpreted code.

    `includes_views` adds materialized views and statistics objects.
    """
    catalogs = ["pg_class", *(("pg_statistic_ext", "pg_rewrite") if includes_views else ())]
    rows = await fetch_rare_rows(session, _ROOTS_QUERY, catalogs, variant=includes_views)
    return sorted(Root((catalog, oid), kind, name) for catalog, oid, kind, name in rows)


class CodeGraph:
    def __init__(self, objects: Iterable[NamedObject]) -> None:
        self.objects_by_name = defaultdict[str, list[NamedObject]](list)
        for item in objects:
            self.objects_by_name[item.name].append(item)
        self._edges = defaultdict[Node, set[Node]](set)
        self._bodies: dict[Node, FunctionBody] = {}
        self._setting_names = defaultdict[Node, set[str | None]](set)

    @classmethod
    async def read(cls, session: SqlSession) -> "CodeGraph":
        """Take no lock on a tenant's relation."""
        rows = await session.fetch_rows(_OBJECTS_QUERY)
        graph = cls(NamedObject((catalog, oid), *fields) for catalog, oid, *fields in rows)
        for catalog, oid, other_catalog, other_oid in await session.fetch_rows(_EDGES_QUERY):
            graph._edges[catalog, oid].add((other_catalog, other_oid))
        for catalog, oid, constant in await session.fetch_rows(_PARSED_SETTINGS_QUERY):
            data = bytes(int(item) & 255 for item in (constant or "").split())
            name = data[_VARLENA_HEADER_BYTES:].decode("latin-1").lower()
            graph._setting_names[catalog, oid].add(name or None)
        rows = await session.fetch_rows(_BODIES_QUERY)
        for oid, signature, language, source, search_path, is_member in rows:
            code = remove_comments(source.decode(session.info.encoding, "replace"))
            is_dynamic = language not in _SQL_LANGUAGES or bool(_DYNAMIC_STATEMENT.search(code))
            body = FunctionBody(signature, search_path, is_member, is_dynamic, find_names(code))
            graph._add_body(("pg_proc", oid), body, code)
        return graph

    def _add_body(self, node: Node, body: FunctionBody, code: str) -> None:
        self._bodies[node] = body
        for match in _SETTING_READ.finditer(code):
            self._setting_names[node].add((match[1] or match[2] or "").lower() or None)
        if code:
            self._edges[node].add(_ALL_CASTS)
        for name in body.names:
            for item in self.objects_by_name.get(name.text, ()):
                is_visible = name.qualifier in (None, item.schema)
                if is_visible and (name.is_call or item.node[0] != "pg_proc"):
                    self._edges[node].add(item.node)
                    if name.qualifier is None:
                        body.unqualified_objects.add(item)

    def list_reachable_nodes(
        self, starts: Iterable[Node], is_followed: Callable[[FunctionBody], bool]
    ) -> set[Node]:
        reached, remaining = set(), list(starts)
        while remaining:
            node = remaining.pop()
            body = self._bodies.get(node)
            if node not in reached and (body is None or is_followed(body)):
                reached.add(node)
                remaining += self._edges.get(node, ())
        return reached

    def list_bodies(
        self, starts: Iterable[Node], is_followed: Callable[[FunctionBody], bool] = lambda _: True
    ) -> dict[Node, FunctionBody]:
        """Return the interpreted functions that `starts` reach through those that `is_followed`."""
        nodes = self.list_reachable_nodes(starts, is_followed)
        return {node: self._bodies[node] for node in sorted(nodes & self._bodies.keys())}

    def list_settings(self, start: Node) -> set[str | None]:
        """Return the lowercase names of the settings that `start` reads. None is a computed one."""
        nodes = self.list_reachable_nodes([start], lambda _: True)
        return set().union(*(self._setting_names.get(node, ()) for node in nodes))

    def find_ambiguous_name(self, body: FunctionBody) -> str | None:
        """Return a name in `body` whose object depends on the order of `search_path`."""
        objects: Iterable[NamedObject] = body.unqualified_objects
        if body.is_dynamic:
            objects = (item for items in self.objects_by_name.values() for item in items)
        keys = set()
        for item in sorted(objects):
            if item.lookup_key in keys:
                return item.name
            keys.add(item.lookup_key)
        path_readers = {"current_schema", "current_schemas", "search_path"}
        return min(path_readers & {name.text for name in body.names}, default=None)
