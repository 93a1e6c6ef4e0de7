"""The server-wide settings on which a query's result can depend."""

import re
from collections.abc import Collection, Mapping

from tenantshift.postgres.schema.settings import RESULT_SETTINGS
from tenantshift.postgres.sql.server import PostgresServer

_RESULT_SETTINGS = (
    *RESULT_SETTINGS,
    *("default_transaction_isolation", "default_transaction_deferrable"),
    *("default_transaction_read_only", "check_function_bodies", "constraint_exclusion"),
)
_SYNONYMS = {"Etc/UTC": "UTC", "POSIX": "C", "C.UTF-8": "C", "C.utf8": "C"}
_MONITORING_SETTING = re.compile(
    r"(tenantshift|auto_explain|pgaudit|pg_stat_\w+|pg_(qualstats|wait_sampling|prewarm))\."
)
_SECRET_SETTING = re.compile(r"\..*(secret|passw|token|key|salt|credential)")
_EXTENSIONS_BY_PREFIX = {"hnsw": "vector", "ivfflat": "vector", "cron": "pg_cron"}
_SUPERUSER_SETTINGS = "('session_replication_role', 'lo_compat_privileges')"
_FILE_SETTINGS = "pg_file_settings WHERE applied"
_KNOWN_FILE_SETTINGS = "pg_settings WHERE source = 'configuration file'"
# In ascending order of precedence. A custom setting is that of an extension or an application.
_OTHER_SETTINGS_QUERY = f"""
SELECT lower(name), value FROM (
    SELECT 1, name, setting FROM {{}} AND strpos(name, '.') > 0
    UNION ALL SELECT 2, name, setting FROM pg_settings
    WHERE name IN {_SUPERUSER_SETTINGS} OR strpos(name, '.') > 0 AND source = 'command line'
    UNION ALL SELECT 3, name, substr(item, length(name) + 2)
    FROM pg_db_role_setting, unnest(setconfig) item, split_part(item, '=', 1) name
    WHERE setdatabase = 0 AND setrole = 0
        AND (name IN {_SUPERUSER_SETTINGS} OR strpos(name, '.') > 0)
) settings(precedence, name, value) ORDER BY precedence
"""
# These can be secrets, and every role can read the settings of a database.
_RESTRICTED_SETTINGS_QUERY = """
SELECT name FROM pg_settings
WHERE context <> 'user' AND strpos(name, '.') > 0 AND name <> 'plpgsql.variable_conflict'
"""


async def read_result_defaults(server: PostgresServer) -> dict[str, str]:
    defaults = await server.read_default_settings()
    files = _FILE_SETTINGS if server.capabilities.is_superuser else _KNOWN_FILE_SETTINGS
    others = dict(await server.fetch_rows(_OTHER_SETTINGS_QUERY.format(files)))
    others = {name: value for name, value in others.items() if not _MONITORING_SETTING.match(name)}
    if any("." in name for name in others):
        for name in await server.fetch_column(_RESTRICTED_SETTINGS_QUERY):
            others.pop(name, None)
    return others | {name: defaults[name] for name in _RESULT_SETTINGS}


async def compare_defaults(
    target: PostgresServer,
    source_defaults: Mapping[str, str],
    database_settings: list[str],
    extensions: Collection[str],
) -> tuple[list[str], list[str]]:
    """Return the `name=value` items that a database needs on `target` to keep `source_defaults`,
    and the names of the custom settings that must differ.

    A setting of a database overrides only the server's, so each session keeps its values. But it
    cannot undefine one, and every role of the server can read it.
    """
    expected, actual = (
        {name: _SYNONYMS.get(value, value) for name, value in defaults.items()}
        for defaults in (source_defaults, await read_result_defaults(target))
    )
    own_names = {setting.partition("=")[0].lower() for setting in database_settings}
    names = sorted({n for n, _ in expected.items() ^ actual.items() if n.lower() not in own_names})
    if any("." in name for name in names):
        restricted = await target.fetch_column(_RESTRICTED_SETTINGS_QUERY)
        available = await target.fetch_column("SELECT name FROM pg_available_extensions")
        unused = {*available, *_EXTENSIONS_BY_PREFIX.values()}.difference(extensions)
        names = [n for n in names if n not in restricted and _get_extension(n) not in unused]
    carried = [name for name in names if name in expected and not _SECRET_SETTING.search(name)]
    if not target.capabilities.is_superuser:
        carried = [name for name in carried if name in _RESULT_SETTINGS]
    return [f"{n}={source_defaults[n]}" for n in carried], [n for n in names if n not in carried]


def _get_extension(setting_name: str) -> str:
    prefix = setting_name.rpartition(".")[0]
    return _EXTENSIONS_BY_PREFIX.get(prefix, prefix)
