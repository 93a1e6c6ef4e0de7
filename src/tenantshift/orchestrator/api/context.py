"""What the orchestrator process gives to the admin API's handlers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tenantshift.catalog.store import Store
from tenantshift.orchestrator.api import services


@dataclass(frozen=True, kw_only=True)
class AdminContext:
    region: str
    region_urls: Mapping[str, Sequence[str]]  # orchestrator URLs of every region
    webhook_url: str | None
    store: Store
    servers: services.ServerAdmin
    tenants: services.TenantAdmin
    moves: services.MoveAdmin
    region_admin: services.RegionAdmin
    operations: services.OperationAdmin
