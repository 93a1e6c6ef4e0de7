import asyncio

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.records import DeferralsEnded
from tenantshift.postgres.state.ledger_store import LedgerStore
from tenantshift.protocol.types import LogPosition


class SlowStandbySession:
    """Its standby advances at every query, and never reaches the record."""

    flush_lsn = 0
    is_connected = True

    async def commit_and_query(self, statements, query):
        return await self.fetch_rows(query)

    async def fetch_rows(self, query):
        self.flush_lsn += 1
        self.is_connected &= "pg_terminate_backend" not in query
        return [("1/0", "7", f"0/{self.flush_lsn:X}", "false")] * self.is_connected


async def test_record_does_not_wait_for_a_slow_standby_without_limit():
    store = LedgerStore(SlowStandbySession(), LocalLedger(), LogPosition(1, 0))
    assert await asyncio.wait_for(store.append_record(DeferralsEnded(), []), 30) == 0
