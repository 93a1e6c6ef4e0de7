"""Asks the other regions which tenant names they use."""

import asyncio
import contextlib
import hmac
import random
from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping, Sequence

import aiohttp
import msgspec
import structlog

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.admin import MAX_BATCH_SIZE, TenantSelection
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.runtime.credentials import Credentials, contains_token

LOOKUP_TIMEOUT = aiohttp.ClientTimeout(total=3)
RESERVATION_TIMEOUT_SECONDS = 20.0
MAX_RETRY_DELAY_SECONDS = 1.0
CALLER_HEADER = "Tenantshift-Calling-Region"
"""A signature, a space, and the JSON of the caller's region with its orchestrators' URLs."""


def _sign_announcement(cluster_token: str, announcement: str) -> str:
    message = announcement.encode(errors="replace")
    return hmac.digest(cluster_token.encode(), message, "sha256").hex()


class OtherRegions:
    def __init__(
        self,
        region: str,
        region_urls: Mapping[str, Sequence[str]],
        http: aiohttp.ClientSession,
        get_credentials: Callable[[], Credentials],
    ) -> None:
        self._configured_urls = {name: urls for name, urls in region_urls.items() if name != region}
        self._region_urls = dict(self._configured_urls)
        self._announcement = msgspec.json.encode((region, region_urls.get(region, ()))).decode()
        self._http = http
        self._get_credentials = get_credentials
        self._reservations: Counter[str] = Counter()

    def observe_caller(self, header: str) -> None:
        """Learn of a region that was added after this process started, before it takes a name."""
        signature, _, announcement = header.partition(" ")
        tokens = self._get_credentials().cluster_tokens
        if contains_token((_sign_announcement(token, announcement) for token in tokens), signature):
            region, urls = msgspec.json.decode(announcement, type=tuple[str, list[str]])
            self._region_urls[region] = sorted({*self._configured_urls.get(region, ()), *urls})

    def list_reserved_names(self, names: Sequence[str]) -> list[str]:
        return [name for name in names if name in self._reservations]

    @contextlib.asynccontextmanager
    async def reserve_names(self, names: Sequence[str]) -> AsyncIterator[dict[str, str]]:
        """Yield the other region of each of `names` that has one. No region takes the rest.

        The reservation precedes the lookup, so one of two concurrent requests sees the other.
        """
        deadline = asyncio.get_running_loop().time() + RESERVATION_TIMEOUT_SECONDS
        while True:
            self._reservations.update(names)
            try:
                regions = await self._find_tenant_regions(names)
            except UnavailableError:
                if asyncio.get_running_loop().time() > deadline:
                    raise
            else:
                yield regions
                return
            finally:
                self._reservations -= Counter(names)
            await asyncio.sleep(random.uniform(0, MAX_RETRY_DELAY_SECONDS))

    async def _find_tenant_regions(self, names: Sequence[str]) -> dict[str, str]:
        """Return a region for each of `names` that one uses.

        Regions fail independently, so one that does not answer is skipped.
        """
        regions: dict[str, str] = {}
        for batch in split_batches(names, MAX_BATCH_SIZE):
            body = msgspec.json.encode(TenantSelection(tenants=list(batch)))
            queried = list(self._region_urls)
            replies = await gather_all(self._query_region(region, body) for region in queried)
            for region, used_names in zip(queried, replies, strict=True):
                regions |= dict.fromkeys(used_names, region)
        return regions

    async def _query_region(self, region: str, body: bytes) -> list[str]:
        """Ask every orchestrator, because each knows only its own reservations."""
        replies = await gather_all(self._query_url(url, body) for url in self._region_urls[region])
        if all(names is None for names in replies):
            structlog.get_logger().warning("tenant_names_not_checked", region=region)
        return [name for names in replies for name in names or ()]

    async def _query_url(self, url: str, body: bytes) -> list[str] | None:
        credentials = self._get_credentials()
        signature = _sign_announcement(credentials.cluster_tokens[0], self._announcement)
        headers = {
            "Authorization": f"Bearer {credentials.read_only_tokens[0]}",
            CALLER_HEADER: f"{signature} {self._announcement}",
        }
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            async with self._http.post(
                f"{url}/v1/used-tenant-names", data=body, headers=headers, timeout=LOOKUP_TIMEOUT
            ) as response:
                if response.status == RefusedError.http_status:
                    raise UnavailableError(f"{url} is creating a tenant of the same name")
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=list[str])
        return None
