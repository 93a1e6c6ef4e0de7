"""Changes the routes of one running PgBouncer."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Mapping

from tenantshift.pgbouncer.console import Console
from tenantshift.pgbouncer.files import Configuration, ConfigurationFiles, Locations
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_failpoint


class Pooler:
    """A route's epoch never decreases, whichever sidecar writes it."""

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
                configuration.verifiers.clear()
            configuration.verifiers |= verifiers
            for tenant, location in locations.items():
                current = configuration.locations.get(tenant, location)
                if location.epoch >= current.epoch:
                    configuration.locations[tenant] = location

    async def remove_routes(self, max_epochs: Mapping[str, int]) -> None:
        async with self._edit_configuration() as configuration:
            configuration.locations = {
                tenant: location
                for tenant, location in configuration.locations.items()
                if location.epoch > max_epochs.get(tenant, 0)
            }

    async def pause_tenant(self, tenant: str, timeout_seconds: float) -> None:
        await self._console.run_command(f'PAUSE "{tenant}"', timeout_seconds)

    async def resume_tenant(self, tenant: str) -> None:
        with contextlib.suppress(RefusedError):  # It is not paused.
            await self._console.run_command(f'RESUME "{tenant}"')

    async def repair_drift(self) -> set[str]:
        """Reload if a sidecar died between a write and its RELOAD. Return the paused tenants."""
        async with self._edit_configuration() as configuration:
            rows = await self._console.run_command("SHOW DATABASES")
            loaded = {row["name"]: (row["host"], row["port"], row["database"]) for row in rows}
            for tenant, location in configuration.locations.items():
                if loaded.get(tenant) != (location.host, location.port, location.database):
                    await self._console.run_command("RELOAD")
                    break
        return {row["name"] for row in rows if row["paused"]}

    @contextlib.asynccontextmanager
    async def _edit_configuration(self) -> AsyncIterator[Configuration]:
        async with self._lock, self._files.acquire_lock():
            configuration = self._files.read_configuration()
            yield configuration
            if self._files.write_configuration(configuration, self._get_passwords()):
                reach_failpoint("sidecar.before_reload")
                await self._console.run_command("RELOAD")
