"""Grants the gateways their quotas, stores them for the next agent, and reclaims silent ones'."""

import asyncio
from collections.abc import Iterator

import msgspec

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.routing.quota_table import QUOTA_SECONDS, QuotaRecord, QuotaTable
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import ListQuotaHolders, QuotaGrant, RenewQuota
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ConnectionUsage

GATEWAY_CONNECTION_FRACTION = 0.75
"""The gateways' part of `max_connections`. The rest is for moves, app servers and operators."""
SILENCE_SECONDS = 1.5
"""A gateway without a renewal for this long is asked whether it still holds its quota."""
CHECK_INTERVAL_SECONDS = 5.0
MAX_UNREPORTED_WAIT_SECONDS = 5.0

# The quotas end with the primary's run, so they need no WAL, and no wait for a standby.
_TABLE = """CREATE UNLOGGED TABLE IF NOT EXISTS tenantshift.gateway_quotas (
    start_time bigint PRIMARY KEY, records text NOT NULL)"""
_LOCAL_COMMIT = "SET LOCAL synchronous_commit = off"
_LOAD_QUERY = """
SELECT current_setting('max_connections')::int,
    (SELECT records FROM tenantshift.gateway_quotas WHERE start_time = %s)
"""
_CLIENT_PIDS_QUERY = """
SELECT pid FROM pg_stat_activity LEFT JOIN pg_roles r ON r.oid = usesysid
WHERE backend_type = 'client backend' AND rolsuper IS NOT true
"""


