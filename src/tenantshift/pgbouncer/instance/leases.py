"""Renews a lease for each primary that has standbys. See journal/design/postgres-reads.md.

A lease starts before a synchronous commit on the primary. A superseded primary cannot commit, and
agents serve its successor only `PRIMARY_LEASE_SECONDS` after that one has committed.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Container, Iterator, Mapping
from functools import partial
from typing import NamedTuple

import psycopg
import structlog

from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import gather_all
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network
from tenantshift.protocol.poolers import TIMELINE_QUERY, ConfirmPrimary
from tenantshift.protocol.postgres import POOLER_ADMIN_ROLE, PRIMARY_LEASE_SECONDS, DatabaseLocation
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.router.postgres_primary import confirm_primary
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS, Connection, describe_error, open_connection

RENEWAL_INTERVAL_SECONDS = 0.5
AGENT_TIMEOUT_SECONDS = 0.6
DIRECT_RENEWAL_AGE_SECONDS = 1.25
"""When the agents have renewed nothing for this long, the supervisor commits by itself."""
DIRECT_RENEWAL_INTERVAL_SECONDS = 0.25
LOGIN_CHECK_INTERVAL_SECONDS = 30.0
LOGIN_RETRY_SECONDS = 3.0
MIN_REJECTION_COUNT = 2
"""An agent sets the role's password just after its first commit."""
RETENTION_SECONDS = 5.0
SUPERSEDED_SECONDS = 30.0
"""A primary gets no lease for this long after an agent has reported a later timeline."""

logger = structlog.get_logger()


