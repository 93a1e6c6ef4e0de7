"""Builds each PgBouncer shard's view of a server from one shared reading of its roles."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

import msgspec
import xxhash

from tenantshift.postgres.access.commit_times import find_commit_time
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.password_hashes import SCRAM_VERIFIER, is_hash_of_password
from tenantshift.protocol.poolers import (
    POOL_MODE_SETTING,
    GetVerifierHistory,
    PoolMode,
    ReplaceVerifier,
    VerifierHistory,
)
from tenantshift.protocol.postgres import (
    NO_VERIFIER,
    POOLER_ADMIN_ROLE,
    DatabaseDirectory,
    DatabaseLocation,
    get_shard_index,
)

MAX_AGE_SECONDS = 0.5
MAX_EARLIER_VERIFIERS = 8
MAX_READING_GAP_SECONDS = 30.0
"""After a longer gap between two readings, the time of a password change is not known."""
ROTATION_SECONDS = 600.0
"""For this long after `replace_verifier`, a new password belongs to the same rotation."""
MAX_VERIFIER_LENGTH = 2048
"""A longer hash is truncated. PgBouncer could not load it either."""

# BETWEEN and ORDER BY force an index scan. Otherwise each role without objects scans pg_shdepend.
_ROLES_QUERY = f"""
WITH RECURSIVE grants(datname, role) AS (
    SELECT datname, unnest(datdba || ARRAY(SELECT grantee FROM aclexplode(datacl))) FROM pg_database
    UNION SELECT NULL, oid FROM pg_roles WHERE rolname IN ('pg_read_all_data', 'pg_write_all_data')
    UNION SELECT datname, member FROM grants JOIN pg_auth_members ON roleid = role),
granted AS (SELECT role, array_agg(datname ORDER BY datname) AS names FROM grants GROUP BY role),
connected AS (
    SELECT usesysid AS role, array_agg(DISTINCT datname) AS names FROM pg_stat_activity
    WHERE datname IS NOT NULL GROUP BY usesysid)
SELECT rolname, coalesce(left(rolpassword, {MAX_VERIFIER_LENGTH}), '{NO_VERIFIER}'),
    coalesce(granted.names, '{{}}'), coalesce(connected.names, '{{}}'), d.datname
FROM pg_authid r LEFT JOIN granted ON granted.role = r.oid
    LEFT JOIN connected ON connected.role = r.oid
    LEFT JOIN LATERAL (
        SELECT dbid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
            AND refobjid BETWEEN r.oid AND r.oid AND dbid <> 0 ORDER BY refobjid LIMIT 1) o ON true
    LEFT JOIN pg_database d ON d.oid = dbid
WHERE rolcanlogin AND NOT rolsuper AND rolname <> '{POOLER_ADMIN_ROLE}'
    AND coalesce(rolvaliduntil > now(), true) ORDER BY 1
"""
_PASSWORD_COMMIT_QUERY = """
SELECT xmin::text::int8, CASE WHEN current_setting('track_commit_timestamp')::bool
    THEN date_part('epoch', pg_xact_commit_timestamp(xmin)) END
FROM pg_authid WHERE rolname = %s AND rolpassword = %s
"""
_CLOCK_QUERY = "SELECT date_part('epoch', clock_timestamp())"
_POOL_MODES_QUERY = f"""
SELECT oid, split_part(setting, '=', 2) FROM pg_database LEFT JOIN (
    pg_db_role_setting JOIN unnest(setconfig) setting
    ON setrole = 0 AND starts_with(setting, '{POOL_MODE_SETTING}=')) ON setdatabase = oid
"""


async def read_pool_modes(server: PostgresServer) -> dict[int, str | None]:
    """Return each database's valid setting, if any, by OID: a cutover renames databases."""
    rows = await server.fetch_rows(_POOL_MODES_QUERY)
    return {oid: mode if mode in set(PoolMode) else None for oid, mode in rows}


class _LoginRole(NamedTuple):
    verifier: str
    only_database: str | None  # if it owns, or was granted, exactly one
    used_databases: frozenset[str]  # also those where it has had a session or an object
    earlier_verifiers: tuple[str, ...]
    changed_at: float  # when `verifier` was first seen, or minus infinity


class _ServerSnapshot(NamedTuple):
    locations: dict[str, DatabaseLocation]
    roles: dict[str, _LoginRole]
    pool_modes: dict[int, str | None]  # by the database's OID


