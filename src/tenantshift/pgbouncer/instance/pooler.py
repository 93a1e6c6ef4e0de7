"""Makes one running PgBouncer follow its route table, the primaries' leases and the cutovers."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from pathlib import Path

import structlog
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.pgbouncer.instance import files
from tenantshift.pgbouncer.instance.authentication import Authentication, build_authentication
from tenantshift.pgbouncer.instance.cancel_trap import DIRECT_SOCKETS_FILE_NAME
from tenantshift.pgbouncer.instance.child import WatchdogProcess
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.disconnection import ClientDisconnector
from tenantshift.pgbouncer.instance.leases import PrimaryKey, PrimaryLeases, get_boot_time
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.poolers import WaitForPoolMode
from tenantshift.protocol.postgres import DatabaseLocation

FENCE_MARGIN_SECONDS = 1.5
"""This long before a lease expires, its tenants' new transactions start to queue."""
DISCONNECT_MARGIN_SECONDS = 1.0
"""This long before, the tenants that still have a transaction open are disconnected."""
CHECK_INTERVAL_SECONDS = 0.1
FENCED_HOST = "/nonexistent/lease-expired"
"""A socket directory. Unlike a pause, this route cannot be undone at the console."""

logger = structlog.get_logger()


class CutoverPause(Struct):
    """Applies until the tenant's route has a later epoch."""

    epoch: int
    is_paused: bool = False
    options: dict[str, str] = {}  # of the tenant's entry in the databases file


class LoadedState(Struct):
    """What the running PgBouncer has."""

    locations: dict[str, DatabaseLocation] = {}
    fenced_tenants: set[str] = set()
    paused_tenants: set[str] = set()
    usable_primaries: set[PrimaryKey] = set()
    connected_tenants: dict[PrimaryKey, set[str]] = {}
    """Those that may have a route or a connection to the primary. The watchdog covers its lease."""
    unverified_logins: frozenset[tuple[str, str]] = frozenset()  # as in `Authentication`


