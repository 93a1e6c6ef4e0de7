"""The lease on one primary that has standbys. See journal/design/postgres-reads.md.

A lease starts before a synchronous commit on the primary. A superseded primary cannot commit, and
its successor is served only `PRIMARY_LEASE_SECONDS` after it has stopped following it.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator, Mapping
from functools import partial

import psycopg
import structlog

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.gateway.interface import get_boot_time
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import (
    TIMELINE_QUERY,
    ConfirmPrimary,
    PrimaryConfirmation,
    PrimaryIdentity,
)
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import LEASE_ROLE, PRIMARY_LEASE_SECONDS
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.router.postgres_primary import confirm_primary
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS, Connection, describe_error, open_connection
from tenantshift.runtime.postgres_probe import probe_postgres

RENEWAL_INTERVAL_SECONDS = 0.5
AGENT_TIMEOUT_SECONDS = 0.6
PROBE_AGE_SECONDS = 0.9
"""A renewal is overdue at this age. If the postmaster is silent too, new transactions are held."""
PROBE_TIMEOUT_SECONDS = 0.3
DIRECT_RENEWAL_AGE_SECONDS = 1.25
"""When the agents have renewed nothing for this long, the gateway commits by itself."""
DIRECT_RENEWAL_INTERVAL_SECONDS = 0.25
LOGIN_CHECK_INTERVAL_SECONDS = 300.0
"""Each check is a TLS and SCRAM login on the event loop, and a gateway can follow 1,000 servers."""
LOGIN_RETRY_SECONDS = 3.0
MIN_REJECTION_COUNT = 2
"""Rejected logins in a row that are a problem. An agent sets the password after a first commit."""
SUPERSEDED_SECONDS = 30.0
"""A primary gets no lease for this long after an agent has reported a later timeline."""
MAX_CONCURRENT_LOGINS = 16
"""Each takes a thread. In an overloaded gateway, all leases become overdue at once."""

_login_slots = asyncio.Semaphore(MAX_CONCURRENT_LOGINS)

logger = structlog.get_logger()


class PrimaryLease:
    """Implements `interface.LeaseState`. It never expires while the primary has no standby.

    `get_parameters` returns the libpq parameters of a direct renewal, without the address.
    """

    def __init__(
        self,
        network: Network,
        get_endpoint: Callable[[], ServerEndpoint],
        get_parameters: Callable[[], Mapping[str, str]],
        primary: PrimaryIdentity,
        has_tenants: Callable[[], bool] = lambda: True,
    ) -> None:
        self._has_tenants = has_tenants
        self._network = network
        self._get_endpoint = get_endpoint
        self._get_parameters = get_parameters
        self._host, self._port = primary.host, primary.port
        self._timeline = 0
        self.expiry = self.start_deadline = math.inf
        self.set_timeline(primary.timeline)
        self._renewal = asyncio.Event()
        self._is_closed = self._is_silent = False
        self._database = "postgres"
        self._superseded_until = 0.0
        self._direct_error: str | None = None
        self._rejection_count = 0
        self._next_login_check_time = 0.0
        self._is_late = asyncio.Event()  # as of the latest round of requests
        self.next_round = Wakeup()
        """Notify it each `RENEWAL_INTERVAL_SECONDS`."""

    def set_timeline(self, timeline: int) -> None:
        """Require renewals from now on, if the primary has got its first standby."""
        if timeline and not self._timeline:
            self._timeline, self.expiry, self.start_deadline = timeline, 0.0, 0.0
            self._required_since = get_boot_time()

    def list_tasks(self) -> list[PeriodicTask]:
        name = f"renewing the lease of {self._host}:{self._port}"
        return [
            PeriodicTask(name, 0, self._ask_agents, runs_at_start=True),
            PeriodicTask(f"{name} directly", DIRECT_RENEWAL_INTERVAL_SECONDS, self._renew_directly),
            PeriodicTask(f"checking the login for {name}", LOGIN_RETRY_SECONDS, self._check_login),
        ]

    async def wait_until_valid(self) -> None:
        await self._wait_until(lambda: self.start_deadline > get_boot_time())

    async def wait_for_commit(self) -> None:
        """Return once a renewal that started after this call has committed."""
        min_expiry = get_boot_time() + PRIMARY_LEASE_SECONDS
        await self._wait_until(lambda: self.expiry > min_expiry)

    async def _wait_until(self, is_renewed: Callable[[], bool]) -> None:
        while not is_renewed():
            if self._is_closed:
                raise UnavailableError(f"{self._host}:{self._port} is no longer the primary")
            await self._renewal.wait()

    def close(self) -> None:
        """Fail the waits for a renewal, because none will come."""
        self._is_closed = True
        self._renewal.set()

    def list_problems(self) -> Iterator[Problem]:
        server, now = self._get_endpoint().name, get_boot_time()
        if self.expiry < now and self._required_since + PRIMARY_LEASE_SECONDS < now:
            yield Problem(
                kind="gateway_lease_expired",
                message=f"cannot confirm the primary of {server}, so its tenants' queries wait",
                next_step="check that server's primary, synchronous standbys and agents",
                server=server,
                is_critical=True,
            )
        if self._rejection_count >= MIN_REJECTION_COUNT:
            yield Problem(
                kind="gateway_password_rejected",
                message=f'has a password for "{LEASE_ROLE}" that {server} rejects, so queries '
                "wait whenever no agent answers",
                next_step=f"store one password with `tenantshift role password {LEASE_ROLE}` on "
                "every host, and restart that server's agents",
                server=server,
            )

    def _extend(self, start_time: float) -> None:
        if get_boot_time() >= self._superseded_until:
            # While its commit hangs, an agent keeps reporting the previous one.
            is_recent = get_boot_time() - start_time < PROBE_AGE_SECONDS
            self.expiry = max(self.expiry, start_time + PRIMARY_LEASE_SECONDS)
            self._set_silence(self._is_silent and not is_recent)

    def _set_silence(self, is_silent: bool) -> None:
        self._is_silent, self.start_deadline = is_silent, 0.0 if is_silent else self.expiry
        self._renewal.set()
        self._renewal = asyncio.Event()

    async def _probe_if_overdue(self) -> None:
        """A transaction that is sent to a lost primary fails, but one that is held does not."""
        if self._is_overdue():
            is_answered = False
            with contextlib.suppress(TimeoutError):
                probe = probe_postgres(self._host, self._port)
                is_answered = await asyncio.wait_for(probe, PROBE_TIMEOUT_SECONDS)
            self._set_silence(not is_answered and self._is_overdue())

    def _is_overdue(self) -> bool:
        return 0 < self.expiry - get_boot_time() < PRIMARY_LEASE_SECONDS - PROBE_AGE_SECONDS

    async def _ask_agents(self) -> None:
        """Ask both: during a partition, each may have a different primary."""
        endpoint = self._get_endpoint()
        request = ConfirmPrimary(server=endpoint.name, incarnation=endpoint.incarnation)
        start_time = get_boot_time()
        is_late = self.expiry - start_time < PRIMARY_LEASE_SECONDS - PROBE_AGE_SECONDS
        (self._is_late.set if is_late else self._is_late.clear)()
        for address in endpoint.addresses if self._timeline else ():
            call = asyncio.ensure_future(
                self._network.call(address, request, AGENT_TIMEOUT_SECONDS)
            )
            call.add_done_callback(partial(self._apply_reply, start_time))
        await self._probe_if_overdue()
        await self.next_round.wait(2 * RENEWAL_INTERVAL_SECONDS)

    def _apply_reply(self, start_time: float, call: asyncio.Future[PrimaryConfirmation]) -> None:
        if call.cancelled() or call.exception() or self._is_closed:
            return
        reply = call.result()
        primary = reply.host, reply.port, reply.timeline
        if reply.timeline > self._timeline:
            if start_time > self._superseded_until:
                server = self._get_endpoint().name
                logger.warning("primary_superseded", server=server, successor=primary)
            # The successor's wait began before this reply, so it ends before the lease would.
            self.expiry = self.start_deadline = min(self.expiry, start_time)
            self._superseded_until = get_boot_time() + SUPERSEDED_SECONDS
        elif primary == (self._host, self._port, self._timeline) and reply.age_seconds < math.inf:
            self._database = reply.maintenance_database
            self._extend(start_time - reply.age_seconds)

    async def _renew_directly(self) -> None:
        """Keep clients served while no agent answers. A server that is being converted has none."""
        await self._is_late.wait()
        renewed_at = max(self.expiry - PRIMARY_LEASE_SECONDS, self._required_since)
        if get_boot_time() - renewed_at > DIRECT_RENEWAL_AGE_SECONDS and self._has_tenants():
            try:
                await self._commit_until_agents_renew()
            except psycopg.Error as error:
                if self._direct_error != (description := describe_error(error)):
                    self._direct_error = description
                    logger.warning("lease_renewal_failed", port=self._port, error=description)

    async def _commit_until_agents_renew(self) -> None:
        """A commit has no timeout: an abandoned one would keep its backend until it ends."""
        connection = await self._connect()
        try:
            if await (await connection.execute(TIMELINE_QUERY)).fetchone() != (self._timeline,):
                return
            own_expiry = self.expiry
            while self.expiry == own_expiry:
                start_time = get_boot_time()
                await confirm_primary(connection)
                self._extend(start_time)
                own_expiry = self.expiry
                await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)
        finally:
            connection.pgconn.finish()

    async def _check_login(self) -> None:
        """Find a rejected password now, rather than when no agent answers."""
        if not (self._timeline and self._next_login_check_time < get_boot_time() < self.expiry):
            return
        is_rejected = False
        try:
            (await self._connect()).pgconn.finish()
        except psycopg.Error as error:
            is_rejected = "password authentication failed" in str(error)
        self._rejection_count = self._rejection_count + 1 if is_rejected else 0
        if not is_rejected:
            self._next_login_check_time = get_boot_time() + LOGIN_CHECK_INTERVAL_SECONDS

    async def _connect(self) -> Connection:
        async with _login_slots:
            return await open_connection(
                host=self._host,
                port=self._port,
                dbname=self._database,
                tcp_user_timeout=5000,
                **NETWORK_TIMEOUTS,
                **self._get_parameters(),
            )
