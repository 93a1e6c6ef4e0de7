"""Makes each promotion of a server that `up` did not start wait for the gateways' leases.

PostgreSQL runs `recovery_end_command` after a standby has stopped streaming, and before it accepts
a write, whichever tool promotes it. A lease starts before a synchronous commit, which the standby
received before it stopped. So every lease has expired after a sleep of one lease's duration.

The command first closes the replication gate, and ends the postmaster's WAL senders. A diverged
standby could otherwise confirm commits that it lacks, until an agent has made the new primary leave
the WAL segment of the fork.
"""

import asyncio
import contextlib
import re
import shlex
from collections.abc import Mapping
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.failover.gate_monitor import OPEN_START
from tenantshift.postgres.failover.primary_lease import PrimaryConfirmer
from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.server_files import build_program_statement
from tenantshift.postgres.fencing.start_gate import build_closing_command
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_with_timeout
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import SettingsManager, read_settings_manager
from tenantshift.protocol.postgres import LEASE_ROLE, PRIMARY_LEASE_SECONDS
from tenantshift.protocol.problems import Problem

SETTING = "recovery_end_command"
DELAY_COMMAND = f"sleep {PRIMARY_LEASE_SECONDS}"
CLOSING_PREFIX = (
    f"{build_closing_command(Audience.REPLICATION)}; p=$(head -n 1 postmaster.pid); kill -HUP $p; "
    "for c in $(cat /proc/$p/task/$p/children); do "
    "grep -qs walsender /proc/$c/cmdline && kill $c; done; "
)
INSTANCE_TIMEOUT_SECONDS = 5.0
RELOAD_POLL_COUNT = 20
RELOAD_POLL_SECONDS = 0.05

_DELAY_PATTERN = re.compile(r"sleep (\d+)\s*($|;|&&)")
# Patroni removes recovery settings from `postgresql.auto.conf`, but accepts them in this file.
_PATRONI_FILE_QUERY = f"""
SELECT path, EXISTS (SELECT FROM pg_file_settings WHERE (name, setting) = ('{SETTING}', %s))
FROM regexp_replace(current_setting('config_file'), '[.]conf$', '.base.conf') path
WHERE (pg_stat_file(path, true)).size IS NOT NULL
"""


def has_promotion_delay(command: str) -> bool:
    match = _DELAY_PATTERN.match(command.removeprefix(CLOSING_PREFIX))
    return match is not None and int(match[1]) >= PRIMARY_LEASE_SECONDS


def add_promotion_delay(command: str) -> str:
    """Return `command` with the closing prefix and the delay, each once."""
    command = "" if command == DELAY_COMMAND else command.removeprefix(CLOSING_PREFIX)
    if not has_promotion_delay(command):
        command = f"{DELAY_COMMAND}; {command or 'true'}"
    return CLOSING_PREFIX + command


def is_interruptible(command: str) -> bool:
    """PostgreSQL exits if a signal has ended the last part of `command`."""
    rest = command.removeprefix(f"{CLOSING_PREFIX}{DELAY_COMMAND}; ")
    return rest != command and bool(rest.strip())


def build_interruption_command(startup_pid: int) -> str:
    """Return a shell command that ends the delay of the startup process `startup_pid`."""
    return (
        f"for s in $(cat /proc/{startup_pid}/task/{startup_pid}/children); do "
        "for c in $(cat /proc/$s/task/$s/children); do "
        f"test \"$(tr '\\0' ' ' < /proc/$c/cmdline)\" = '{DELAY_COMMAND} ' && kill $c; "
        "done; done 2> /dev/null; true"
    )


