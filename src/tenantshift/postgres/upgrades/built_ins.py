"""Compares the built-in names of two servers, as far as a database uses or redefines them."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from weakref import WeakKeyDictionary

import msgspec
from msgspec import Struct

from tenantshift.postgres.schema.differences import Difference
from tenantshift.postgres.schema.sql_names import SqlName, find_names, remove_literals
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.upgrades.code_texts import CodeText

_ROUTINES = """
SELECT name, coalesce(json_agg(json_build_array(subject, ARRAY(
    SELECT json_build_array(typname, typcategory) FROM unnest(types) WITH ORDINALITY a(id, position)
    JOIN pg_type t ON t.oid = id ORDER BY position), optional_count, is_variadic)), '[]') AS items
FROM (
    SELECT proname, pronamespace, concat('function ', oid::regprocedure), proargtypes::oid[],
        pronargdefaults, provariadic <> 0 FROM pg_proc
    -- A cast finds its function without the name, like `json(geometry)` of PostGIS.
    WHERE oid NOT IN (SELECT castfunc FROM pg_cast WHERE castfunc >= 16384)
    UNION ALL SELECT oprname, oprnamespace, concat('operator ', oid::regoperator),
        array_remove(ARRAY[oprleft, oprright], 0), 0, false FROM pg_operator
) routines(name, namespace, subject, types, optional_count, is_variadic)
"""
_SYSTEM_SCHEMAS = "(SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_|information_schema$)')"
_BUILT_INS_QUERY = f"""
WITH names AS (SELECT unnest(%s::text[]))
SELECT json_build_object(
    'routines', (SELECT coalesce(json_object_agg(name, items), '{{}}') FROM ({_ROUTINES}
        WHERE namespace = 'pg_catalog'::regnamespace AND name IN (TABLE names) GROUP BY 1) groups),
    'types', ARRAY(SELECT typname FROM pg_type
        WHERE typnamespace = 'pg_catalog'::regnamespace AND typname IN (TABLE names)),
    'keywords', (SELECT json_object_agg(word, catcode) FROM pg_get_keywords() WHERE catcode <> 'U'),
    'settings', ARRAY(SELECT lower(name) FROM pg_settings WHERE lower(name) IN (TABLE names)),
    'columns', (
        SELECT coalesce(json_object_agg(relname, ARRAY(
            SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)), '{{}}')
        FROM pg_class c WHERE oid < 16384 AND relkind IN ('r', 'v') AND relname IN (TABLE names))
)::text
"""
_OWN_ROUTINES_QUERY = f"""
SELECT name, items::text FROM (
    {_ROUTINES} WHERE namespace NOT IN {_SYSTEM_SCHEMAS} GROUP BY 1) groups
