"""Learns the password hashes of a server whose `pg_authid` the agent cannot read.

The start of a login shows a role's salt. With the password, that gives the server's exact verifier,
and only that is stored. A new password has a new salt, so an outdated verifier is noticed.
"""

import asyncio
import math
import ssl
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Any

import structlog

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import ConnectionFailedError, SqlSession
from tenantshift.postgres.state.role_catalog import build_verifier_record
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.protocol.password_hashes import (
    MAX_ITERATION_COUNT,
    compute_verifier,
    get_hash_parameters,
)
from tenantshift.protocol.role_lookup import StoreRolePassword
from tenantshift.runtime.login_probe import probe_hash_parameters

MAX_CONCURRENT_PROBES = 4
PROBE_TIMEOUT_SECONDS = 5.0
LOOKUP_RETRY_SECONDS = 5.0
"""Any client can name a role, so this bounds the runs of the hook and the failed logins."""

FindPassword = Callable[[str], Awaitable[str | None]]

_ROLES_QUERY = """
SELECT rolname, rolpassword, rolcanlogin FROM tenantshift.authid
WHERE rolname = ANY(%s::name[]) AND NOT rolsuper AND (rolcanlogin OR rolpassword IS NOT NULL)
"""
_LOGIN_DATABASE_QUERY = """
SELECT datname FROM pg_database
WHERE datallowconn AND NOT datistemplate AND has_database_privilege(%s::name, oid, 'CONNECT')
ORDER BY datname <> current_database(), datconnlimit <> -1 LIMIT 1
"""

logger = structlog.get_logger()


def _create_probe_context() -> ssl.SSLContext:
    """A probe sends no secret. The login that checks a password has the agent's own `sslmode`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


class VerifierStore:
    """`parameters` are those of the agent's sessions. `sources` are asked in their order."""

    def __init__(
        self, server: PostgresServer, parameters: Mapping[str, Any], sources: list[FindPassword]
    ) -> None:
        self._server = server
        self._parameters = parameters
        self._sources = sources
        self._tls_context = _create_probe_context()
        self._get_time = asyncio.get_running_loop().time
        self._probe_times: dict[str, float] = {}
        self._lookups: dict[str, tuple[str, float, asyncio.Task[str | None]]] = {}
        """By role: the hash parameters, the start time and the result of its latest lookup."""

    async def refresh_verifiers(self, names: Collection[str], max_age_seconds: float = 0) -> bool:
        """Make the stored verifiers of `names` current or absent. Return whether any changed."""
        min_time = self._get_time() - max_age_seconds
        due = [name for name in names if self._probe_times.get(name, -math.inf) <= min_time]
        if self._server.capabilities.is_superuser or not due:
            return False
        rows = await self._server.fetch_rows(_ROLES_QUERY, due)
        changes = await map_concurrently(
            lambda row: self._refresh_verifier(*row), rows, MAX_CONCURRENT_PROBES
        )
        return any(changes)

    async def _refresh_verifier(self, role: str, stored: str | None, can_log_in: bool) -> bool:
        start_time, parameters = self._get_time(), await self._probe_role(role)
        verifier = stored if stored and get_hash_parameters(stored) == parameters else None
        if verifier is None and parameters and can_log_in:
            verifier = await self._look_up_verifier(role, parameters)
        if verifier != stored:
            await self._server.execute(build_verifier_record(role, verifier, replaced=stored))
            logger.info("verifier_changed", role=role, is_known=verifier is not None)
        self._probe_times[role] = start_time
        return verifier != stored

    async def _probe_role(self, role: str) -> str | None:
        server = self._server
        host = self._parameters.get("hostaddr") or server.host
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                parameters = await probe_hash_parameters(
                    host, server.port, self._tls_context, server.maintenance_database, role
                )
        except (OSError, EOFError) as error:
            raise UnavailableError(f'cannot start a login of role "{role}": {error!r}') from None
        is_usable = parameters and int(parameters.partition(":")[0]) <= MAX_ITERATION_COUNT
        return parameters if is_usable else None

    async def _look_up_verifier(self, role: str, parameters: str) -> str | None:
        now, lookup = self._get_time(), self._lookups.get(role)
        is_expired = lookup and lookup[2].done() and now - lookup[1] > LOOKUP_RETRY_SECONDS
        if lookup is None or lookup[0] != parameters or is_expired:
            task = asyncio.create_task(self._try_sources(role, parameters))
            lookup = self._lookups[role] = parameters, now, task
        return await asyncio.shield(lookup[2])

    async def _try_sources(self, role: str, parameters: str) -> str | None:
        for find_password in self._sources:
            try:
                if password := await find_password(role):
                    return await self._derive_verifier(role, password, parameters)
            except (RefusedError, UnavailableError) as error:
                logger.warning("password_not_usable", role=role, error=str(error))
        return None

    async def _derive_verifier(self, role: str, password: str, parameters: str) -> str:
        """Raise `RefusedError` unless the server accepts `password`."""
        databases = await self._server.fetch_column(_LOGIN_DATABASE_QUERY, role)
        if not databases:
            raise RefusedError(f'role "{role}" has CONNECT on no database')
        login = {"user": role, "password": password, "dbname": databases[0]}
        try:
            (await SqlSession.connect({**self._parameters, **login})).close()
        except ConnectionFailedError as error:
            raise RefusedError(f'role "{role}" cannot log in with that password: {error}') from None
        return await asyncio.to_thread(compute_verifier, parameters, role, password)

    async def store_password(self, request: StoreRolePassword) -> None:
        role, server = request.role, self._server
        if server.capabilities.is_superuser:
            raise RefusedError(
                f"the agents of {request.server} read its password hashes themselves"
            )
        if not any(can_log_in for *_, can_log_in in await server.fetch_rows(_ROLES_QUERY, [role])):
            raise NotFoundError(f"{role!r} is not an ordinary login role on {request.server}")
        if (parameters := await self._probe_role(role)) is None:
            raise RefusedError(
                f'{request.server} does not authenticate role "{role}" with SCRAM: set its '
                "password again with password_encryption = scram-sha-256"
            )
        verifier = await self._derive_verifier(role, request.password, parameters)
        async with server.borrow_session() as session:
            await session.commit_durably(build_verifier_record(role, verifier))
