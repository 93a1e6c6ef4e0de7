"""What the orchestrator process gives to the admin API's handlers."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from tenantshift.catalog.store import Store
from tenantshift.orchestrator.api.other_regions import OtherRegions
from tenantshift.orchestrator.session.services import Services


@dataclass(frozen=True, kw_only=True)
class AdminContext:
    region: str
    region_urls: Mapping[str, Sequence[str]]  # orchestrator URLs of every region
    store: Store
    get_services: Callable[[], Services]  # raises `UnavailableError` between catalog sessions
    other_regions: OtherRegions
