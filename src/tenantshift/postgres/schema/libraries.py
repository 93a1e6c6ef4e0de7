"""Checks the libraries that settings preload. Without one of them, no session could start."""

import contextlib
from collections.abc import Iterable

from tenantshift.postgres.schema.privileges import parse_setting
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.protocol.errors import RefusedError

_PLUGIN_DIRECTORY = "$libdir/plugins/"
# Loading it would run a library of the tenant's choice in a superuser's session.
_PLUGIN_QUERY = """
SELECT FROM pg_config, pg_ls_dir(setting || '/plugins', true, false) file
WHERE name = 'PKGLIBDIR' AND %s IN (file, regexp_replace(file, '[.]so$', ''))
"""


async def check_preloaded_libraries(server: PostgresServer, settings: Iterable[str]) -> None:
    for name, values in map(parse_setting, settings):
        for value in filter(None, values):
            if not await _is_available(server, name, value):
                raise RefusedError(f'the target cannot load "{value}", which {name} names')


async def _is_available(server: PostgresServer, name: str, value: str) -> bool:
    if not server.capabilities.is_superuser:  # It can list no directory, and load no library.
        return not name.endswith("_preload_libraries")
    if name == "local_preload_libraries":  # Any role can set it, but only to a plugin.
        plugin = value.removeprefix(_PLUGIN_DIRECTORY)
        return "/" not in plugin and bool(await server.fetch_rows(_PLUGIN_QUERY, plugin))
    return name != "session_preload_libraries" or await _load_library(server, value)


async def _load_library(server: PostgresServer, library: str) -> bool:
    with contextlib.closing(await server.open_session(server.maintenance_database)) as session:
        try:
            await session.execute(f"LOAD {quote_literal(library)}")
        except SqlError:
            return False
    return True
