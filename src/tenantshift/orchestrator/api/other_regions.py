"""Asks the other regions which tenant names they use, and answers them."""

import asyncio
import contextlib
import hmac
import random
from collections.abc import AsyncIterator, Callable, Mapping, Sequence

import aiohttp
import msgspec

from tenantshift.catalog.keys import REMOVED_SERVERS
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all, get_first_result
from tenantshift.orchestrator.api.name_reservations import (
    OTHER_REGIONS,
    RegionUrls,
    hold_reservation,
    list_reserved_names,
    merge_region_urls,
    parse_region_urls,
    set_region_urls,
)
from tenantshift.orchestrator.consistency.roster import store_roster_entry
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.session.services import Services
from tenantshift.protocol.admin import MAX_BATCH_SIZE, ErrorView, TenantSelection
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.roster import REGIONS_ENTRY_NAME, RosterEntry, merge_entries
from tenantshift.runtime.credentials import Credentials, contains_token

LOOKUP_TIMEOUT = aiohttp.ClientTimeout(total=3)
RESERVATION_TIMEOUT_SECONDS = 20.0
MAX_RETRY_DELAY_SECONDS = 1.0
CALLER_HEADER = "Tenantshift-Calling-Region"
"""A signature, a space, and the JSON of the caller's region with its orchestrators' URLs."""


def _sign_announcement(cluster_token: str, announcement: str) -> str:
    message = announcement.encode(errors="replace")
    return hmac.digest(cluster_token.encode(), message, "sha256").hex()


class _NameContendedError(UnavailableError):
    """Another region is deciding on one of the same names."""


class OtherRegions:
    def __init__(
        self,
        region: str,
        region_urls: Mapping[str, Sequence[str]],
        http: aiohttp.ClientSession,
        get_credentials: Callable[[], Credentials],
        get_services: Callable[[], Services],
    ) -> None:
        self._region = region
        self._configured_urls = {name: urls for name, urls in region_urls.items() if name != region}
        self._known_entry: RosterEntry = {}  # outlives the catalog of a region without servers
        self._witnessed_entry: RosterEntry = {}
        self._announcement = msgspec.json.encode((region, region_urls.get(region, ()))).decode()
        self._http = http
        self._get_credentials = get_credentials
        self._get_services = get_services

    async def observe_caller(self, header: str) -> None:
        """Store a region before it gets the answer that lets it take a name."""
        signature, _, announcement = header.partition(" ")
        tokens = self._get_credentials().cluster_tokens
        if contains_token((_sign_announcement(token, announcement) for token in tokens), signature):
            region, urls = msgspec.json.decode(announcement, type=tuple[str, list[str]])
            await self._store_region(region, urls)

    async def forget_region(self, region: str) -> None:
        if region == self._region or region in self._configured_urls:
            raise RefusedError(
                f"region {region} is in this orchestrator's flags: remove its servers and hosts "
                "from the fleet, and run `tenantshift up FLEET.toml` and `tenantshift restart`"
            )
        await self._store_region(region, [])

    async def _store_region(self, region: str, urls: list[str]) -> None:
        def store(transaction: RecordTransaction) -> RosterEntry:
            stored = transaction.get(OTHER_REGIONS)
            updated = set_region_urls(merge_entries(stored, self._known_entry), region, urls)
            if updated != stored:
                transaction.put(OTHER_REGIONS, updated)
            return updated

        core = self._get_services().core
        entry = await core.catalog.transact([OTHER_REGIONS], store)
        self._known_entry = merge_entries(self._known_entry, entry)
        if entry != self._witnessed_entry:
            await store_roster_entry(core, REGIONS_ENTRY_NAME, entry)
            self._witnessed_entry = entry

    def _get_known_urls(self, core: OrchestratorCore) -> RegionUrls:
        stored = core.catalog.mirror.get_record(OTHER_REGIONS)
        self._known_entry = merge_entries(stored, self._known_entry)
        return merge_region_urls(self._configured_urls, parse_region_urls(self._known_entry))

    async def list_used_names(self, names: Sequence[str]) -> list[str]:
        """Answer another region. A name that is not returned has no tenant and no reservation."""
        services = self._get_services()
        core = services.core
        reserved_names = await list_reserved_names(core, set(names))
        used_names = await services.tenants.list_used_names(names)
        if undecided := reserved_names.difference(used_names):
            raise RefusedError(f"tenant {min(undecided)} is being created in region {self._region}")
        # A catalog whose last server was removed is empty, and not lost.
        if core.fleet.servers or not core.catalog.mirror.get_records(REMOVED_SERVERS):
            core.fleet.check_catalog_complete()
        return used_names

    @contextlib.asynccontextmanager
    async def reserve_names(self, names: Sequence[str]) -> AsyncIterator[dict[str, str]]:
        """Yield the other region of each of `names` that only it has. No region takes the rest.

        The reservation precedes the lookup, so one of two concurrent requests sees the other.
        """
        core = self._get_services().core
        deadline = asyncio.get_running_loop().time() + RESERVATION_TIMEOUT_SECONDS
        while True:
            async with hold_reservation(core, names, self._get_known_urls(core)) as region_urls:
                try:
                    regions = await self._find_tenant_regions(names, region_urls)
                except _NameContendedError:
                    if asyncio.get_running_loop().time() > deadline:
                        raise
                else:
                    yield regions
                    return
            await asyncio.sleep(random.uniform(0, MAX_RETRY_DELAY_SECONDS))

    async def _find_tenant_regions(
        self, names: Sequence[str], region_urls: RegionUrls
    ) -> dict[str, str]:
        """Return a region for each of `names` that one uses, and that this region does not."""
        regions: dict[str, str] = {}
        if not region_urls:
            return regions
        own_names = set(await self._get_services().tenants.list_used_names(names))
        for batch in split_batches([n for n in names if n not in own_names], MAX_BATCH_SIZE):
            body = msgspec.json.encode(TenantSelection(tenants=list(batch)))
            replies = await gather_all(
                self._query_region(region, urls, body) for region, urls in region_urls.items()
            )
            for region, used_names in zip(region_urls, replies, strict=True):
                regions |= dict.fromkeys(used_names, region)
        return regions

    async def _query_region(self, region: str, urls: list[str], body: bytes) -> list[str]:
        try:
            names = await get_first_result(self._query_url(url, body) for url in urls)
        except (
            aiohttp.ClientError,
            TimeoutError,
            ValueError,
            msgspec.DecodeError,
            UnavailableError,
        ) as error:
            raise UnavailableError(
                f"region {region} cannot confirm that the tenant names are unused "
                f"({str(error) or 'timeout'}): start it, or if it was removed, run "
                f"`tenantshift region forget {region}`"
            ) from None
        if names is None:
            raise _NameContendedError(f"region {region} is creating a tenant of the same name")
        return names

    async def _query_url(self, url: str, body: bytes) -> list[str] | None:
        """Return None if one of the names is reserved."""
        credentials = self._get_credentials()
        signature = _sign_announcement(credentials.cluster_tokens[0], self._announcement)
        headers = {
            "Authorization": f"Bearer {credentials.read_only_tokens[0]}",
            CALLER_HEADER: f"{signature} {self._announcement}",
        }
        async with self._http.post(
            f"{url}/v1/used-tenant-names", data=body, headers=headers, timeout=LOOKUP_TIMEOUT
        ) as response:
            contents = await response.read()
        if response.status == RefusedError.http_status:
            return None
        if not response.ok:
            raise UnavailableError(msgspec.json.decode(contents, type=ErrorView).message)
        return msgspec.json.decode(contents, type=list[str])