"""
# Only a reserved word is invalid as the name of a column, a parameter or a schema.
_OWN_NAMES_QUERY = f"""
SELECT DISTINCT ON (1, 2) name::text, kind, subject FROM (
    SELECT typname, CASE WHEN relkind <> 'c' THEN 'relation' ELSE 'type' END,
        t.oid::regtype::text, typnamespace
    FROM pg_type t LEFT JOIN pg_class c ON c.oid = typrelid WHERE typarray <> 0
    UNION ALL SELECT attname, 'column', format('%s.%I', attrelid::regclass, attname), relnamespace
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE c.oid >= 16384 AND attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
    UNION ALL SELECT name, 'parameter', format('%I of %s', name, oid::regprocedure), pronamespace
    FROM pg_proc, unnest(proargnames) name WHERE oid >= 16384
    UNION ALL SELECT nspname, 'schema', nspname, oid FROM pg_namespace
) objects(name, kind, subject, namespace) WHERE namespace NOT IN {_SYSTEM_SCHEMAS} ORDER BY 1, 2, 3
"""
# PostgreSQL's categories of keywords: C is invalid as a function or type name, T as any other.
_KINDS_BY_KEYWORD_CATEGORY = {
    "C": {"function", "type"},
    "T": {"relation", "column", "schema"},
    "R": {"function", "type", "relation", "column", "schema", "parameter"},
}
_USER_DEFINED_CATEGORY, _PSEUDO_CATEGORY = "U", "P"
_CATEGORIES_BY_PSEUDO_TYPE = {"anyarray": "A", "anycompatiblearray": "A", "record": "C"}
_COPIED_COLUMNS = (
    r"\b(?:insert\s+into\b[^;]*?|return\s+query\s+)select\b[^;]*?(?<!\()\*[^;]*?\b{}\b"
)


class Routine(Struct, frozen=True, array_like=True):
    """A function, procedure, aggregate or operator."""

    subject: str
    arguments: tuple[tuple[str, str], ...]  # the name and category of each type
    optional_count: int
    is_variadic: bool

    def list_arguments(self, count: int) -> Sequence[tuple[str, str]] | None:
        """Return the types for a call with `count` arguments, or None if it has no such form."""
        if count > len(self.arguments) and self.is_variadic:
            return [*self.arguments[:-1], *[("any", _PSEUDO_CATEGORY)] * count][:count]
        is_valid = 0 <= len(self.arguments) - count <= self.optional_count
        return self.arguments[:count] if is_valid else None


class BuiltIns(Struct, frozen=True):
    routines: dict[str, list[Routine]]
    types: set[str]  # including the row types of catalogs and views
    keywords: dict[str, str]  # the category of each one that is not unreserved
    settings: set[str]
    columns: dict[str, set[str]]  # by system relation


class NameUses(Struct, frozen=True):
    """The names of one database, and what they mean on its source."""

    routines: dict[str, list[Routine]]  # its own
    objects: list[tuple[str, str, str]]  # the name, kind and description of its other ones
    mentions: dict[str, str]  # an object whose code contains the name
    identifiers: dict[str, str]  # the same, without the literals that are no statements
    calls: dict[str, str]  # the same for the name of a function
    column_uses: list[tuple[str, str, str]]  # an object, a system relation, and a column or "*"
    configured_settings: set[str]  # of the database, its roles and its functions
    source: BuiltIns

    def list_names(self) -> set[str]:
        own_names = {*self.routines, *(name for name, *_ in self.objects)}
        return own_names | self.mentions.keys() | self.configured_settings


_latest_built_ins = WeakKeyDictionary[PostgresServer, tuple[set[str], BuiltIns]]()


async def _read_built_ins(server: PostgresServer, names: set[str]) -> BuiltIns:
    """Consecutive databases usually have the same names."""
    known_names, built_ins = _latest_built_ins.get(server, (None, None))
    if built_ins is None or known_names != names:
        (document,) = await server.fetch_column(_BUILT_INS_QUERY, list(names))
        built_ins = msgspec.json.decode(document, type=BuiltIns)
        _latest_built_ins[server] = names, built_ins
    return built_ins


async def read_name_uses(
    server: PostgresServer, session: SqlSession, texts: list[CodeText], settings: Collection[str]
) -> NameUses:
    """`settings` has the `name=value` items that the database's sessions can start with."""
    routines = {
        name: msgspec.json.decode(document, type=list[Routine])
        for name, document in await session.fetch_rows(_OWN_ROUTINES_QUERY)
    }
    uses = NameUses(
        routines,
        await session.fetch_rows(_OWN_NAMES_QUERY),
        {name.text: code.subject for code in texts for name in code.names},
        {name.text: code.subject for code in texts for name in _list_identifiers(code)},
        {name.text: code.subject for code in texts for name in code.names if name.is_call},
        [],
        {item.partition("=")[0].lower() for item in settings},
        BuiltIns({}, set(), {}, set(), {}),
    )
    source = await _read_built_ins(server, uses.list_names())
    column_uses = [use for code in texts for use in _find_column_uses(code, source)]
    return msgspec.structs.replace(uses, source=source, column_uses=column_uses)


def _list_identifiers(code: CodeText) -> set[SqlName]:
    is_dynamic = any(name.text == "execute" for name in code.names)
    return code.names if is_dynamic else find_names(remove_literals(code.text))


