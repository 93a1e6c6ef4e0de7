"""Presents the admin APIs of independent regions as one fleet."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, wait
from functools import partial
from typing import TypeVar

from tenantshift.protocol import admin
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.runtime.admin_client import READ_RETRY_SECONDS, AdminClient, start_thread
from tenantshift.runtime.admin_transport import HttpTransport

T = TypeVar("T")

# With several regions, one that is down must not delay the answers of the others for long.
MULTI_REGION_READ_RETRY_SECONDS = 1.0
DUPLICATE_WAIT_SECONDS = 3.0


def discover_regions(urls: list[str], transport: HttpTransport) -> dict[str, list[str]]:
    """Return the orchestrator URLs by region, starting with the region of `urls`."""
    directory = AdminClient("of --api-url", urls, transport).get(
        "/v1/regions", admin.RegionDirectory
    )
    other_regions = {r: known for r, known in directory.urls.items() if r != directory.region}
    other_urls = {url for known in other_regions.values() for url in known}
    own_urls = dict.fromkeys([*urls, *directory.urls.get(directory.region, ())])
    return {directory.region: [url for url in own_urls if url not in other_urls], **other_regions}


class FleetClient:
    def __init__(
        self,
        region_urls: Mapping[str, Sequence[str]],
        transport: HttpTransport,
        print_warning: Callable[[str], None],
    ) -> None:
        self.regions = {
            region: AdminClient(region, urls, transport) for region, urls in region_urls.items()
        }
        if len(self.regions) > 1:
            for client in self.regions.values():
                client.read_retry_seconds = MULTI_REGION_READ_RETRY_SECONDS
        self.failures: dict[str, str] = {}
        """The error of each region that was unavailable in the last `call_regions`."""
        self._print_warning = print_warning

    def select_region(self, region: str) -> None:
        self.regions = {region: self.regions[region]}
        self.regions[region].read_retry_seconds = READ_RETRY_SECONDS

    def get_default_region(self) -> AdminClient:
        """Return the region of --region or --api-url, or else the first of the fleet file."""
        return next(iter(self.regions.values()))

    def call_regions(self, function: Callable[[AdminClient], T]) -> dict[str, T]:
        """Call `function` for all regions at once. Warns about those that are unavailable."""
        calls = {region: start_thread(function, client) for region, client in self.regions.items()}
        results, self.failures = {}, {}
        for region, call in calls.items():
            try:
                results[region] = call.result()
            except UnavailableError as error:
                self.failures[region] = str(error)
        if not results:
            self.require_all_regions()
        for message in self.failures.values():
            self._print_warning(message)
        return results

    def require_all_regions(self) -> None:
        """Raise if a region was unavailable in the last `call_regions`."""
        if self.failures:
            raise UnavailableError("; ".join(self.failures.values()))

    def merge_lists(self, function: Callable[[AdminClient], Iterable[T]]) -> list[T]:
        lists = self.call_regions(lambda client: list(function(client)))
        return [item for items in lists.values() for item in items]

    def get_merged_list(self, path: str, list_type: type[list[T]], **query: object) -> list[T]:
        return self.merge_lists(lambda client: client.get(path, list_type, **query))

    def find_resource(
        self,
        path: str,
        view_type: type[T],
        deadline: float | None = None,
        *,
        require_unique: bool = False,
        require_all: bool = False,
    ) -> tuple[AdminClient, T]:
        """Return the region that has the resource at `path`.

        Only with `require_unique` does this wait for the other regions, and only briefly. With
        `require_all`, each of them must answer.
        """
        calls = {
            start_thread(partial(client.call, "GET", path, view_type, deadline=deadline)): client
            for client in self.regions.values()
        }
        errors: list[Exception] = []
        matches: list[tuple[AdminClient, T]] = []
        pending = set(calls)
        while pending and (require_all or not matches):
            finished, pending = wait(pending, return_when=FIRST_COMPLETED)
            if require_unique and any(call.exception() is None for call in finished):
                late, pending = wait(pending, DUPLICATE_WAIT_SECONDS)
                finished |= late
            for call in finished:
                try:
                    matches.append((calls[call], call.result()))
                except (NotFoundError, UnavailableError) as error:
                    errors.append(error)
        if require_unique and len(matches) > 1:
            regions = ", ".join(sorted(client.region for client, _ in matches))
            raise RefusedError(f"{path} exists in the regions {regions}: choose one with --region")
        failures = [str(error) for error in errors if isinstance(error, UnavailableError)]
        if matches and failures and require_all:
            raise UnavailableError(
                f"{path} exists in region {matches[0][0].region}, and may exist in another: "
                f"confirm it with --region ({'; '.join(failures)})"
            )
        if matches:
            return matches[0]
        # The resource may be in an unavailable region, so that error takes precedence.
        raise min(errors, key=lambda error: isinstance(error, NotFoundError))

    def find_server(self, name: str) -> tuple[AdminClient, admin.ServerView]:
        return self.find_resource(f"/v1/servers/{name}", admin.ServerView)

    def find_tenant(
        self, name: str, deadline: float | None = None
    ) -> tuple[AdminClient, admin.TenantView]:
        return self.find_resource(
            f"/v1/tenants/{name}", admin.TenantView, deadline, require_unique=True
        )

    def find_only_tenant(self, name: str) -> tuple[AdminClient, admin.TenantView]:
        """Like `find_tenant`, but raise if an unavailable region may have a namesake."""
        return self.find_resource(
            f"/v1/tenants/{name}", admin.TenantView, require_unique=True, require_all=True
        )

    def list_servers(self) -> list[admin.ServerView]:
        return self.get_merged_list("/v1/servers", list[admin.ServerView])

    def group_servers(self, names: Iterable[str]) -> dict[AdminClient, list[str]]:
        """Return `names` by region. Raises `NotFoundError` for an unknown server."""
        groups = defaultdict(list)
        for name in dict.fromkeys(names):
            client, _ = self.find_server(name)
            groups[client].append(name)
        return groups
