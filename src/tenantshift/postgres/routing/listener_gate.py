"""Lets a copy's listeners subscribe before its other clients learn that it is open.

The delay only spares the listeners a disconnection. Their proof is PostgreSQL's count of the
database's sessions, which also covers direct clients. See journal/design/session-transfer.md.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field

from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.gateways import (
    SUBSCRIPTION_SECONDS,
    ConfirmListeners,
    ExpectListeners,
    GatewayAddress,
)
from tenantshift.protocol.types import CopyId, CopyRole

RETENTION_SECONDS = 300.0

_BASELINE_QUERY = """
SELECT oid::bigint, pg_stat_get_db_sessions(oid), datallowconn FROM pg_database WHERE datname = %s
"""
# A session is counted before it leaves `pg_stat_activity`, so the count is read second.
_OTHER_SESSIONS_QUERY = """
SELECT pid FROM pg_stat_activity
WHERE datid = %s::oid AND backend_type <> 'autovacuum worker' AND pid <> ALL(%s::int[])
    AND NOT (usename = session_user AND starts_with(application_name, %s))
"""
_COUNT_QUERY = "SELECT pg_stat_get_db_sessions(%s::oid)"


@dataclass
class _Expectation:
    gateways: frozenset[GatewayAddress]
    database_oid: int
    session_count: int  # while the database was closed
    created_at: float
    pids: dict[GatewayAddress, list[int]] = field(default_factory=dict)
    has_all_pids: asyncio.Event = field(default_factory=asyncio.Event)
    is_closed: bool = False  # to further PIDs
    verification: asyncio.Task[bool] | None = None


class ListenerGate:
    def __init__(self, driver: PostgresDriver) -> None:
        self._driver = driver
        self._server = driver.server
        self._expectations: dict[CopyId, _Expectation] = {}

    async def expect_listeners(self, request: ExpectListeners) -> None:
        copy, now = request.copy, asyncio.get_running_loop().time()
        self._expectations = {
            key: item
            for key, item in self._expectations.items()
            if key != copy and now - item.created_at < RETENTION_SECONDS
        }
        if not request.gateways:
            return
        rows = await self._server.fetch_rows(_BASELINE_QUERY, self._driver.names.get_name(copy))
        is_active = self._driver.ledger.state.get_role(copy) is CopyRole.ACTIVE
        for oid, count, allows_connections in rows:
            if not (is_active and allows_connections):
                self._expectations[copy] = _Expectation(
                    frozenset(request.gateways), oid, count, now
                )

    async def wait_for_listeners(self, copy: CopyId, gateway: GatewayAddress | None) -> None:
        """Delay the location of the open `copy`, unless `gateway` has listeners to subscribe."""
        if (expectation := self._expectations.get(copy)) and gateway not in expectation.gateways:
            await self._await_verification(expectation)

    async def confirm_listeners(self, request: ConfirmListeners) -> bool:
        expectation = self._expectations.get(request.copy)
        if not (expectation and request.gateway in expectation.gateways):
            return False
        if not expectation.is_closed:
            expectation.pids[request.gateway] = request.pids
        if len(expectation.pids) == len(expectation.gateways):
            expectation.has_all_pids.set()
        is_verified = await self._await_verification(expectation)
        return is_verified and expectation.pids.get(request.gateway) == request.pids

    async def _await_verification(self, expectation: _Expectation) -> bool:
        if expectation.verification is None:
            expectation.verification = asyncio.create_task(self._verify_sessions(expectation))
        return await asyncio.shield(expectation.verification)

    async def _verify_sessions(self, expectation: _Expectation) -> bool:
        """Return whether the listeners are the only sessions that the open database has had."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SUBSCRIPTION_SECONDS):
                await expectation.has_all_pids.wait()
        expectation.is_closed = True
        oid, pids = (
            expectation.database_oid,
            [pid for item in expectation.pids.values() for pid in item],
        )
        with contextlib.suppress(TenantshiftError):
            if not await self._server.fetch_rows(
                _OTHER_SESSIONS_QUERY, oid, pids, APPLICATION_NAME
            ):
                (count,) = await self._server.fetch_column(_COUNT_QUERY, oid)
                return bool(count == expectation.session_count + len(pids))
        return False
