import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.wal import WriteAheadLog
from tenantshift.replication.wal_format import LogEntry, WalHeader


async def test_entry_that_is_not_applied_stops_the_log_even_if_the_caller_continues():
    """A standby applies entries in RPC handlers, whose exceptions are only logged."""
    state_machine = Mock(get_checkpoint_position=lambda: EMPTY_LOG_POSITION)
    state_machine.apply_entry.side_effect = ValueError("a record of a later release")
    wal = WriteAheadLog(AsyncMock(), WalHeader("db-0", 1, b"12345678", 1 << 20))
    log = LocalLog(wal, state_machine, [LogEntry(LogPosition(1, 1), [b"record"])])
    task = asyncio.create_task(log.run())
    with pytest.raises(ValueError):
        log.commit_through(1)
    with pytest.RaisesGroup(ValueError):
        await asyncio.wait_for(task, 10)
