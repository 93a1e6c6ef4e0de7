"""Brings a tenant's gateway clients to a point without transactions and advisory locks.

The fence alone keeps writes safe. The pause only spares clients errors, so a gateway that does not
answer is left out. See gateway-control-plane.md and long-reports.md in journal/design/.
"""

import asyncio
from collections.abc import Mapping, Sequence

from tenantshift.concurrency.tasks import gather_all, gather_pair
from tenantshift.postgres.fencing.advisory_locks import AdvisoryLocks, describe_holder
from tenantshift.postgres.fencing.write_fence import Fence, compute_grace_seconds
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.errors import CutoverBlockedError, MoveWaitingError
from tenantshift.protocol.gateways import (
    MAX_REPORT_SECONDS,
    DrainListeners,
    EndSessions,
    ExpectListeners,
    GatewayAddress,
    PauseSessions,
    PrepareSessions,
)
from tenantshift.protocol.network import Network
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, MoveParameters, ServerEndpoint

STEP_SECONDS = 0.2
"""How long a gateway waits for open transactions before the lock holders are read again."""
LOCK_STEP_SECONDS = 0.005
"""The same once a holder has been seen: the sessions that wait for its lock stay busy."""
SAMPLE_INTERVAL_SECONDS = 0.002
MIN_REPORT_SECONDS = 1.25
"""A transaction without writes is a report at this age, or at the grace if that is shorter."""
HOLD_INTERVAL_SECONDS = 0.05
"""Time between two requests to the gateways while they hold reports or takers of locks."""
WAIT_REPORT_SECONDS = 2.0
"""A wait for reports is interrupted after this time, so that `status` shows it."""
MAX_REPORT_WAIT_SECONDS = 2.5 * MAX_REPORT_SECONDS
"""One report may end before its start was seen, and a second while the third is held."""
REQUEST_TIMEOUT_SECONDS = 1.0

_READERS_QUERY = """
SELECT pid, xact_start, extract(epoch FROM clock_timestamp() - xact_start)::float,
    CASE WHEN state = 'active' AND query_start < now() - make_interval(secs => %s) THEN query
    ELSE '' END
FROM pg_stat_activity
WHERE datname = %s AND pid <> ALL(%s::int[]) AND backend_type = 'client backend'
    AND xact_start IS NOT NULL AND backend_xid IS NULL AND wait_event IS DISTINCT FROM 'advisory'
"""

ListenerPids = Mapping[GatewayAddress, list[int]]


