"""Ends all client connections of one tenant."""

import asyncio
import contextlib

from tenantshift.pgbouncer.instance.batches import Rows
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.protocol.errors import TenantshiftError, UnavailableError

POLL_INTERVAL_SECONDS = 0.005


def identify_socket(row: dict[str, str]) -> tuple[str, str, str]:
    return row["ptr"], row["addr"], row["port"]


def _list_logins(rows: Rows, tenant: str | None = None) -> set[tuple[str, str, str]]:
    logins = (row for row in rows if row["state"] == "cl_login")
    return {identify_socket(row) for row in logins if tenant in (None, row["database"])}


class ClientDisconnector:
    """Before PgBouncer 1.26.2, a client that is logging in keeps a pointer to the pool that KILL
    frees, which may then become another tenant's. So the tenant stays disabled, which rejects such
    a login before it uses the pool, until those clients are gone.
    """

    def __init__(self, console: Console) -> None:
        self._console = console
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._logins: dict[str, set[tuple[str, str, str]]] = {}

    @property
    def is_idle(self) -> bool:
        return not self._tasks

    async def disconnect_clients(self, tenant: str) -> None:
        """Also discards the tenant's cached server parameters, and leaves it paused."""
        if task := self._tasks.pop(tenant, None):
            task.cancel()
        rows = None
        try:
            commands = [f'DISABLE "{tenant}"', f'KILL "{tenant}"', "SHOW SOCKETS"]
            *_, rows = await self._console.run_batch(commands)
            if rows is None:
                raise UnavailableError(f"PgBouncer refused SHOW SOCKETS after KILL of {tenant=}")
            self._logins.setdefault(tenant, set()).update(_list_logins(rows, tenant))
            if not self._logins[tenant]:
                await self._enable_tenant(tenant)
        finally:
            if rows is None or tenant in self._logins:
                enabling = self._enable_after_logins(tenant, is_list_complete=rows is not None)
                self._tasks[tenant] = asyncio.create_task(enabling)

    async def _enable_after_logins(self, tenant: str, is_list_complete: bool) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(TenantshiftError):
                current = _list_logins(await self._console.run_command("SHOW SOCKETS"))
                if not is_list_complete:
                    self._logins[tenant], is_list_complete = current, True
                if self._logins[tenant].isdisjoint(current):
                    await self._enable_tenant(tenant)
                    del self._tasks[tenant]
                    return

    async def _enable_tenant(self, tenant: str) -> None:
        await self._console.run_batch([f'ENABLE "{tenant}"'])
        del self._logins[tenant]
