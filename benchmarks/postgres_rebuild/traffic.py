"""Open-loop SQL traffic. Each read asks for the tenant's latest acknowledged write."""

import asyncio
import contextlib
import gc
import itertools
import math
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from benchmarks.postgres_rebuild.databases import Tenant
from tenantshift.runtime.libpq import Connection, open_connection

WRITE_FRACTION = 0.3
POLL_INTERVAL_SECONDS = 0.005
CONNECTION_SECONDS = 0.03
"""A tenant has two connections, and one more for each request that is due in this time."""
_WRITE = "INSERT INTO public.traffic VALUES (%s, md5(random()::text)) ON CONFLICT DO NOTHING"
_READ = "SELECT FROM public.traffic WHERE id = %s"


class Request(NamedTuple):
    tenant: str
    due_at: float
    latency_seconds: float  # infinite after an error
    is_write: bool


class Traffic:
    """A client reconnects once if its connection has ended, as after a move that changes OIDs."""

    def __init__(
        self, tenants: list[Tenant], rate: float, seed: int, get_conninfo: Callable[[Tenant], str]
    ) -> None:
        self._tenants, self._rate, self._get_conninfo = tenants, rate, get_conninfo
        self._random = random.Random(seed)
        self._pools: dict[str, asyncio.Queue[Connection]] = {}
        self.requests: list[Request] = []
        self.acknowledged_ids = defaultdict[str, list[int]](list)
        self.errors: list[str] = []
        self.stale_read_count = 0
        self._offline_tenants: set[str] = set()
        self._open_request_counts = defaultdict[str, int](int)
        self._total_weight = sum(tenant.load_weight for tenant in tenants)

    @contextlib.contextmanager
    def suspend_tenant(self, tenant: Tenant) -> Iterator[None]:
        """The tenant gets no requests during the block, and has new connections after it."""
        self._offline_tenants.add(tenant.name)
        asyncio.run_coroutine_threadsafe(self._close_pool(tenant), self._loop).result()
        yield
        asyncio.run_coroutine_threadsafe(self._open_pool(tenant), self._loop).result()
        self._offline_tenants.remove(tenant.name)

    @contextlib.contextmanager
    def keep_sending(self) -> Iterator[None]:
        gc.set_threshold(*gc.get_threshold()[:2], 1 << 30)  # A full collection takes up to 0.3 s.
        is_started, is_stopped = threading.Event(), threading.Event()
        with ThreadPoolExecutor(1) as executor:
            sending = executor.submit(asyncio.run, self._send_requests(is_started, is_stopped))
            try:
                while not is_started.wait(0.1) and not sending.done():
                    pass
                yield
            finally:
                is_stopped.set()
        sending.result()

    def _get_pool_size(self, tenant: Tenant) -> int:
        return 2 + int(self._rate * tenant.load_weight / self._total_weight * CONNECTION_SECONDS)

    async def _open_pool(self, tenant: Tenant) -> None:
        pool = self._pools[tenant.name] = asyncio.Queue()
        for _ in range(self._get_pool_size(tenant)):
            pool.put_nowait(await self._connect(tenant))

    async def _close_pool(self, tenant: Tenant) -> None:
        """Waits for the requests in progress."""
        while self._open_request_counts[tenant.name]:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        for _ in range(self._get_pool_size(tenant)):
            await (await self._pools[tenant.name].get()).close()

    async def _connect(self, tenant: Tenant) -> Connection:
        return await open_connection(conninfo=self._get_conninfo(tenant), prepare_threshold=None)

    async def _send_requests(
        self, is_started: threading.Event, is_stopped: threading.Event
    ) -> None:
        weights = list(itertools.accumulate(tenant.load_weight for tenant in self._tenants))
        self._loop = asyncio.get_running_loop()
        await asyncio.gather(*map(self._open_pool, self._tenants))
        is_started.set()
        due_at = time.time()
        async with asyncio.TaskGroup() as tasks:
            for row_id in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
                due_at += self._random.expovariate(self._rate)
                await asyncio.sleep(due_at - time.time())
                (tenant,) = self._random.choices(self._tenants, cum_weights=weights)
                is_write = self._random.random() < WRITE_FRACTION
                if tenant.name not in self._offline_tenants:
                    self._open_request_counts[tenant.name] += 1
                    tasks.create_task(
                        self._send_request(tenant, due_at, row_id if is_write else None)
                    )
        for pool in self._pools.values():
            while not pool.empty():
                await pool.get_nowait().close()

    async def _send_request(self, tenant: Tenant, due_at: float, new_id: int | None) -> None:
        pool, latency_seconds = self._pools[tenant.name], math.inf
        connection = await pool.get()
        try:
            try:
                await self._execute_request(connection, tenant.name, new_id)
            except psycopg.OperationalError:
                if not connection.closed:
                    raise
                connection = await self._connect(tenant)
                await self._execute_request(connection, tenant.name, new_id)
            latency_seconds = time.time() - due_at
        except psycopg.Error as error:
            self.errors.append(f"{tenant.name}: {error}")
        pool.put_nowait(connection)
        self._open_request_counts[tenant.name] -= 1
        self.requests.append(Request(tenant.name, due_at, latency_seconds, new_id is not None))

    async def _execute_request(
        self, connection: Connection, tenant: str, new_id: int | None
    ) -> None:
        ids = self.acknowledged_ids[tenant]
        if new_id is not None:
            await connection.execute(_WRITE, [new_id])
            ids.append(new_id)
        else:
            expected_count = min(len(ids), 1)
            cursor = await connection.execute(_READ, ids[-1:] or [-1])
            self.stale_read_count += cursor.rowcount != expected_count
