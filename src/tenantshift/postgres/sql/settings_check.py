"""Compares a server's settings with what its moves need."""

import shlex
from collections.abc import Iterator
from typing import NamedTuple

from tenantshift.postgres.sql.server import APPLICATION_NAME, PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.types import ServerLimits

APPLICATION_CONNECTIONS = 100
CONNECTIONS_PER_MOVE = 5
MAX_KEEPALIVE_IDLE_SECONDS = 300
LOCKS_PER_MOVE = 1000
"""pg_dump locks every table of a tenant until it has finished."""
LAUNCHED_SETTING = "tenantshift.launched"
"""Set on the instances that `up` starts."""
FENCED_TIMELINE_SETTING = "tenantshift.fenced_timeline"
"""Set by a supervisor before a promotion: no lease on this timeline is still usable."""
ADMISSION_FILE_SETTING = "tenantshift.admission_file"
ADMISSION_HOLD_SUFFIX = ".hold"
"""While the admission file has a sibling with this suffix, no agent admits clients."""
"""The path of a list of databases that `pg_hba.conf` includes. See `start_gate.py`."""
PATRONI_DYNAMIC_PARAMETERS = frozenset(
    {
        "max_connections",
        "max_locks_per_transaction",
        "max_prepared_transactions",
        "max_replication_slots",
        "max_wal_senders",
        "max_worker_processes",
        "track_commit_timestamp",
        "wal_keep_size",
        "wal_level",
        "wal_log_hints",
    }
)
"""Patroni takes these only from its dynamic configuration."""

_REQUIRED_SETTINGS = {
    "wal_level": ("logical", "moves use dump, which pauses a large tenant for too long"),
    "fsync": ("on", "a power loss can undo a move"),
    "track_activities": ("on", "a cutover cannot wait for open transactions"),
    "track_counts": ("on", "load and growth are not measured"),
}
_SETTINGS_QUERY = "SELECT name, setting, context FROM pg_settings"
_OTHER_REPLICATION_QUERY = f"""
SELECT (SELECT count(*) FROM pg_replication_slots WHERE NOT temporary), count(*)
FROM pg_stat_replication WHERE NOT starts_with(application_name, '{APPLICATION_NAME}')
"""
IS_PLUGIN_ALLOWED = """(has_parameter_privilege('output_plugin_libraries', 'SET')
    OR coalesce(current_setting('output_plugin_libraries', true) ~ 'test_decoding', true))"""
_MANAGER_QUERY = f"""
SELECT current_setting('{LAUNCHED_SETTING}', true) IS NOT DISTINCT FROM 'on', (
    SELECT current_setting('cluster_name') FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
    WHERE starts_with(application_name, 'Patroni') AND rolsuper LIMIT 1)
"""


class SettingsManager(NamedTuple):
    """What writes a server's configuration, and so overrides `ALTER SYSTEM`."""

    is_launched: bool
    patroni_scope: str | None

    def describe_change(self, name: str, value: object, needs_restart: bool) -> str:
        if self.is_launched:
            return (
                f'set {name} = "{value}" in [postgres] parameters of the fleet file, '
                "then run `tenantshift up` and `tenantshift restart`"
            )
        if self.patroni_scope is None:
            action = "restart them, standbys first" if needs_restart else "reload them"
            return f"ALTER SYSTEM SET {name} = '{value}' on all instances, and {action}"
        scope = shlex.quote(self.patroni_scope)
        restart = f", then `patronictl restart {scope} --pending`" if needs_restart else ""
        return f"run `patronictl edit-config {scope} --pg {name}={value}`{restart}"

    def describe_recovery_change(self, name: str, value: str) -> str:
        if self.patroni_scope is None:
            return f"set {name} to `{value}` on all instances, and reload them"
        setting = shlex.quote(f"postgresql.recovery_conf.{name}={value}")
        return f"run `patronictl edit-config {shlex.quote(self.patroni_scope)} --set {setting}`"


async def read_settings_manager(session: SqlSession) -> SettingsManager:
    return SettingsManager(*(await session.fetch_rows(_MANAGER_QUERY))[0])


async def can_decode_changes(server: PostgresServer) -> bool:
    query = f"SELECT current_setting('wal_level') = 'logical' AND {IS_PLUGIN_ALLOWED}"
    return await server.fetch_column(query) == [True]


async def check_settings(
    server: PostgresServer, limits: ServerLimits, is_unsynced: bool = False
) -> list[Finding]:
    rows = await server.fetch_rows(_SETTINGS_QUERY)
    ((slot_count, sender_count),) = await server.fetch_rows(_OTHER_REPLICATION_QUERY)
    async with server.borrow_session() as session:
        manager = await read_settings_manager(session)
    if is_unsynced:
        rows = [row for row in rows if row[0] != "fsync"]
    return list(_compare_settings(rows, manager, limits, slot_count, sender_count))


def _compare_settings(
    rows: list[tuple[str, str, str]],
    manager: SettingsManager,
    limits: ServerLimits,
    slot_count: int,
    sender_count: int,
) -> Iterator[Finding]:
    """`slot_count` and `sender_count` are in use without any move."""
    values = {name: value for name, value, _ in rows}
    restarting = {name for name, _, context in rows if context == "postmaster"}

    def describe_setting(name: str, consequence: str, value: object) -> tuple[str, str]:
        return (
            f"{name} = {values[name]}, so {consequence}",
            manager.describe_change(name, value, name in restarting),
        )

    for name, (expected, consequence) in _REQUIRED_SETTINGS.items():
        if values.get(name, expected) != expected:
            yield Finding("error", *describe_setting(name, consequence, expected))
    if values["max_slot_wal_keep_size"] == "-1":
        consequence = "only the agents limit the WAL that a replication slot retains"
        yield Finding("warning", *describe_setting("max_slot_wal_keep_size", consequence, "16GB"))
    if int(values["tcp_keepalives_idle"]) > MAX_KEEPALIVE_IDLE_SECONDS:
        consequence = "the transaction of a lost client blocks its tenant's moves for that long"
        yield Finding("warning", *describe_setting("tcp_keepalives_idle", consequence, 5))
    export_count = limits.max_outbound_moves
    move_count = export_count + limits.max_inbound_moves
    for name, minimum in {
        "max_connections": APPLICATION_CONNECTIONS + CONNECTIONS_PER_MOVE * move_count,
        "max_replication_slots": slot_count + export_count,
        "max_wal_senders": sender_count + export_count,
        "max_locks_per_transaction": LOCKS_PER_MOVE
        * export_count
        // int(values["max_connections"]),
    }.items():
        if int(values[name]) < minimum:
            consequence = "moves can exhaust it unless `server set` lowers the move limits"
            yield Finding("warning", *describe_setting(name, consequence, minimum * 3 // 2))
