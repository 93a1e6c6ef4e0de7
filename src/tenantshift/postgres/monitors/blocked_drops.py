"""Reports a DROP DATABASE that waits without an error, until every process has closed its files."""

from tenantshift.concurrency.supervision import TASK_FAILING
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.problems import Problem

MIN_REPORTED_SECONDS = 10

_WAITING_DROPS_QUERY = f"""
SELECT query FROM pg_stat_activity
WHERE wait_event = 'ProcSignalBarrier' AND application_name = current_setting('application_name')
    AND usename = session_user AND query_start < now() - interval '{MIN_REPORTED_SECONDS} s'
"""


async def report_blocked_drops(server: PostgresServer, problems: ProblemBoard) -> None:
    found = [
        Problem(
            kind=TASK_FAILING,
            message=f"{statement} waits for a PostgreSQL process that does not respond",
            next_step='resume or end the process that PostgreSQL logs as "still waiting for '
            'backend with PID"',
        )
        for statement in await server.fetch_column(_WAITING_DROPS_QUERY)
    ]
    problems.set_problems("drops", found)