class ConnectionBudget:
    def __init__(
        self, name: str, server: PostgresServer, gateways: GatewayClient, problems: ProblemBoard
    ) -> None:
        self._name = name
        self._server = server
        self._gateways = gateways
        self._problems = problems
        self._get_time = asyncio.get_running_loop().time
        self._table: QuotaTable | None = None
        self._checked_at = 0.0
        self._storage_lock = asyncio.Lock()
        self._reported_pids: dict[int, list[int]] = {}  # by process ID
        self._possible_pids: dict[int, set[int]] = {}
        """By the ID of an expired process: the PIDs of the backends that may belong to it."""

    async def renew_quota(self, request: RenewQuota) -> QuotaGrant:
        server = self._server
        if request.start_time != server.start_time:
            raise UnavailableError(f"the primary with start_time={request.start_time} has ended")
        table = await self._load_table()
        count, reserved_count = table.renew_quota(request, self._get_time())
        self._reported_pids[request.process_id] = request.pids
        self._possible_pids.pop(request.process_id, None)
        if count > request.held_count or reserved_count > request.reserved_count:
            await self._store_table(table)  # This fails on a superseded agent.
        age_seconds = self._get_time() - server.confirmed_at
        return QuotaGrant(count, reserved_count, QUOTA_SECONDS - age_seconds)

    async def _load_table(self) -> QuotaTable:
        if self._table:
            return self._table
        async with self._storage_lock:
            if self._table is None:
                server = self._server
                removal = "DELETE FROM tenantshift.gateway_quotas WHERE start_time <> "
                await server.execute(_LOCAL_COMMIT, _TABLE, f"{removal}{server.start_time:d}")
                ((limit, stored),) = await server.fetch_rows(_LOAD_QUERY, server.start_time)
                records = msgspec.json.decode(stored or "[]", type=list[QuotaRecord])
                budget = int(limit * GATEWAY_CONNECTION_FRACTION)
                self._table = QuotaTable(budget, records, self._get_time())
            return self._table

    async def _store_table(self, table: QuotaTable) -> None:
        async with self._storage_lock:
            records = quote_literal(msgspec.json.encode(list(table.records.values())).decode())
            await self._server.execute(
                _LOCAL_COMMIT,
                f"INSERT INTO tenantshift.gateway_quotas VALUES ({self._server.start_time:d}, "
                f"{records}) ON CONFLICT (start_time) DO UPDATE SET records = excluded.records",
            )

    async def reclaim_quotas(self) -> None:
        if table := self._table:
            silent = self._list_due_checks(table)
            await gather_all(self._check_holder(table, record) for record in silent)
            await self._count_remaining_backends(table)
            self._problems.set_problems("connection budget", self._list_problems(table))

    def _list_due_checks(self, table: QuotaTable) -> list[QuotaRecord]:
        """Return the silent processes. Only those whose address answers are checked every time."""
        now, records = self._get_time(), table.records.values()
        silent = [record for record in records if now - record.renewed_at > SILENCE_SECONDS]
        answering = {record.gateway for record in records if record not in silent}
        if is_due := now - self._checked_at > CHECK_INTERVAL_SECONDS:
            self._checked_at = now
        return [r for r in silent if not r.has_ended and (is_due or r.gateway in answering)]

    async def _check_holder(self, table: QuotaTable, record: QuotaRecord) -> None:
        sequence, request = record.sequence, ListQuotaHolders(self._name)
        process_ids = await self._gateways.list_quota_holders(record.gateway, request)
        is_unchanged = record.sequence == sequence
        if process_ids is not None and record.process_id not in process_ids and is_unchanged:
            table.end_processes([record])

    async def _count_remaining_backends(self, table: QuotaTable) -> None:
        """A backend may be an expired process's if it existed then, and no other has claimed it."""
        now = self._get_time()
        expired = [
            (record, record.sequence)
            for record in table.records.values()
            if record.is_expired(now) and not 0 < record.charge == record.reserved_count
        ]
        if not expired:
            return
        pids = set(await self._server.fetch_column(_CLIENT_PIDS_QUERY))
        for record, sequence in expired:
            if record.sequence == sequence:
                possible = self._possible_pids.setdefault(record.process_id, set(pids))
                possible &= pids
                for process_id, reported in self._reported_pids.items():
                    if process_id != record.process_id:
                        possible.difference_update(reported)
                table.limit_charge(record, len(possible))
        known = {record.process_id for record in table.records.values()}
        for by_process in (self._reported_pids, self._possible_pids):
            for process_id in by_process.keys() - known:
                del by_process[process_id]

    def list_expired_pids(self) -> set[int]:
        """Return the last reported backends of the gateways whose quotas have expired."""
        records, now = self._table.records.values() if self._table else (), self._get_time()
        expired_ids = (record.process_id for record in records if record.is_expired(now))
        return {pid for item in expired_ids for pid in self._reported_pids.get(item, ())}

    def get_usage(self) -> ConnectionUsage | None:
        if not (self._table and self._table.records):
            return None
        records, now = self._table.records.values(), self._get_time()
        usages = [record.usage for record in records if not record.is_expired(now)]
        return ConnectionUsage(
            budget=self._table.budget,
            gateway_count=len(usages),
            backend_count=sum(usage.backend_count for usage in usages),
            idle_backend_count=sum(usage.idle_count for usage in usages),
            withheld_count=sum(record.charge for record in records if record.is_expired(now)),
            waiting_client_count=sum(usage.waiting_count for usage in usages),
            longest_wait_seconds=round(max((u.longest_wait_seconds for u in usages), default=0), 3),
            write_slowdowns=self._gateways.list_write_slowdowns(),
        )

    def _list_problems(self, table: QuotaTable) -> Iterator[Problem]:
        usage, now = self.get_usage(), self._get_time()
        if usage is None or usage.longest_wait_seconds < MAX_UNREPORTED_WAIT_SECONDS:
            return
        message = (
            f"{usage.waiting_client_count} client(s) have waited up to "
            f"{usage.longest_wait_seconds:.0f} s for a backend on {self._name}, where the gateways "
            f"use {usage.backend_count} of {usage.budget} connections"
        )
        next_step = "end long transactions, or raise max_connections or the limits under [gateway]"
        if silent := sorted({r.gateway.sql for r in table.records.values() if r.is_expired(now)}):
            message += f", and {usage.withheld_count} are withheld for {', '.join(silent)}"
            next_step = "start or reconnect that gateway, or remove it from the fleet file"
        yield Problem(kind="clients_queued", message=message, next_step=next_step)
