"""Removes the closures that earlier releases stored, when an agent opens what they closed."""

import contextlib
import re

from tenantshift.postgres.fencing.hba_rules import read_hba_path
from tenantshift.postgres.fencing.server_files import (
    build_program_statement,
    edit_file,
    reload_after,
)
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlError, SqlSession

_LIBRARY_ENTRY = "'session_preload_libraries=database_closed_by_tenantshift'"
_READ_ONLY_ENTRY = "'default_transaction_read_only=TRU'"
_TERMINATION_ENTRY = "'tenantshift.sessions_terminated=on'"
_REMOVE_LOGIN_BLOCK = f"""
DELETE FROM pg_db_role_setting WHERE setdatabase IN ({{databases}})
    AND setconfig <@ ARRAY[{_LIBRARY_ENTRY}, {_READ_ONLY_ENTRY}, {_TERMINATION_ENTRY}];
UPDATE pg_db_role_setting SET setconfig = array_remove(array_remove(array_remove(
    setconfig, {_LIBRARY_ENTRY}), {_READ_ONLY_ENTRY}), {_TERMINATION_ENTRY})
WHERE setdatabase IN ({{databases}}) AND setconfig && ARRAY[{_LIBRARY_ENTRY}, {_READ_ONLY_ENTRY}]
"""
_REPLICATION_RULE = re.compile(
    r"^host replication all all reject # tenantshift[ \t\r]*(?:\n|\Z)", re.MULTILINE
)
_SUSPENSION_PREFIX = "tenantshift_stale_primary=1 "
_SAVED_SEGMENTS_QUERY = """
SELECT FROM pg_ls_dir('pg_stat_tmp', true, false) name WHERE starts_with(name, 'tenantshift_wal_')
"""


def build_login_block_removal(names: str, is_superuser: bool) -> str:
    """Return statements for the databases in the SQL list `names`. They lock only blocked rows."""
    databases = f"SELECT oid FROM pg_database WHERE datname IN ({names})"
    return _REMOVE_LOGIN_BLOCK.format(databases=databases) if is_superuser else "SELECT"


async def remove_replication_blocks(instance: SqlSession) -> None:
    """Let `instance` send and receive WAL. It kept both kinds of block when its role changed."""
    with contextlib.suppress(SqlError):  # No agent could have written to this file either.
        path = await read_hba_path(instance)
        await edit_file(instance, path, lambda text: _REPLICATION_RULE.sub("", text))
    conninfo = await instance.fetch_value("SHOW primary_conninfo")
    if conninfo.startswith(_SUSPENSION_PREFIX):
        value = quote_literal(conninfo.removeprefix(_SUSPENSION_PREFIX))
        await instance.execute(f"ALTER SYSTEM SET primary_conninfo = {value}")
        await reload_after(instance, "SELECT")
    if await instance.fetch_rows(_SAVED_SEGMENTS_QUERY):
        await instance.execute(build_program_statement("rm -f pg_stat_tmp/tenantshift_wal_*"))
