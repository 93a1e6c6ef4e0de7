"""Reports a postmaster that admits no session, through a session that is already open.

An adopted server has no supervisor to detect that. A login probe would also fail on a busy host.
"""

import contextlib

from tenantshift.concurrency.supervision import TASK_FAILING
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.postmaster_faults import PostmasterFault
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.problems import Problem

MIN_SAMPLE_COUNT = 3

_FILE_QUERY = "SELECT coalesce(pg_read_binary_file(%s, 0, 8192, true), '')"
_NEXT_STEPS = {
    PostmasterFault.SUSPENDED: "send SIGCONT to the postmaster, or detach its debugger",
    PostmasterFault.SHUTTING_DOWN: "run `pg_ctl stop -m fast`, which ends the agents' sessions",
}


async def _read_fault(session: SqlSession) -> PostmasterFault | None:
    # A security policy can deny access to /proc, and the lock file can be incomplete.
    with contextlib.suppress(SqlError, ValueError):
        pid, *lines = (await session.fetch_value(_FILE_QUERY, "postmaster.pid")).splitlines()
        process_status = await session.fetch_value(_FILE_QUERY, f"/proc/{int(pid)}/status")
        if b"\nstate:\tt" in process_status.lower():
            return PostmasterFault.SUSPENDED
        if b"stopping" in lines:
            return PostmasterFault.SHUTTING_DOWN
    return None


class PostmasterMonitor:
    def __init__(self, server: PostgresServer, problems: ProblemBoard) -> None:
        self._server = server
        self._problems = problems
        self._fault_count = 0

    async def check_postmaster(self) -> None:
        """Report a fault after `MIN_SAMPLE_COUNT` consecutive samples, and clear it after one."""
        if not self._server.capabilities.is_superuser:
            return
        async with self._server.borrow_session() as session:
            fault = await _read_fault(session)
        self._fault_count = self._fault_count + 1 if fault else 0
        problems = []
        if fault and self._fault_count >= MIN_SAMPLE_COUNT:
            message = f"{fault}, so logins fail"
            problems = [Problem(kind=TASK_FAILING, message=message, next_step=_NEXT_STEPS[fault])]
        self._problems.set_problems("postmaster", problems)