class Pooler:
    """`tracks_server_parameters`: PgBouncer caches parameters that only newer servers have."""

    def __init__(
        self,
        directory: Path,
        console: Console,
        leases: PrimaryLeases,
        get_passwords: Callable[[], Mapping[str, str]],
        tracks_server_parameters: bool,
    ) -> None:
        self._directory = directory
        self._console = console
        self._leases = leases
        self._get_passwords = get_passwords
        self._tracks_server_parameters = tracks_server_parameters
        self._disconnector = ClientDisconnector(console)
        self.table: RouteTable = files.read_route_table(directory)
        self.pauses: dict[str, CutoverPause] = {}
        self.loaded = LoadedState()
        self.table_update = Wakeup()
        self._lock = asyncio.Lock()
        self._watchdog: WatchdogProcess | None = None
        self._deadline_lock = asyncio.Lock()
        self._deadline: float | None = None
        self._required: dict[PrimaryKey, set[str]] = {}  # the tenants of each primary
        self._loaded_files: dict[str, str] = {}
        self._loaded_passwords: Mapping[str, str] = {}
        # Each cutover rewrites the files, and formatting every line would take most of its time.
        self._entries: dict[str, tuple[DatabaseLocation, dict[str, str], str]] = {}
        self.authentication = Authentication()
        self._authentication_inputs: tuple[object, object] = (None, None)
        self._removed: set[str] = set()  # disabled, until a RELOAD succeeds
        self._is_outdated = True
        self.last_error: str | None = None

    def get_interception_failure(self) -> str:
        """Return why cancel requests reach a primary with standbys directly, if they do."""
        return self._watchdog.interception_failure if self._watchdog and self._required else ""

    def request_leases(self) -> Collection[PrimaryKey]:
        required = defaultdict(set)
        for tenant, location in self.table.locations.items():
            if location.timeline:
                required[PrimaryKey.from_location(location)].add(tenant)
        self._required = dict(required)
        for key, tenants in required.items():
            server = self.table.servers[next(iter(tenants))]
            self._leases.request_lease(key, self.table.endpoints.get(server))
        return required.keys()

    async def start_pgbouncer(self, watchdog: WatchdogProcess) -> None:
        async with self._lock:
            self.loaded, self._watchdog = LoadedState(), None
            self.table.verifiers = {r: value for r, value in self.table.verifiers.items() if value}
            self._loaded_files, self._is_outdated = {}, True
            self.loaded, self._loaded_files = await self._write_files()
            self.loaded.paused_tenants.clear()
            await self.adopt_pgbouncer(watchdog)

    async def adopt_pgbouncer(self, watchdog: WatchdogProcess) -> None:
        self._watchdog, self._deadline = watchdog, -1.0
        await self._update_deadline()

    @contextlib.asynccontextmanager
    async def stop_changes(self) -> AsyncIterator[None]:
        """Enter once no cutover or update is in progress. `loaded` is then exact."""
        while True:
            async with self._lock, self._deadline_lock:
                if not (self.pauses or self._is_outdated) and self._disconnector.is_idle:
                    yield
                    return
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def apply_changes(self, disconnected: Collection[str] = ()) -> None:
        """Load `table` and `pauses`, and end the clients of the `disconnected` tenants.

        After a failure, `enforce_leases` loads them.
        """
        async with self._lock:
            self._is_outdated = True
            self.table_update.notify()
            try:
                await self._load_state(disconnected)
            except (TenantshiftError, OSError) as error:
                if str(error) != self.last_error:
                    self.last_error = str(error)
                    logger.warning("pgbouncer_update_failed", error=self.last_error)
                raise UnavailableError(self.last_error) from None
            self._is_outdated, self.last_error = False, None

    async def wait_for_pool_mode(self, request: WaitForPoolMode) -> bool:
        tenant, pool_mode = request.tenant, request.pool_mode
        try:
            async with asyncio.timeout(request.timeout_seconds):
                while self.table.pool_modes.get(tenant) != pool_mode:
                    await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        except TimeoutError:
            return False
        await self.apply_changes()
        return True

    async def enforce_leases(self) -> None:
        """Run forever. Whenever this fails or is late, the watchdog ends PgBouncer."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self._leases.release_others(self._required.keys() | self.loaded.connected_tenants)
            with contextlib.suppress(TenantshiftError):
                if (
                    self._is_outdated
                    or self._list_usable_primaries() != self.loaded.usable_primaries
                    or self._get_passwords() != self._loaded_passwords
                ):
                    await self.apply_changes()
                if self.loaded.connected_tenants.keys() - self.loaded.usable_primaries:
                    await self._end_fenced_connections()

    async def extend_deadline(self) -> None:
        """Run forever. It never waits for PgBouncer."""
        while True:
            await self._leases.renewal.wait()
            with contextlib.suppress(UnavailableError):
                await self._update_deadline()
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    def _has_lease(self, key: PrimaryKey, margin_seconds: float) -> bool:
        return self._leases.get_expiry(key) > get_boot_time() + margin_seconds

    def _list_usable_primaries(self) -> set[PrimaryKey]:
        return {key for key in self._required if self._has_lease(key, FENCE_MARGIN_SECONDS)}

    async def _update_deadline(self) -> None:
        async with self._deadline_lock:
            expiries = map(self._leases.get_expiry, self.loaded.connected_tenants)
            if self._watchdog and (deadline := min(expiries, default=None)) != self._deadline:
                await self._watchdog.set_deadline(deadline)
                self._deadline = deadline

    async def _write_files(self) -> tuple[LoadedState, dict[str, str]]:
        """Return the state after the next RELOAD, and the contents of the files."""
        self.request_leases()
        usable = self._list_usable_primaries()
        state = LoadedState(dict(self.table.locations), usable_primaries=usable)
        for key, tenants in self._required.items():
            if key in usable:
                self.loaded.connected_tenants.setdefault(key, set()).update(tenants)
            else:
                state.fenced_tenants |= tenants
        state.connected_tenants = self.loaded.connected_tenants | {
            key: self._required[key] for key in usable
        }
        state.paused_tenants |= state.fenced_tenants
        entries = {tenant: self._format_entry(tenant, state) for tenant in state.locations}
        for tenant in self._entries.keys() - entries.keys():
            del self._entries[tenant]
        self._loaded_passwords = self._get_passwords()
        self._update_authentication()
        state.unverified_logins = self.authentication.unverified_logins
        contents = {
            files.USERS_FILE_NAME: self.authentication.users,
            files.HBA_FILE_NAME: self.authentication.rules,
            files.DATABASES_FILE_NAME: files.format_databases(entries),
            DIRECT_SOCKETS_FILE_NAME: _format_unreplicated_sockets(state.locations.values()),
        }
        await self._update_deadline()  # before any RELOAD can read the new routes
        for name, text in contents.items():
            if text != self._loaded_files.get(name):
                self._loaded_files.pop(name, None)
                files.write_derived_file(self._directory / name, text)
        return state, contents

    def _format_entry(self, tenant: str, state: LoadedState) -> str:
        """Also adds the tenant to the paused ones of `state`, if it is in a cutover."""
        location, options = state.locations[tenant], {}
        if pool_mode := self.table.pool_modes.get(tenant):
            options["pool_mode"] = pool_mode
        if (pause := self.pauses.get(tenant)) and pause.epoch >= location.epoch:
            options |= pause.options
            if pause.is_paused:
                state.paused_tenants.add(tenant)
        if tenant in state.fenced_tenants:
            location = replace(location, host=FENCED_HOST)
        cached = self._entries.get(tenant)
        if cached is None or cached[:2] != (location, options):
            cached = location, options, files.format_database(tenant, location, options)
            self._entries[tenant] = cached
        return cached[2]

    def _update_authentication(self) -> None:
        """Every change of the table's role sets replaces its `verifiers`."""
        verifiers, previous = self._authentication_inputs
        current = len(self.table.locations), dict(self._loaded_passwords)
        if verifiers is not self.table.verifiers or previous != current:
            self.authentication = build_authentication(self.table, self._loaded_passwords)
            self._authentication_inputs = self.table.verifiers, current

    def reserve_space(self) -> None:
        """Call this before a cutover, whose new route must be written after the handoff."""
        try:
            for name in self._loaded_files:
                files.reserve_space(self._directory / name)
        except OSError as error:
            raise UnavailableError(f"cannot write to {self._directory}: {error}") from None

    async def _load_state(self, disconnected: Collection[str]) -> None:
        state, contents = await self._write_files()
        loaded = self.loaded
        changes = {
            tenant: (old, new)
            for tenant, new in state.locations.items()
            if (old := loaded.locations.get(tenant, new)) is not new and old != new
        }
        if any(new.epoch > old.epoch for old, new in changes.values()):
            reach_failpoint("sidecar.before_resume")
        await self._pause_tenants(state.paused_tenants & loaded.locations.keys())
        invalidated = {t for t, change in changes.items() if self._invalidates_clients(*change)}
        await self._disconnect_clients(invalidated.union(disconnected))
        await self._disable_removed_tenants(state)
        resumed = loaded.paused_tenants - state.paused_tenants
        reconnected = {t for t, change in changes.items() if _is_address_reused(*change)}
        # These pools may have logged in with a password that the server has since removed.
        reconnected.update(t for t, _ in state.unverified_logins - loaded.unverified_logins)
        # One batch: on a new route, a client's login starts a server login, which a pause ends.
        commands = [
            *(["RELOAD"] if contents != self._loaded_files else []),
            *(f'RECONNECT "{tenant}"' for tenant in reconnected),
            *(f'RESUME "{tenant}"' for tenant in resumed),
        ]
        results = await self._console.run_batch(commands)
        if commands[:1] == ["RELOAD"] and results[0] is None:
            raise RefusedError("PgBouncer refused RELOAD: see its log")
        if state.fenced_tenants != loaded.fenced_tenants:
            logger.warning("fenced_tenants_changed", tenant_count=len(state.fenced_tenants))
        expected_pauses, state.paused_tenants = (
            state.paused_tenants,
            loaded.paused_tenants - resumed,
        )
        self.loaded, self._loaded_files, self._removed = state, contents, set()
        await self._pause_tenants(expected_pauses)  # those that had no entry

    async def _disable_removed_tenants(self, state: LoadedState) -> None:
        """Otherwise a login in progress would use the freed pool, and crash PgBouncer."""
        self._removed |= self.loaded.locations.keys() - state.locations.keys()
        await self._console.run_batch(
            [f'{"ENABLE" if t in state.locations else "DISABLE"} "{t}"' for t in self._removed]
        )

    async def _pause_tenants(self, tenants: set[str]) -> None:
        names = tenants - self.loaded.paused_tenants
        self.loaded.paused_tenants |= names  # Also after a failure, they must be resumed.
        await self._console.pause_databases(tenants if self.last_error else names)

    async def _disconnect_clients(self, tenants: set[str]) -> None:
        self.loaded.paused_tenants |= tenants
        await self._disconnector.disconnect_clients(tenants)

    def _invalidates_clients(self, old: DatabaseLocation, new: DatabaseLocation) -> bool:
        """Whether clients have cached type OIDs, or PgBouncer parameters, that `new` lacks."""
        is_downgrade = new.major_version < old.major_version
        return new.types_epoch > old.epoch or (is_downgrade and self._tracks_server_parameters)

    async def _end_fenced_connections(self) -> None:
        """A fenced route starts no transaction, but a connection in use could chain another."""
        async with self._lock:
            if self._is_outdated:
                return
            rows = await self._console.run_command("SHOW SERVERS")
            busy = {
                r["database"] for r in rows if (r["state"], r["close_needed"]) == ("active", "1")
            }
            connected = self.loaded.connected_tenants
            for key in connected.keys() - self.loaded.usable_primaries:
                if not self._has_lease(key, DISCONNECT_MARGIN_SECONDS):
                    self._is_outdated = True  # A tenant with a new route must be resumed.
                    await self._disconnect_clients(connected[key] & busy)
                elif connected[key] & busy:
                    continue
                del connected[key]
            await self._update_deadline()


def _format_unreplicated_sockets(locations: Collection[DatabaseLocation]) -> str:
    local = {(item.host, item.port, item.timeline) for item in locations if item.host[:1] == "/"}
    replicated = {(host, port) for host, port, timeline in local if timeline}
    addresses = {(host, port) for host, port, _ in local} - replicated
    return "".join(f"{host}/.s.PGSQL.{port}\n" for host, port in sorted(addresses))


def _is_address_reused(old: DatabaseLocation, new: DatabaseLocation) -> bool:
    """Whether another primary has the same address, as behind a virtual IP address."""
    is_same_address = (old.host, old.port, old.epoch) == (new.host, new.port, new.epoch)
    return is_same_address and 0 < old.timeline < new.timeline