class ClientPause:
    """Each `own_pids` are the export's sessions in the tenant's database."""

    def __init__(
        self,
        server: PostgresServer,
        network: Network,
        gateways: GatewayClient,
        move: MoveParameters,
        database: str,
    ) -> None:
        self._server = server
        self._client = ServerClient(network)
        self._gateways = gateways
        self._move = move
        self._database = database
        self._locks = AdvisoryLocks(server, database, move.ends_blocking_sessions)
        self._grace_seconds = compute_grace_seconds(move)
        self._get_time = asyncio.get_running_loop().time
        self._first_report_at: float | None = None

    async def wait_for_clients(self, own_pids: Sequence[int]) -> None:
        """Raise `MoveWaitingError` if a pause would stop the tenant's other clients in vain."""
        await self._gateways.standby_grants.drain_readers(self._move)
        await self._check_locks_are_brief()
        await self._wait_for_reports(own_pids)
        await self._check_transactions(own_pids)

    def _create_fence(self, spared_pids: Sequence[int]) -> Fence:
        return Fence(self._server, self._database, spared_pids, self._move.ends_blocking_sessions)

    async def _check_transactions(self, ignored_pids: Sequence[int]) -> None:
        fence = self._create_fence(ignored_pids)
        if blocker := await fence.find_long_transaction(self._grace_seconds):
            raise CutoverBlockedError(f"the cutover waits, because {blocker}")

    async def _prepare_sessions(
        self, reports: dict[int, str], lock_holder_pids: list[int] | None = None
    ) -> bool:
        """Return whether a gateway asks the cutover to wait for a report."""
        request = PrepareSessions(self._move.source_copy, reports, lock_holder_pids)
        addresses = self._gateways.list_serving_gateways(request.copy)
        calls = (self._gateways.try_call(address, request, STEP_SECONDS) for address in addresses)
        return any(await gather_all(calls))

    async def _check_locks_are_brief(self) -> None:
        """Wait for the present holders. An escalated move lets no others follow them."""
        deadline, holders = self._get_time() + self._grace_seconds, await self._locks.list_holders()
        while holders:
            if self._get_time() > deadline:
                holder = describe_holder(min(holders))
                raise CutoverBlockedError(f"the cutover waits, because {holder}")
            if self._move.is_escalated:
                await self._prepare_sessions({}, sorted({holder.pid for holder in holders}))
                await asyncio.sleep(HOLD_INTERVAL_SECONDS)
                holders = await self._locks.list_holders()
            else:
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
                holders &= await self._locks.list_holders()

    async def _wait_for_reports(self, own_pids: Sequence[int]) -> None:
        """Return once the gateways hold the next reports, and those that ran have ended."""
        if not self._gateways.list_serving_gateways(self._move.source_copy):
            return
        min_age = min(MIN_REPORT_SECONDS, self._grace_seconds)
        started_at, watched, lock_holder_pids = self._get_time(), None, None
        if self._move.is_escalated:
            lock_holder_pids = list[int]()
        while not self._move.ends_blocking_sessions:
            parameters = min_age / 2, self._database, list(own_pids)
            rows = await self._server.fetch_rows(_READERS_QUERY, *parameters)
            ages, now = {(pid, start): age for pid, start, age, _ in rows}, self._get_time()
            reports = {pid: age for (pid, _), age in ages.items() if age >= min_age}
            # A younger transaction can be the start of a report.
            watched = {key for key in ages if watched is None or key in watched}
            if watched and not reports:
                await asyncio.sleep(min(HOLD_INTERVAL_SECONDS, (now - started_at) / 4))
                continue
            if reports:
                await self._check_transactions([*own_pids, *reports])
                self._first_report_at = self._first_report_at or now
                is_late = now - self._first_report_at > MAX_REPORT_WAIT_SECONDS
                if is_late or max(reports.values()) > MAX_REPORT_SECONDS:
                    return
            queries = {pid: query for pid, _, _, query in rows if pid in reports}
            if not await self._prepare_sessions(queries, lock_holder_pids):
                return
            if reports and now - started_at > WAIT_REPORT_SECONDS:
                pid = max(reports, key=reports.__getitem__)
                raise MoveWaitingError(
                    f"the cutover waits, because the transaction of pid {pid} has been open for "
                    f"{reports[pid]:.1f} s without a write; the gateways hold the next such reports"
                )
            watched = None
            await asyncio.sleep(HOLD_INTERVAL_SECONDS)

    async def pause_clients(self) -> ListenerPids:
        """Return once no paused session is in a transaction, and no lock or prepared one is left.

        A holder keeps running, so that it can unlock. After an error the gateways stay paused until
        the cutover has ended.
        """
        copy, locks, grace_seconds = self._move.source_copy, self._locks, self._grace_seconds
        self._gateways.standby_grants.check_no_grant(copy)
        deadline = self._get_time() + grace_seconds
        addresses = self._gateways.list_serving_gateways(copy)
        admitted_pids: list[int] = []
        step_seconds = min(STEP_SECONDS, grace_seconds)
        max_pause_seconds = self._move.max_write_pause_ms / 1000 if self._move.is_escalated else 0
        if not addresses:
            await locks.end_waiters()
        while addresses:
            request = PauseSessions(copy, step_seconds, admitted_pids, max_pause_seconds)
            calls = (self._gateways.try_call(item, request, step_seconds) for item in addresses)
            answers, _ = await gather_pair(gather_all(calls), locks.end_waiters())
            results = zip(addresses, answers, strict=True)
            replies = {address: reply for address, reply in results if reply is not None}
            addresses, is_idle = list(replies), all(reply.is_idle for reply in replies.values())
            holders, has_endable_holder, blocker = await locks.read_lock_state()
            is_late = self._get_time() > deadline
            is_ready = is_idle and not (holders or admitted_pids or blocker)
            if is_ready or (is_late and locks.ends_sessions):
                if has_endable_holder:
                    ending = EndSessions(copy)
                    await gather_all(self._gateways.try_call(item, ending, 0) for item in addresses)
                    return {}
                return {
                    a: reply.listener_pids for a, reply in replies.items() if reply.listener_pids
                }
            if is_late:
                raise CutoverBlockedError(
                    (describe_holder(min(holders)) if holders else blocker)
                    or f"a transaction through a gateway stayed open for over {grace_seconds:g} s"
                )
            if holders or blocker:
                step_seconds = LOCK_STEP_SECONDS
            admitted_pids = sorted({holder.pid for holder in holders})
        return {}

    async def block_writes(self, own_pids: Sequence[int], listeners: ListenerPids) -> None:
        """Fence the database. The listeners are ended last, once they have every notification."""
        move, fence = self._move, self._create_fence(own_pids)
        if not listeners:
            fencing = fence.block_writes(self._grace_seconds, awaits_lock=True)
            await gather_all([fencing, self._expect_listeners(move.target, move.target_copy, [])])
            return
        spared_pids = [*own_pids, *(pid for pids in listeners.values() for pid in pids)]
        await self._create_fence(spared_pids).block_writes(self._grace_seconds, awaits_lock=True)
        replies = await gather_all(
            self._gateways.try_call(address, DrainListeners(move.source_copy, pids), 0)
            for address, pids in listeners.items()
        )
        # A listener that its gateway has not held could have notified the others since.
        gateways = list(listeners) if all(replies) else []
        await gather_all(
            [
                fence.block_writes(self._grace_seconds),
                self._expect_listeners(move.source, move.source_copy, gateways),
                self._expect_listeners(move.target, move.target_copy, gateways),
            ]
        )

    async def _expect_listeners(
        self, server: ServerEndpoint, copy: CopyId, gateways: list[GatewayAddress]
    ) -> None:
        request = ExpectListeners(
            copy, gateways, server=server.name, incarnation=server.incarnation
        )
        await self._client.call(server, request, REQUEST_TIMEOUT_SECONDS)
