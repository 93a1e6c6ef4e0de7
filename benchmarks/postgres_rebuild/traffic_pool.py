"""Runs the traffic in processes of its own, so that the benchmark's other work cannot delay it."""

import contextlib
import math
import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

from benchmarks.postgres_rebuild.databases import Tenant
from benchmarks.postgres_rebuild.traffic import Request, Traffic

REQUESTS_PER_SECOND_PER_PROCESS = 800


class _Worker:
    """The state of one process. Its methods run there, one at a time."""

    traffic: Traffic
    conninfos: dict[str, str]
    sending = contextlib.ExitStack()
    suspensions: dict[str, contextlib.ExitStack]

    @classmethod
    def start_traffic(cls, conninfos: dict[Tenant, str], rate: float, seed: int) -> None:
        cls.conninfos = {tenant.name: conninfo for tenant, conninfo in conninfos.items()}
        cls.suspensions = {}
        cls.traffic = Traffic(list(conninfos), rate, seed, lambda item: cls.conninfos[item.name])
        cls.sending.enter_context(cls.traffic.keep_sending())

    @classmethod
    def suspend_tenant(cls, tenant: Tenant) -> None:
        stack = cls.suspensions[tenant.name] = contextlib.ExitStack()
        stack.enter_context(cls.traffic.suspend_tenant(tenant))

    @classmethod
    def resume_tenant(cls, tenant: Tenant, conninfo: str) -> None:
        cls.conninfos[tenant.name] = conninfo
        cls.suspensions.pop(tenant.name).close()

    @classmethod
    def stop_traffic(cls) -> tuple[list[Request], dict[str, list[int]], list[str], int]:
        cls.sending.close()
        traffic = cls.traffic
        ids = {name: traffic.acknowledged_ids[name] for name in cls.conninfos}
        return traffic.requests, ids, traffic.errors, traffic.stale_read_count


class TrafficPool:
    """Has the results of `Traffic` once `keep_sending` has ended."""

    def __init__(
        self, tenants: list[Tenant], rate: float, seed: int, get_conninfo: Callable[[Tenant], str]
    ) -> None:
        self._rate_per_weight = rate / sum(tenant.load_weight for tenant in tenants)
        self._seed, self._get_conninfo = seed, get_conninfo
        process_count = min(len(tenants), math.ceil(rate / REQUESTS_PER_SECOND_PER_PROCESS))
        context = multiprocessing.get_context("spawn")
        self._shards = {
            ProcessPoolExecutor(1, context): tenants[index::process_count]
            for index in range(process_count)
        }
        self._executors = {t: executor for executor, shard in self._shards.items() for t in shard}
        self.requests: list[Request] = []
        self.acknowledged_ids: dict[str, list[int]] = {}
        self.errors: list[str] = []
        self.stale_read_count = 0

    @contextlib.contextmanager
    def suspend_tenant(self, tenant: Tenant) -> Iterator[None]:
        """The tenant gets no requests during the block, and has new connections after it."""
        executor = self._executors[tenant]
        executor.submit(_Worker.suspend_tenant, tenant).result()
        yield
        executor.submit(_Worker.resume_tenant, tenant, self._get_conninfo(tenant)).result()

    @contextlib.contextmanager
    def keep_sending(self) -> Iterator[None]:
        starts = [
            executor.submit(
                _Worker.start_traffic,
                {tenant: self._get_conninfo(tenant) for tenant in shard},
                self._rate_per_weight * sum(tenant.load_weight for tenant in shard),
                self._seed * len(self._shards) + index,
            )
            for index, (executor, shard) in enumerate(self._shards.items())
        ]
        try:
            for start in starts:
                start.result()
            yield
        finally:
            stops = [executor.submit(_Worker.stop_traffic) for executor in self._shards]
            for executor in self._shards:
                executor.shutdown()
        for requests, ids, errors, stale_read_count in (stop.result() for stop in stops):
            self.requests += requests
            self.acknowledged_ids |= ids
            self.errors += errors
            self.stale_read_count += stale_read_count
