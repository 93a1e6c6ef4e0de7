"""A replication client's connection to the current copy of its tenant."""

import asyncio
from dataclasses import dataclass

from tenantshift.gateway.data.acquisition import LOGIN_RETRY_SECONDS, convert_error
from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.backend_login import connect_backend
from tenantshift.gateway.data.errors import BackendError, FatalError
from tenantshift.gateway.data.login import Login
from tenantshift.gateway.data.messages import MAX_LARGE_MESSAGE_BYTES, parse_data_row
from tenantshift.gateway.data.replication.positions import PositionMap
from tenantshift.gateway.data.session import Session
from tenantshift.gateway.interface import TenantTarget, get_boot_time
from tenantshift.protocol.change_feeds import FIRST_EPOCH_SETTING, compute_copy_index
from tenantshift.protocol.errors import TenantNotFoundError, TenantshiftError

RETRY_INTERVAL_SECONDS = 0.05
_FIRST_EPOCH_QUERY = f"SELECT pg_catalog.current_setting('{FIRST_EPOCH_SETTING}', true)".encode()
_PERMANENT_ERROR_PREFIXES = ("42", "22")  # such as a missing REPLICATION attribute


@dataclass(frozen=True)
class Upstream:
    """A WAL sender is outside the pools, because it does not count toward `max_connections`."""

    backend: Backend
    positions: PositionMap

    async def read_message(self) -> tuple[int, bytes]:
        """Like any other reply, the message is held until the primary's lease covers it."""
        message = await self.backend.read_message(MAX_LARGE_MESSAGE_BYTES)
        if (lease := self.backend.target.lease).expiry < get_boot_time():
            async with asyncio.timeout(LOGIN_RETRY_SECONDS):
                await lease.wait_until_valid()
        return message


async def wait_for_cutover(client: Session) -> None:
    async with asyncio.timeout(client.context.settings.queue_timeout_s):
        while client.tenant.is_paused:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)


async def open_upstream(client: Session, login: Login, settings: list[bytes]) -> Upstream:
    """Connect, and repeat the client's `settings`. This waits for a cutover or a short outage."""
    deadline = None
    while True:
        target = None
        try:
            await wait_for_cutover(client)
            deadline = deadline or get_boot_time() + LOGIN_RETRY_SECONDS
            async with asyncio.timeout(LOGIN_RETRY_SECONDS):
                target = await client.tenant.resolve_target()
                await client.tenant.renew_admission(login, target)
            return await _connect_upstream(client, login, target, settings)
        except (TenantshiftError, BackendError, OSError) as error:
            if isinstance(error, BackendError) and error.sqlstate.startswith(
                _PERMANENT_ERROR_PREFIXES
            ):
                raise FatalError(error.sqlstate, str(error)) from None
            if isinstance(error, TenantNotFoundError) or get_boot_time() > (deadline or 0):
                raise convert_error(client.tenant.name, error) from None
            if target:
                client.context.control.report_stale(target)
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)


async def _connect_upstream(
    client: Session, login: Login, target: TenantTarget, settings: list[bytes]
) -> Upstream:
    backend, startup = Backend(target, None), login.startup
    parameters = startup.parameters | {b"replication": b"database"}
    if startup.application_name is not None:
        parameters[b"application_name"] = startup.application_name
    try:
        role_oid = login.admission.role_oid
        await connect_backend(backend, client.context.tls, login.secret, role_oid, parameters)
        row, *_ = await backend.run_queries(_FIRST_EPOCH_QUERY, *settings)
    except BaseException:
        backend.abort()
        raise
    backend.peer, client.peer = client, backend  # Each stops reading while the other is blocked.
    first_epoch = parse_data_row(row)[0].decode(errors="replace")
    return Upstream(backend, PositionMap(compute_copy_index(first_epoch, target.location.epoch)))