class ShardDirectories:
    """`list_locations` returns the active copies. `get_version` changes whenever they do."""

    def __init__(
        self,
        server: PostgresServer,
        list_locations: Callable[[], Awaitable[dict[str, DatabaseLocation]]],
        get_version: Callable[[], object],
        get_passwords: Callable[[], Mapping[str, str]] = dict,
    ) -> None:
        self._server = server
        self._list_locations = list_locations
        self._get_version = get_version
        self._get_passwords = get_passwords
        self._get_time = asyncio.get_running_loop().time
        self._lock = asyncio.Lock()
        self._snapshot = _ServerSnapshot({}, {}, {})
        self._snapshot_index = time.time_ns() // 1000  # A generation can recur after a restore.
        self._read_at, self._read_version = -math.inf, get_version()
        self._directories: dict[tuple[int, int], DatabaseDirectory] = {}
        self._snapshot_time = -math.inf
        self._copied_verifiers: dict[str, tuple[str, float]] = {}  # by role, with an expiry time
        self._commit_times: dict[str, tuple[float, float | None]] = {}  # after `changed_at`

    async def get_directory(self, shard_index: int, shard_count: int) -> DatabaseDirectory:
        await self._refresh_snapshot()
        if (shard := (shard_index, shard_count)) not in self._directories:
            self._directories[shard] = self._build_directory(*shard)
        return self._directories[shard]

    async def get_verifier_history(self, request: GetVerifierHistory) -> VerifierHistory | None:
        await self._refresh_snapshot()
        role = self._snapshot.roles.get(request.role)
        if role and role.used_databases and role.verifier != NO_VERIFIER:
            is_stored_password = await self._is_stored_password(request.role, role.verifier)
            age_seconds = await self._read_password_age(request.role, role)
            now = self._get_time()
            copied, expiry_time = self._copied_verifiers.get(request.role, (None, now))
            return VerifierHistory(
                role.verifier,
                role.earlier_verifiers,
                max(now - role.changed_at, age_seconds),  # Each is a lower bound.
                copied if now < expiry_time else None,
                is_stored_password,
            )
        return None

    async def _read_password_age(self, name: str, role: _LoginRole) -> float:
        """Return the seconds since the commit of the role's hash, or 0 if that time is unknown."""
        changed_at, commit_time = self._commit_times.get(name, (-math.inf, None))
        if changed_at < role.changed_at:
            commit_time = None
            rows = await self._server.fetch_rows(_PASSWORD_COMMIT_QUERY, name, role.verifier)
            for xid, tracked_time in rows:
                commit_time = tracked_time or await find_commit_time(self._server, xid)
            self._commit_times[name] = role.changed_at, commit_time
        if commit_time is None:
            return 0.0
        (now,) = await self._server.fetch_column(_CLOCK_QUERY)
        return float(now - commit_time)

    async def _is_stored_password(self, name: str, verifier: str) -> bool:
        password = self._get_passwords().get(name)
        if password is None or not SCRAM_VERIFIER.fullmatch(verifier):
            return False
        return await asyncio.to_thread(is_hash_of_password, verifier, name, password)

    async def replace_verifier(self, request: ReplaceVerifier) -> None:
        """`ALTER ROLE` cannot compare and swap."""
        if request.is_stored_password and not await self._is_stored_password(
            request.role, request.verifier
        ):
            raise RefusedError(f"this host stores another password for role={request.role}")
        role, expected, new = map(quote_literal, (request.role, request.expected, request.verifier))
        self._copied_verifiers[request.role] = request.verifier, self._get_time() + ROTATION_SECONDS
        async with self._server.borrow_session() as session:
            await session.commit_durably(
                f"UPDATE pg_authid SET rolpassword = {new} "
                f"WHERE rolname = {role} AND rolpassword = {expected} AND NOT rolsuper"
            )
        self.invalidate()

    async def _refresh_snapshot(self) -> None:
        oldest_time, version = self._get_time() - MAX_AGE_SECONDS, self._get_version()
        async with self._lock:
            is_current = self._read_version in (version, self._get_version())
            if self._read_at < oldest_time or not is_current:
                await self._read_snapshot()

    def invalidate(self) -> None:
        self._read_at = -math.inf

    async def _read_snapshot(self) -> None:
        """Read the copies first, so that the roles are at least as new."""
        read_at, version = self._get_time(), self._get_version()
        locations, roles = await self._list_locations(), {}
        is_recent = read_at - self._snapshot_time < MAX_READING_GAP_SECONDS
        active = {location.database for location in locations.values()}
        for name, verifier, granted, connected, other in await self._server.fetch_rows(
            _ROLES_QUERY
        ):
            if not name.isprintable():  # It is in another encoding, or PgBouncer cannot load it.
                continue
            known = self._snapshot.roles.get(name)
            previous = known.used_databases if known else ()
            used = active.intersection([*granted, *connected, other, *previous])
            only_database = granted[0] if len(granted) == 1 else None
            seen = (*known.earlier_verifiers, known.verifier) if known else ()
            earlier = tuple(item for item in seen if item != verifier)[-MAX_EARLIER_VERIFIERS:]
            changed_at = read_at if is_recent else -math.inf
            if known and known.verifier == verifier:
                changed_at = known.changed_at
            roles[name] = _LoginRole(verifier, only_database, frozenset(used), earlier, changed_at)
        pool_modes = await read_pool_modes(self._server)
        locations = {  # A copy that was dropped meanwhile has lost its pool mode and its roles.
            tenant: location
            for tenant, location in locations.items()
            if location.database_oid in pool_modes or not location.database_oid
        }
        self._read_at, self._read_version, self._snapshot_time = read_at, version, read_at
        if (snapshot := _ServerSnapshot(locations, roles, pool_modes)) != self._snapshot:
            self._snapshot, self._directories = snapshot, {}
            self._snapshot_index += 1

    def _build_directory(self, shard_index: int, shard_count: int) -> DatabaseDirectory:
        """Omit the roles that belong to a single tenant of another shard."""
        snapshot = self._snapshot
        locations = {
            tenant: location
            for tenant, location in snapshot.locations.items()
            if get_shard_index(tenant, shard_count) == shard_index
        }
        own = {location.database for location in locations.values()}
        others = {location.database for location in snapshot.locations.values()} - own
        used = [name for name, role in snapshot.roles.items() if role.used_databases & own]
        verifiers = {
            name: role.verifier
            for name, role in snapshot.roles.items()
            if role.only_database not in others or role.used_databases & own
        }
        pool_modes = {
            tenant: mode
            for tenant, location in locations.items()
            if (mode := snapshot.pool_modes.get(location.database_oid))
        }
        contents = msgspec.msgpack.encode((locations, verifiers, used, pool_modes))
        sequence = (self._server.generation, self._snapshot_index)
        return DatabaseDirectory(
            xxhash.xxh3_128_digest(contents), locations, verifiers, set(used), pool_modes, sequence
        )