def _find_column_uses(code: CodeText, source: BuiltIns) -> Iterator[tuple[str, str, str]]:
    words = {name.text for name in code.names}
    for relation in sorted(words & source.columns.keys()):
        for column in sorted(words & source.columns[relation]):
            yield code.subject, relation, column
        if re.search(_COPIED_COLUMNS.format(relation), code.text, re.IGNORECASE):
            yield code.subject, relation, "*"


async def find_name_differences(target: PostgresServer, uses: NameUses) -> list[Difference]:
    built_ins = await _read_built_ins(target, uses.list_names())
    return [*_find_hidden_objects(uses, built_ins), *_find_removed_names(uses, built_ins)]


def _may_resolve_alike(first: tuple[str, str], second: tuple[str, str]) -> bool:
    """Return whether one argument can suit both types."""
    categories = {_CATEGORIES_BY_PSEUDO_TYPE.get(*item) for item in (first, second)}
    is_same_category = len(categories) == 1 and _USER_DEFINED_CATEGORY not in categories
    return first == second or is_same_category or _PSEUDO_CATEGORY in categories


def _competes_with(own: Routine, built_in: Routine) -> bool:
    for count in range(max(len(own.arguments), len(built_in.arguments)) + 1):
        first, second = own.list_arguments(count), built_in.list_arguments(count)
        if first is not None and second is not None and all(map(_may_resolve_alike, first, second)):
            return True
    return False


def _find_hidden_objects(uses: NameUses, target: BuiltIns) -> Iterator[Difference]:
    """Any client can put any schema into its path, and `pg_catalog` precedes them all."""
    source, conflicts = uses.source, defaultdict[str, list[str]](list)
    objects = [(n, "function", r.subject) for n, items in uses.routines.items() for r in items]
    objects += [(name, kind, f"{kind} {description}") for name, kind, description in uses.objects]
    for name, kind, subject in objects:
        old_kinds, new_kinds = (
            _KINDS_BY_KEYWORD_CATEGORY.get(server.keywords.get(name, ""), set())
            | ({"type", "relation"} if name in server.types else set())
            for server in (source, target)
        )
        if kind in new_kinds - old_kinds:
            conflicts[name].append(subject)
    for name, routines in uses.routines.items():
        old_routines = source.routines.get(name, [])
        known_arguments = {routine.arguments for routine in old_routines}
        for built_in in target.routines.get(name, []):
            if built_in.arguments not in known_arguments:
                conflicts[name] += [r.subject for r in routines if _competes_with(r, built_in)]
    for name, subject in uses.identifiers.items():
        if target.keywords.get(name) == "R" != source.keywords.get(name):
            conflicts[name].append(f"a name in {subject}")
    for name, subjects in sorted(conflicts.items()):
        if subjects:
            yield Difference(
                f"built-in:{name}",
                f"{name} has a new built-in meaning on the target, which can replace {subjects[0]}",
                "rename it",
                "every statement qualifies the name, or the built-in is equivalent",
            )


def _find_removed_names(uses: NameUses, target: BuiltIns) -> Iterator[Difference]:
    source = uses.source
    own_names = {*uses.routines, *(name for name, *_ in uses.objects)}
    removed_settings = source.settings - target.settings
    for name in sorted(removed_settings & uses.configured_settings):
        problem = f"the database or one of its roles sets {name}, which the target does not have"
        yield Difference(None, problem, f"run ALTER DATABASE or ALTER ROLE ... RESET {name}")
    removed = [
        *((n, "setting", uses.mentions) for n in removed_settings),
        *((n, "function", uses.calls) for n in source.routines.keys() - target.routines.keys()),
        *((n, "type", uses.mentions) for n in source.types - target.types),
    ]
    problems = {
        name: f"{users[name]} uses the built-in {kind} {name}, which the target does not have"
        for name, kind, users in removed
        if name in users and name not in own_names
    }
    for subject, relation, column in uses.column_uses:
        columns = target.columns.get(relation, set())
        if columns != source.columns[relation] and column not in columns:
            change = "whose columns differ" if column == "*" else "which does not exist"
            problems[f"{relation}.{column}"] = (
                f"{subject} uses {relation}.{column}, {change} on the target"
            )
    for name, problem in sorted(problems.items()):
        yield Difference(f"built-in:{name}", problem, "change that code", "it never runs there")