def get_boot_time() -> float:
    """Monotonic, and it advances while the host is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class PrimaryKey(NamedTuple):
    host: str
    port: int
    timeline: int

    @classmethod
    def from_location(cls, location: DatabaseLocation) -> "PrimaryKey":
        return cls(location.host, location.port, location.timeline)


class _RenewedLease:
    def __init__(self, key: PrimaryKey, expiry: float, notify: Callable[[], None]) -> None:
        self.expiry = expiry
        self.successor_expiry = 0.0  # of a lease on the primary that has superseded this one
        self.endpoint: ServerEndpoint | None = None
        self.requested_at = get_boot_time()
        self.is_granted = asyncio.Event()
        self.tasks: list[asyncio.Task[None]] = []
        self.rejection_count = 0  # of consecutive logins, because of their password
        self._key = key
        self._notify = notify
        self._database = "postgres"
        self._superseded_until = 0.0

    def _extend(self, start_time: float) -> None:
        if get_boot_time() < self._superseded_until:
            return
        self.expiry = max(self.expiry, start_time + PRIMARY_LEASE_SECONDS)
        self.is_granted.set()
        self._notify()

    async def renew_through_agents(self, network: Network) -> None:
        """Ask both: during a partition, each may have a different primary."""
        while True:
            next_time = get_boot_time() + RENEWAL_INTERVAL_SECONDS
            if endpoint := self.endpoint:
                request = ConfirmPrimary(server=endpoint.name, incarnation=endpoint.incarnation)
                await gather_all(
                    self._ask_agent(network, item, request) for item in endpoint.addresses
                )
            await asyncio.sleep(next_time - get_boot_time())

    async def _ask_agent(self, network: Network, address: str, request: ConfirmPrimary) -> None:
        start_time = get_boot_time()
        with contextlib.suppress(TenantshiftError):
            reply = await network.call(address, request, AGENT_TIMEOUT_SECONDS)
            key = PrimaryKey(reply.host, reply.port, reply.timeline)
            if key.timeline > self._key.timeline:
                if start_time > self._superseded_until:
                    logger.warning("primary_superseded", primary=self._key, successor=key)
                self._superseded_until = get_boot_time() + SUPERSEDED_SECONDS
                self.successor_expiry = start_time - reply.age_seconds + PRIMARY_LEASE_SECONDS
            elif key == self._key and reply.age_seconds < math.inf:
                self._database = reply.maintenance_database
                self._extend(start_time - reply.age_seconds)

    async def renew_directly(self, get_parameters: Callable[[], Mapping[str, str]]) -> None:
        """Keep clients served while no agent answers."""
        last_error = None
        while True:
            await asyncio.sleep(DIRECT_RENEWAL_INTERVAL_SECONDS)
            if self._get_age_seconds() > DIRECT_RENEWAL_AGE_SECONDS:
                try:
                    await self._commit_until_agents_renew(get_parameters())
                except psycopg.Error as error:
                    if last_error != (last_error := describe_error(error)):
                        logger.warning("lease_renewal_failed", primary=self._key, error=last_error)

    def _get_age_seconds(self) -> float:
        return get_boot_time() - (self.expiry - PRIMARY_LEASE_SECONDS)

    async def check_password(
        self, get_parameters: Callable[[], Mapping[str, str]], lock: asyncio.Lock
    ) -> None:
        """Otherwise a rejected password would go unnoticed until no agent answers."""
        await self.is_granted.wait()
        while True:
            await asyncio.sleep(LOGIN_RETRY_SECONDS)
            is_rejected = False
            try:
                async with lock:
                    (await self._connect(get_parameters())).pgconn.finish()
            except psycopg.Error as error:
                is_rejected = "password authentication failed" in str(error)
            self.rejection_count = self.rejection_count + 1 if is_rejected else 0
            if not is_rejected:
                await asyncio.sleep(LOGIN_CHECK_INTERVAL_SECONDS - LOGIN_RETRY_SECONDS)

    async def _connect(self, parameters: Mapping[str, str]) -> Connection:
        return await open_connection(
            host=self._key.host,
            port=self._key.port,
            dbname=self._database,
            tcp_user_timeout=5000,
            **NETWORK_TIMEOUTS,
            **parameters,
        )

    async def _commit_until_agents_renew(self, parameters: Mapping[str, str]) -> None:
        """A commit has no timeout: an abandoned one would keep its backend until it ends."""
        connection = await self._connect(parameters)
        try:
            if await (await connection.execute(TIMELINE_QUERY)).fetchone() != (self._key.timeline,):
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


class PrimaryLeases:
    """`get_parameters` returns the libpq parameters of a direct renewal, without the address."""

    def __init__(self, network: Network, get_parameters: Callable[[], Mapping[str, str]]) -> None:
        self._network = network
        self._get_parameters = get_parameters
        self._leases: dict[PrimaryKey, _RenewedLease] = {}
        self._check_lock = asyncio.Lock()  # Many logins at once would delay the renewals.
        self.renewal = Wakeup()
        self.tasks = TaskSupervisor()

    def get_expiry(self, key: PrimaryKey) -> float:
        """In the clock of `get_boot_time`. It never decreases while the lease is retained."""
        return self._leases[key].expiry if key in self._leases else 0.0

    def has_confirmed_successor(self, key: PrimaryKey) -> bool:
        return key in self._leases and self._leases[key].successor_expiry > get_boot_time()

    def list_problems(self) -> Iterator[Problem]:
        yield from self.tasks.list_problems()
        for lease in self._leases.values():
            if lease.endpoint and lease.rejection_count >= MIN_REJECTION_COUNT:
                yield Problem(
                    kind="pgbouncer_password_rejected",
                    message=f'has a password for "{POOLER_ADMIN_ROLE}" that {lease.endpoint.name} '
                    "rejects, so queries wait whenever no agent answers",
                    next_step=f"store one password with `tenantshift role password "
                    f"{POOLER_ADMIN_ROLE}` on every host, and restart that server's agents",
                    server=lease.endpoint.name,
                )

    def request_lease(
        self, key: PrimaryKey, endpoint: ServerEndpoint | None, expiry: float = 0.0
    ) -> None:
        if (lease := self._leases.get(key)) is None:
            self._leases[key] = lease = _RenewedLease(key, expiry, self.renewal.notify)
            renewals = (
                partial(lease.renew_through_agents, self._network),
                partial(lease.renew_directly, self._get_parameters),
                partial(lease.check_password, self._get_parameters, self._check_lock),
            )
            description = f"renewing the lease of {key.host}:{key.port}"
            lease.tasks = [
                asyncio.create_task(self.tasks.repeat_action(description, renewal))
                for renewal in renewals
            ]
        lease.endpoint, lease.requested_at = endpoint or lease.endpoint, get_boot_time()

    async def wait_for_first_grant(self, key: PrimaryKey, timeout_seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._leases[key].is_granted.wait(), timeout_seconds)

    async def wait_for_commit(self, key: PrimaryKey) -> bool:
        """Return whether a renewal starts after this call, and commits within one lease."""
        deadline = get_boot_time() + PRIMARY_LEASE_SECONDS
        while self.get_expiry(key) <= deadline and get_boot_time() < deadline:
            await asyncio.sleep(DIRECT_RENEWAL_INTERVAL_SECONDS)
        return self.get_expiry(key) > deadline

    def release_others(self, retained: Container[PrimaryKey]) -> None:
        oldest_time = get_boot_time() - RETENTION_SECONDS
        for key, lease in list(self._leases.items()):
            if key not in retained and lease.requested_at < oldest_time:
                for task in self._leases.pop(key).tasks:
                    task.cancel()
