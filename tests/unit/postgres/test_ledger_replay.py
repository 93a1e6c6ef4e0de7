"""The stored log has only accepted records, even if this version would refuse them."""

from unittest.mock import AsyncMock

import msgspec

from tenantshift.handoff.records import FloorsPruned, KeyGenerated
from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.state.ledger_store import read_ledger


async def test_log_of_an_earlier_version_with_a_repeated_record_is_replayed():
    records = [FloorsPruned({}, 7), FloorsPruned({}, 7), KeyGenerated(b"key")]
    snapshot, *log = map(msgspec.msgpack.encode, [LedgerState(), *records])
    session = AsyncMock(**{"fetch_rows.return_value": [(snapshot, len(log), log)]})

    ledger, _ = await read_ledger(session)

    assert (ledger.state.pruned_revision, ledger.state.server_key) == (7, b"key")
