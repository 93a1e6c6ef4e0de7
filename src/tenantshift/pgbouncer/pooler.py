"""Changes the routes of one running PgBouncer."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Mapping

from tenantshift.pgbouncer.console import Console
from tenantshift.pgbouncer.files import (
    Configuration,
    ConfigurationFiles,
    Locations,
    merge_locations,
)
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint

PAUSE_REPLY_SECONDS = 0.05
POLL_INTERVAL_SECONDS = 0.003


class Pooler:
    def __init__(
        self,
        console: Console,
        files: ConfigurationFiles,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._console = console
        self._files = files
        self._get_passwords = get_passwords
        self._lock = asyncio.Lock()

    def get_epochs(self) -> dict[str, int]:
        locations = self._files.read_configuration().locations
        return {tenant: location.epoch for tenant, location in locations.items()}

    async def add_routes(
        self, locations: Locations, verifiers: Mapping[str, str], is_complete: bool = False
    ) -> None:
        """With `is_complete`, a role that `verifiers` omits can no longer log in."""
        async with self._edit_configuration() as configuration:
            if is_complete:
                configuration.verifiers = dict.fromkeys(configuration.verifiers, "")
            configuration.verifiers |= verifiers
            merge_locations(configuration.locations, locations)

    async def remove_routes(self, max_epochs: Mapping[str, int]) -> None:
        async with self._edit_configuration() as configuration:
            configuration.locations = {
                tenant: location
                for tenant, location in configuration.locations.items()
                if location.epoch > max_epochs.get(tenant, 0)
            }

    async def pause_tenant(self, tenant: str, timeout_seconds: float) -> bool:
        """Return whether the tenant's transactions have ended. It stays paused either way."""
        start_time = asyncio.get_running_loop().time()
        await self._stop_server_logins(tenant, start_time + timeout_seconds / 2)
        with contextlib.suppress(UnavailableError):
            await self._console.run_command(f'PAUSE "{tenant}"', PAUSE_REPLY_SECONDS)
            return True
        # The reply also waits for the transactions of every other paused tenant.
        return await self._wait_for_connections(tenant, "active", start_time + timeout_seconds)

    async def _stop_server_logins(self, tenant: str, deadline: float) -> None:
        """PAUSE interrupts a server login. PgBouncer then refuses queries until one succeeds."""
        rows = await self._console.run_command("SHOW SERVERS")
        if any(row["database"] == tenant for row in rows):
            async with self._edit_configuration() as configuration:
                if location := configuration.locations.get(tenant):
                    configuration.pausing_epochs[tenant] = location.epoch
            await self._wait_for_connections(tenant, "new", deadline)

    async def _wait_for_connections(self, tenant: str, state: str, deadline: float) -> bool:
        """Return whether no connection on the tenant's current route was left in `state`."""
        while any(
            (row["database"], row["state"]) == (tenant, state) and not row["close_needed"]
            for row in await self._console.run_command("SHOW SERVERS")
        ):
            if asyncio.get_running_loop().time() > deadline:
                return False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return True

    async def resume_tenant(self, tenant: str) -> None:
        with contextlib.suppress(RefusedError):  # It is not paused.
            await self._console.run_command(f'RESUME "{tenant}"')
        async with self._edit_configuration() as configuration:
            configuration.pausing_epochs.pop(tenant, None)

    async def repair_drift(self) -> set[str]:
        """Reload if a sidecar died between a write and its RELOAD. Return the tenants to resume."""
        async with self._edit_configuration() as configuration:
            rows = await self._console.run_command("SHOW DATABASES")
            loaded = {
                row["name"]: (
                    row["host"],
                    row["port"],
                    row["database"],
                    row["max_connections"] == 1,
                )
                for row in rows
            }
            for tenant, location in configuration.locations.items():
                is_pausing = tenant in configuration.pausing_epochs
                if loaded.get(tenant) != (
                    location.host,
                    location.port,
                    location.database,
                    is_pausing,
                ):
                    await self._console.run_command("RELOAD")
                    break
        return {row["name"] for row in rows if row["paused"]} | configuration.pausing_epochs.keys()

    @contextlib.asynccontextmanager
    async def _edit_configuration(self) -> AsyncIterator[Configuration]:
        async with self._lock, self._files.acquire_lock():
            configuration = self._files.read_configuration()
            previous_locations = dict(configuration.locations)
            yield configuration
            configuration.remove_ended_pauses()
            if self._files.write_configuration(configuration, self._get_passwords()):
                await self._reload_routes(previous_locations, configuration.locations)

    async def _reload_routes(self, previous: Locations, current: Locations) -> None:
        """Resume each tenant that has moved, atomically with the RELOAD.

        On a new route, a client's login starts a server login. A pause would interrupt that.
        """
        moved = [name for name, new in current.items() if new.epoch > previous.get(name, new).epoch]
        if moved:
            reach_failpoint("sidecar.before_resume")
        commands = ["RELOAD", *(f'RESUME "{tenant}"' for tenant in moved)]
        is_reloaded, *_ = await self._console.run_batch(commands)
        if not is_reloaded:
            raise RefusedError("PgBouncer refused RELOAD: see its log")
