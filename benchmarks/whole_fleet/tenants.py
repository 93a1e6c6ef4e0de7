"""Names and creates one region's tenants, and caches the routes of those that get traffic."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import msgspec

from benchmarks.scale.testbed import pause_moves, post_concurrently
from benchmarks.whole_fleet.topology import split_evenly
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.contents import read_row
from tenantshift.verification.data_client import AppServerPool, format_row_path
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.parallel import apply_concurrently, map_shards
from tenantshift.verification.polling import retry_while_unavailable

POOLS = ("large", "small")
ACTIVE_TENANTS_PER_SMALL_SERVER = 2
CONCURRENT_APP_SERVERS = 4


class TenantMix(NamedTuple):
    """Each large server has `large_count` tenants with data. Small servers share the empty ones."""

    large_count: int
    tenants_per_server: int  # the mean over both pools
    file_count: int = 5000
    size_bytes: int = 5_000_000


class RegionTenants:
    def __init__(
        self, endpoints: Endpoints, mix: TenantMix, max_active_count: int | None = None
    ) -> None:
        self._endpoints = endpoints
        self.mix = mix
        self._max_active_count = max_active_count
        self.servers: dict[str, list[str]] = {pool: [] for pool in POOLS}
        for server in retry_while_unavailable(CheckerAdminClient(endpoints).list_servers):
            self.servers[server["labels"]["pool"]].append(server["name"])
        self.server_count = sum(map(len, self.servers.values()))
        large_count = mix.large_count * len(self.servers["large"])
        small_count = mix.tenants_per_server * self.server_count - large_count
        self._tenant_counts = {"large": large_count, "small": small_count}

    def create_tenants(self) -> dict[str, float]:
        """Returns the seconds that each pool took."""
        with pause_moves(self._endpoints), ThreadPoolExecutor() as executor:
            durations = executor.map(self._create_pool, self.servers)
            return dict(zip(self.servers, durations, strict=True))

    def list_active_tenants(self) -> list[str]:
        """Returns the large tenants and a few of each other server, in a fixed random order."""
        names = list(itertools.chain.from_iterable(self._name_tenants("large").values()))
        for small_names in self._name_tenants("small").values():
            names += small_names[:ACTIVE_TENANTS_PER_SMALL_SERVER]
        random.Random(0).shuffle(names)
        return names[: self._max_active_count]

    def cache_routes(self, app_server_urls: list[str]) -> None:
        """Reads from each active tenant through each app server, once the tenant exists."""
        paths = [format_row_path(name, "absent", "0") for name in self.list_active_tenants()]
        requests = list(itertools.product(app_server_urls, paths))
        map_shards(partial(_read_rows, self._endpoints), requests)

    def _create_pool(self, pool: str) -> float:
        start_time = time.monotonic()
        fields: dict[str, object] = {"selector": {"pool": pool}}
        if pool == "large":
            fields |= {"file_count": self.mix.file_count, "size_bytes": self.mix.size_bytes}
        # The active tenants go first, so that `cache_routes` can run meanwhile.
        active_count = ACTIVE_TENANTS_PER_SMALL_SERVER
        bodies = [
            {"tenants": [{"name": name, "server": server, **fields} for name in names[part]]}
            for part in (slice(active_count), slice(active_count, None))
            for server, names in self._name_tenants(pool).items()
            if names[part]
        ]
        post_concurrently(self._endpoints, "/v1/tenants", bodies)
        return time.monotonic() - start_time

    def _name_tenants(self, pool: str) -> dict[str, list[str]]:
        counts = split_evenly(self._tenant_counts[pool], len(self.servers[pool]))
        return {
            server: [f"{server}-tenant-{index}" for index in range(count)]
            for server, count in zip(sorted(self.servers[pool]), counts, strict=True)
        }


async def _read_rows(endpoints: Endpoints, _: int, requests: Sequence[tuple[str, str]]) -> None:
    """`requests` has the URL of an app server and a row's path, grouped by URL."""

    async def read_through(url: str, paths: list[str]) -> None:
        single_endpoint = msgspec.structs.replace(endpoints, app_server_urls=[url])
        random.shuffle(paths)
        with contextlib.closing(AppServerPool(single_endpoint)) as app_server:
            await apply_concurrently(partial(_wait_for_tenant, app_server), paths)

    groups = itertools.groupby(requests, lambda request: request[0])
    readers = [(url, [path for _, path in group]) for url, group in groups]
    await map_concurrently(lambda reader: read_through(*reader), readers, CONCURRENT_APP_SERVERS)


async def _wait_for_tenant(app_server: AppServerPool, row_path: str) -> None:
    while b"tenant_not_found" in (await read_row(app_server, row_path))[1]:
        await asyncio.sleep(1)
