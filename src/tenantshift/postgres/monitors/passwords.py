"""Reports a password that was changed on a server, but not in this host's credentials."""

import asyncio
from collections.abc import Callable, Mapping

from tenantshift.concurrency.supervision import TASK_FAILING
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import ConnectionFailedError
from tenantshift.protocol.password_hashes import is_hash_of_password
from tenantshift.protocol.postgres import OWNER_ROLE, SUPERUSER_ROLE, Finding, format_password_key
from tenantshift.protocol.problems import Problem

_AGENT_VERIFIER_QUERY = (
    "SELECT coalesce(rolpassword, '') FROM tenantshift.authid WHERE rolname = user"
)
_OWNER_VERIFIER_QUERY = f"""
SELECT rolpassword FROM tenantshift.authid r WHERE rolname = '{OWNER_ROLE}'
    AND rolpassword IS NOT NULL AND (%s OR EXISTS (SELECT FROM pg_database WHERE datdba = r.oid))
"""
_AGENT_NEXT_STEP = (
    f"store it with `tenantshift role password {SUPERUSER_ROLE}` (for an existing server, in its "
    f"passfile or with `role password {format_password_key('NAME')}`), then run `down` and `up`"
)


async def check_owner_password(
    server: PostgresServer, passwords: Mapping[str, str], *, includes_unused_role: bool
) -> list[Finding]:
    """Without `includes_unused_role`, skip a server where `OWNER_ROLE` owns no database."""
    password = passwords.get(OWNER_ROLE, "")
    problem = f'the server rejects the stored password of role "{OWNER_ROLE}"'
    fix = (
        "give that role one password on all servers, "
        f"and store it with `tenantshift role password {OWNER_ROLE}`"
    )
    return [
        Finding("warning", problem, fix)
        for verifier in await server.fetch_column(_OWNER_VERIFIER_QUERY, includes_unused_role)
        if not await asyncio.to_thread(is_hash_of_password, verifier, OWNER_ROLE, password)
    ]


class PasswordMonitor:
    """Open sessions survive a change, so otherwise only a move or a restart would show it."""

    def __init__(
        self,
        server: PostgresServer,
        get_passwords: Callable[[], Mapping[str, str]],
        problems: ProblemBoard,
    ) -> None:
        self._server = server
        self._get_passwords = get_passwords
        self._problems = problems
        self._accepted_verifier: str | None = None  # at the latest successful login

    async def monitor_passwords(self) -> None:
        findings = await self._check_agent_login() + await check_owner_password(
            self._server, self._get_passwords(), includes_unused_role=False
        )
        problems = (
            Problem(kind=TASK_FAILING, message=f.problem, next_step=f.fix) for f in findings
        )
        self._problems.set_problems("passwords", problems)

    async def _check_agent_login(self) -> list[Finding]:
        """Log in after each change of the hash, because pg_hba.conf may not require a password."""
        (verifier,) = await self._server.fetch_column(_AGENT_VERIFIER_QUERY)
        if self._accepted_verifier not in (None, verifier):
            try:
                (await self._server.open_session(self._server.maintenance_database)).close()
            except ConnectionFailedError as error:
                problem = f"the password of the agents' role has changed, and logins fail: {error}"
                return [Finding("error", problem, _AGENT_NEXT_STEP)]
        self._accepted_verifier = verifier
        return []
