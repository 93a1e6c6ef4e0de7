"""Names and creates one region's tenants, and caches the routes of those that get traffic."""

import asyncio
import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec

from benchmarks.scale.testbed import post_concurrently
from benchmarks.whole_fleet.topology import get_tenants_per_server, split_evenly
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.contents import read_row
from tenantshift.verification.data_client import AppServerPool, format_row_path
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.parallel import apply_concurrently
from tenantshift.verification.polling import retry_while_unavailable

LARGE_CONTENTS = {"file_count": 5000, "size_bytes": 5_000_000}
CONTENTS_BY_POOL = {"large": LARGE_CONTENTS, "small": {}}
ACTIVE_TENANTS_PER_SMALL_SERVER = 2


class RegionTenants:
    def __init__(self, endpoints: Endpoints, region: str, tenants_per_large_server: int) -> None:
        self._endpoints = endpoints
        self.servers: dict[str, list[str]] = {pool: [] for pool in CONTENTS_BY_POOL}
        for server in retry_while_unavailable(CheckerAdminClient(endpoints).list_servers):
            self.servers[server["labels"]["pool"]].append(server["name"])
        self.server_count = sum(map(len, self.servers.values()))
        large_count = tenants_per_large_server * len(self.servers["large"])
        small_count = get_tenants_per_server(region) * self.server_count - large_count
        self._tenant_counts = {"large": large_count, "small": small_count}

    def create_tenants(self) -> dict[str, float]:
        """Returns the seconds that each pool took."""
        with ThreadPoolExecutor() as executor:
            durations = executor.map(self._create_pool, self.servers)
            return dict(zip(self.servers, durations, strict=True))

    def list_active_tenants(self) -> list[str]:
        """Returns every large tenant and a few of each other server, in a fixed random order."""
        names = list(itertools.chain.from_iterable(self._name_tenants("large").values()))
        for small_names in self._name_tenants("small").values():
            names += small_names[:ACTIVE_TENANTS_PER_SMALL_SERVER]
        random.Random(0).shuffle(names)
        return names

    async def cache_routes(self, app_server_urls: list[str]) -> None:
        """Reads from each active tenant through each app server, once the tenant exists."""
        paths = [format_row_path(name, "absent", "0") for name in self.list_active_tenants()]

        async def read_rows(url: str) -> None:
            endpoints = msgspec.structs.replace(self._endpoints, app_server_urls=[url])
            with contextlib.closing(AppServerPool(endpoints)) as app_server:
                shuffled_paths = random.sample(paths, len(paths))
                await apply_concurrently(partial(_wait_for_tenant, app_server), shuffled_paths)

        await asyncio.gather(*map(read_rows, app_server_urls))

    def _create_pool(self, pool: str) -> float:
        start_time = time.monotonic()
        fields = {**CONTENTS_BY_POOL[pool], "selector": {"pool": pool}}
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


async def _wait_for_tenant(app_server: AppServerPool, row_path: str) -> None:
    while b"tenant_not_found" in (await read_row(app_server, row_path))[1]:
        await asyncio.sleep(1)
