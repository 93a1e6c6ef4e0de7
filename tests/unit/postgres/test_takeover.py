"""An agent judges the other agent's activity by its own monotonic clock."""

import itertools

import pytest

from tenantshift.postgres.failover import takeover
from tenantshift.postgres.state.ledger_store import StoredIdentity
from tenantshift.protocol.types import LogPosition


class SteppedClockSession:
    """After the server's clock has stepped back, every query looks recent."""

    def __init__(self, query_start_times):
        self._query_start_times = query_start_times

    async def fetch_rows(self, query, *parameters):
        return [(4321, next(self._query_start_times))]

    async def fetch_value(self, query, *parameters):
        return True


@pytest.mark.parametrize(
    ("query_start_times", "stored_generation", "expected"),
    [
        (itertools.repeat(600), 7, False),
        (itertools.count(), 7, True),
        (itertools.repeat(600), 8, True),
    ],
)
async def test_only_a_new_query_or_generation_shows_activity(
    monkeypatch, query_start_times, stored_generation, expected
):
    async def read_identity(session):
        return StoredIdentity(None, LogPosition(stored_generation, 0))

    monkeypatch.setattr(takeover, "read_identity", read_identity, raising=False)
    monkeypatch.setattr(takeover, "FAILURE_TIMEOUT_SECONDS", 0.2)
    session = SteppedClockSession(query_start_times)
    assert await takeover.is_generation_active(session, 7) is expected
