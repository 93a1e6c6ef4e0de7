"""The timing of `SessionCloser`, in virtual time."""

import asyncio
from unittest import mock

from tenantshift.pgbouncer.instance import sessions
from tenantshift.postgres.transfer.export import GRACE_FRACTION
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.poolers import BusyBackend, EndIdleBackends, GetBusyBackends, PauseTenant
from tenantshift.protocol.types import CopyId, DriverName
from tests.unit.router.harness import run_in_virtual_time

HOLDER_PID, WAITER_PID = 1, 2


@run_in_virtual_time
async def test_idle_lock_holder_is_ended_within_the_default_wait_of_a_cutover(monkeypatch):
    """ci-17"""
    clients = {HOLDER_PID: mock.MagicMock(), WAITER_PID: mock.MagicMock()}
    pids, get_time = set(clients), asyncio.get_running_loop().time

    async def call_agent(source, query, timeout_seconds):
        if isinstance(query, GetBusyBackends):
            return {WAITER_PID: BusyBackend(False, "start", True)} if HOLDER_PID in pids else {}
        assert isinstance(query, EndIdleBackends)
        assert (query.pids, query.other_pids) == ([HOLDER_PID], [WAITER_PID])
        pids.remove(HOLDER_PID)
        return None

    async def run_command(command):
        if command == 'RECONNECT "acme"':
            assert pids == {WAITER_PID}
            pids.clear()
        row = {"database": "acme", "state": "active", "request_time": ""}
        return [row | {"link": str(pid), "remote_pid": str(pid)} for pid in pids]

    closer = sessions.SessionCloser(mock.Mock(call=call_agent), mock.Mock(run_command=run_command))
    monkeypatch.setattr(closer, "_find_clients", mock.AsyncMock(return_value=clients))
    monkeypatch.setattr(sessions, "has_unread_data", lambda client: False)
    seconds = DRIVERS[DriverName.POSTGRES].default_max_write_pause_ms / 1000 * GRACE_FRACTION
    request = PauseTenant(CopyId("acme", 1), mock.Mock(), seconds)

    assert await closer.end_sessions(request, get_time() + seconds)
    assert not pids
