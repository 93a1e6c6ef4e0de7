"""The settings under which a database's own sessions evaluate expressions.

An agent's session overrides several of them. A function that is declared IMMUTABLE can still
depend on them, so index entries must be computed with the values that the application has.
"""

import re
from collections.abc import Mapping
from typing import NamedTuple

from tenantshift.postgres.schema.index_dependencies import (
    UNREPRODUCIBLE_SETTINGS,
    has_setting_reader,
)
from tenantshift.postgres.sql.catalog_text import has_invalid_bytes, restore_bytes
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION

OVERRIDDEN_SETTINGS = (
    *("search_path", "standard_conforming_strings", "quote_all_identifiers", "DateStyle"),
    *("extra_float_digits", "IntervalStyle", "TimeZone", "bytea_output", "lc_monetary"),
    *("xmloption", "array_nulls", "transform_null_equals", "row_security"),
)
# The items are in ascending order of precedence.
_SETTINGS_QUERY = f"""
SELECT pg_get_userbyid(owner), ARRAY(
    SELECT item FROM pg_db_role_setting, unnest(setconfig) item
    WHERE setdatabase IN (0, d.oid) AND setrole IN (0, owner) AND NOT EXISTS (
        SELECT FROM pg_settings
        WHERE lower(name) = lower(split_part(item, '=', 1)) AND context <> 'user')
    ORDER BY setrole, setdatabase)
FROM pg_database d, LATERAL (SELECT coalesce((
    SELECT r.oid FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
    WHERE (dbid, classid, deptype) = (d.oid, 'pg_class'::regclass, 'o') AND rolcanlogin
    GROUP BY r.oid, rolname ORDER BY r.oid = {OWNER_EXPRESSION} DESC, count(*) DESC, rolname LIMIT 1
), {OWNER_EXPRESSION})) chosen(owner)
WHERE datname = %s
"""
# A session reads a setting's bytes in its database's encoding. See `client_encoding` for SQL_ASCII.
_DECODING_QUERY = """
SELECT convert_from(%s, CASE WHEN name IN ('SQL_ASCII', 'UTF8') THEN 'LATIN1' ELSE name END)
FROM pg_database, pg_encoding_to_char(encoding) name WHERE datname = %s
"""
RESULT_SETTINGS = (
    *OVERRIDDEN_SETTINGS,
    *("default_text_search_config", "lc_numeric", "lc_time", "timezone_abbreviations"),
    *("xmlbinary", "backslash_quote", "gin_fuzzy_search_limit"),
)
"""The built-in settings on which the value of an expression can depend."""
_APPLIED_SETTINGS = {name.lower() for name in (*RESULT_SETTINGS, "maintenance_work_mem")}
_SESSION_SETTINGS_QUERY = """
SELECT lower(name), source IN ('client', 'session') FROM pg_settings
WHERE context = 'user' AND name <> ALL(%s)
"""
_USER_SCHEMA = re.compile(r'(^|,)\s*(?:"\$user"|\$user)\s*(?=,|$)')


class OwnerSettings(NamedTuple):
    """Each mapping is by lowercase name."""

    statement_values: dict[str, str]
    function_values: dict[str, str]
    """These would control an agent's own statement, as a timeout does. Set them only within it."""


async def read_owner_settings(
    server: PostgresServer, database: str, session: SqlSession
) -> OwnerSettings:
    """Return the settings of a session of the owner of `database`.

    If that role owns no relation, the login role that owns the most relations replaces it.
    Unless an index reads a setting, the only built-in ones are `RESULT_SETTINGS` and an index
    build's memory. `"$user"` in `search_path` is replaced with the owner's name. `session` is
    connected to `database`.
    """
    defaults = {n.lower(): value for n, value in (await server.read_default_settings()).items()}
    ((owner_name, items),) = await server.fetch_rows(_SETTINGS_QUERY, database)
    own_values = {name.lower(): value for name, _, value in (i.partition("=") for i in items)}
    settings = {name: defaults[name] for name in map(str.lower, OVERRIDDEN_SETTINGS)}
    settings |= {n: value for n, value in own_values.items() if "." in n or n in _APPLIED_SETTINGS}
    function_values = {}
    if await has_setting_reader(session):
        rows = await session.fetch_rows(_SESSION_SETTINGS_QUERY, list(UNREPRODUCIBLE_SETTINGS))
        others = defaults.keys() - settings.keys()
        for name, is_overridden in (row for row in rows if row[0] in others):
            if is_overridden:
                function_values[name] = own_values.get(name, defaults[name])
            elif name in own_values:
                settings[name] = own_values[name]
    for name, value in settings.items():
        if has_invalid_bytes(value):
            original = restore_bytes(value)
            (settings[name],) = await server.fetch_column(_DECODING_QUERY, original, database)
    owner = quote_identifier(owner_name)
    settings["search_path"] = _USER_SCHEMA.sub(lambda m: m[1] + owner, settings["search_path"])
    return OwnerSettings(settings, function_values)


def build_setting_statement(settings: Mapping[str, str], is_local: bool) -> str:
    """With `is_local`, the values last until the end of the transaction."""
    return "SELECT " + ", ".join(
        f"pg_catalog.set_config({quote_literal(name)}, {quote_literal(value)}, {is_local})"
        for name, value in settings.items()
    )
