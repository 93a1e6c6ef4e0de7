"""The settings under which a database's own sessions evaluate expressions.

An agent's session overrides several of them. A function that is declared IMMUTABLE can still
depend on them, so index entries must be computed with the values that the application has.
"""

import re
from collections.abc import Mapping

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.server import PostgresServer

# The rows are in ascending order of precedence. The session's own values are the agent's, so the
# server's defaults come from the configuration files.
_SETTINGS_QUERY = r"""
SELECT lower(name), value, pg_get_userbyid(datdba) FROM pg_database d, LATERAL (
    SELECT 0, name, coalesce(
        (SELECT setting FROM pg_file_settings f WHERE lower(f.name) = lower(s.name) AND applied
         ORDER BY seqno DESC LIMIT 1), boot_val)
    FROM pg_settings s WHERE name IN (
        'search_path', 'standard_conforming_strings', 'quote_all_identifiers', 'DateStyle',
        'extra_float_digits', 'IntervalStyle', 'TimeZone', 'bytea_output', 'lc_monetary',
        'xmloption', 'array_nulls', 'transform_null_equals', 'row_security')
    UNION ALL SELECT 1 + (setdatabase <> 0)::int + 2 * (setrole <> 0)::int,
        split_part(item, '=', 1), substr(item, strpos(item, '=') + 1)
    FROM pg_db_role_setting, unnest(setconfig) item
    WHERE setdatabase IN (0, d.oid) AND setrole IN (0, datdba)
) settings(precedence, name, value)
WHERE datname = %s AND NOT EXISTS (
    SELECT FROM pg_settings s WHERE lower(s.name) = lower(settings.name) AND context <> 'user')
ORDER BY precedence
"""
_SESSION_CONTROL_SETTING = re.compile(
    r"role|session_authorization|client_\w+|application_name|synchronous_commit|\w+_timeout"
    r"|(default_)?transaction_\w+|default_table\w+|\w+_preload_libraries|exit_on_error|jit"
)
_USER_SCHEMA = re.compile(r'(^|,)\s*(?:"\$user"|\$user)\s*(?=,|$)')


async def read_owner_settings(server: PostgresServer, database: str) -> dict[str, str]:
    """Return the settings of a session of the owner of `database`, by lowercase name.

    Settings that control the session itself, such as timeouts and `role`, are left out. `"$user"`
    in `search_path` is replaced with the owner's name.
    """
    rows = await server.fetch_rows(_SETTINGS_QUERY, database)
    settings = {
        name: value for name, value, _ in rows if not _SESSION_CONTROL_SETTING.fullmatch(name)
    }
    owner = quote_identifier(rows[0][2])
    settings["search_path"] = _USER_SCHEMA.sub(lambda m: m[1] + owner, settings["search_path"])
    return settings


def build_setting_statement(settings: Mapping[str, str], is_local: bool) -> str:
    """With `is_local`, the values last until the end of the transaction."""
    return "SELECT " + ", ".join(
        f"pg_catalog.set_config({quote_literal(name)}, {quote_literal(value)}, {is_local})"
        for name, value in settings.items()
    )