class PromotionDelayMonitor:
    """Grants no lease while a listed instance answers, and does not accept the delay."""

    def __init__(
        self,
        server: PostgresServer,
        host: PrimaryHost,
        confirmer: PrimaryConfirmer,
        problems: ProblemBoard,
    ) -> None:
        self._server = server
        self._host = host
        self._confirmer = confirmer
        self._problems = problems

    async def start(self) -> None:
        """Check the standbys before the server's first lease. After a failover, do not wait."""
        (command,) = await self._server.fetch_column(f"SHOW {SETTING}")
        if not has_promotion_delay(command):
            await self._check_instances()

    async def monitor_instances(self) -> None:
        error = self._confirmer.role_error
        problem = Problem(
            kind="lease_role_missing",
            message=f"a gateway cannot renew its lease while no agent runs: {error}",
            next_step=f"remove that cause, so that the agent can provide {LEASE_ROLE}",
        )
        self._problems.set_problems("lease_role", [problem] if error else [])
        await self._check_instances()

    async def _check_instances(self) -> None:
        problems = []
        async with self._server.borrow_session() as session:
            manager = await read_settings_manager(session)
            is_synchronous = await session.fetch_value("SHOW synchronous_standby_names")
            if is_synchronous and session.is_superuser and not manager.is_launched:
                results = await gather_all(
                    self._check_standby(address, parameters, manager)
                    for address, parameters in self._host.other_hosts.items()
                )
                problems = [problem for problem in results if problem]
                if not any(problem.is_critical for problem in problems):
                    # Its clones inherit the setting, and it can become a standby.
                    await _install_delay(session, manager)
        self._problems.set_problems("promotion_delay", problems)
        await self._confirmer.set_suspension(any(problem.is_critical for problem in problems))

    async def _check_standby(
        self, address: str, parameters: Mapping[str, Any], manager: SettingsManager
    ) -> Problem | None:
        parameters = {**parameters, "target_session_attrs": "standby"}
        with contextlib.suppress(SessionLostError):
            async with connect_with_timeout(parameters, INSTANCE_TIMEOUT_SECONDS) as session:
                if command := await _install_delay(session, manager):
                    next_step = manager.describe_recovery_change(SETTING, command)
                    if has_promotion_delay(await session.fetch_value(f"SHOW {SETTING}")):
                        return Problem(
                            kind=OPEN_START,
                            message=f"the {SETTING} of the standby {address} does not close "
                            "replication, so a diverged standby could confirm its commits",
                            next_step=next_step,
                            blocks_imports=True,
                        )
                    return Problem(
                        kind="promotion_delay_missing",
                        message=f"the {SETTING} of the standby {address} does not begin with "
                        f"`{DELAY_COMMAND}`, so a gateway could read old data after its promotion, "
                        "and queues this server's transactions",
                        next_step=next_step,
                        is_critical=True,
                        blocks_imports=True,
                    )
        return None


async def _install_delay(session: SqlSession, manager: SettingsManager) -> str | None:
    """Return the required command if the instance's configuration overrides it."""
    current = await session.fetch_value(f"SHOW {SETTING}")
    if (command := add_promotion_delay(current)) == current:
        return None
    with contextlib.suppress(SqlError):
        await _write_setting(session, manager, command)
        for _ in range(RELOAD_POLL_COUNT):
            if await session.fetch_value(f"SHOW {SETTING}") == command:
                return None
            await asyncio.sleep(RELOAD_POLL_SECONDS)
    return command


async def _write_setting(session: SqlSession, manager: SettingsManager, command: str) -> None:
    rows = await session.fetch_rows(_PATRONI_FILE_QUERY, command)
    if not rows and manager.patroni_scope is None:
        await session.execute(f"ALTER SYSTEM SET {SETTING} = {quote_literal(command)}")
    for path, is_written in rows:
        if not is_written:
            value = command.replace("\\", "\\\\").replace("'", "''")
            line = shlex.quote(f"{SETTING} = '{value}'  # required by tenantshift")
            program = f"printf '\\n%s\\n' {line} >> {shlex.quote(path)}"
            await session.execute(build_program_statement(program))
    await session.execute("SELECT pg_reload_conf()")
