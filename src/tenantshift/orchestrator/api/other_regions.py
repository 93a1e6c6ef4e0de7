"""Asks the other regions which tenant names they use."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence

import aiohttp
import msgspec
import structlog

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.admin import MAX_BATCH_SIZE, TenantSelection
from tenantshift.runtime.credentials import Credentials

LOOKUP_TIMEOUT = aiohttp.ClientTimeout(total=3)


class OtherRegions:
    def __init__(
        self,
        region_urls: Mapping[str, Sequence[str]],
        http: aiohttp.ClientSession,
        get_credentials: Callable[[], Credentials],
    ) -> None:
        self._region_urls = region_urls
        self._http = http
        self._get_credentials = get_credentials

    async def find_tenant_regions(self, names: Sequence[str]) -> dict[str, str]:
        """Return a region for each of `names` that one uses.

        Regions fail independently, so one that does not answer is skipped.
        """
        regions: dict[str, str] = {}
        for batch in split_batches(names, MAX_BATCH_SIZE):
            body = msgspec.json.encode(TenantSelection(tenants=list(batch)))
            replies = await gather_all(self._query_region(r, body) for r in self._region_urls)
            for region, used_names in zip(self._region_urls, replies, strict=True):
                regions |= dict.fromkeys(used_names, region)
        return regions

    async def _query_region(self, region: str, body: bytes) -> list[str]:
        """Return the first reply of any of the region's orchestrators."""
        calls = [asyncio.create_task(self._query_url(u, body)) for u in self._region_urls[region]]
        try:
            for call in asyncio.as_completed(calls):
                if (names := await call) is not None:
                    return names
        finally:
            for task in calls:
                task.cancel()
        structlog.get_logger().warning("tenant_names_not_checked", region=region)
        return []

    async def _query_url(self, url: str, body: bytes) -> list[str] | None:
        headers = {"Authorization": f"Bearer {self._get_credentials().read_only_tokens[0]}"}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            async with self._http.post(
                f"{url}/v1/used-tenant-names", data=body, headers=headers, timeout=LOOKUP_TIMEOUT
            ) as response:
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=list[str])
        return None
