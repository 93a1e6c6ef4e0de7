"""Reads the running fleet's servers, tenants and measured rates for `tenantshift plan`."""

from collections import defaultdict

from tenantshift.cli.fleet_client import FleetClient
from tenantshift.cli.inventory_files import RegionInventory
from tenantshift.planner.fleet import Constraints, Server, TenantInventory
from tenantshift.protocol import admin
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import DriverName, ServerState
from tenantshift.runtime.admin_client import AdminClient

_TenantRow = tuple[str, float, int, int]  # name, request rate, files and bytes


def fetch_regions(fleet: FleetClient, hook: str | None) -> dict[str, RegionInventory]:
    """Tenants never move between drivers, so a region with several has a part for each."""
    parts = fleet.call_regions(lambda client: _fetch_region(client, hook))
    fleet.require_all_regions()
    return {
        f"{region}/{driver}" if len(by_driver) > 1 else region: inventory
        for region, by_driver in parts.items()
        for driver, inventory in by_driver.items()
    }


def _fetch_region(client: AdminClient, hook: str | None) -> dict[DriverName, RegionInventory]:
    forecast_input = client.get("/v1/forecast-input", admin.ForecastInput, hook=hook)
    constraints = Constraints()
    rows = _fetch_tenants(client, constraints)
    parts: dict[DriverName, RegionInventory] = {}
    for view in client.get("/v1/servers", list[admin.ServerView]):
        driver = DriverName(view.driver)
        region = parts.setdefault(driver, RegionInventory(constraints=constraints))
        region.measured_rates = forecast_input.measured_rates.get(driver, {})
        names, rates, file_counts, sizes = list(zip(*rows[view.name], strict=True)) or [()] * 4
        inventory = TenantInventory.from_columns(names, rates, file_counts, sizes)
        region.servers.append(_describe_server(view, inventory, forecast_input))
        region.inventories[view.name], region.drivers[view.name] = inventory, driver
    return parts


def _fetch_tenants(client: AdminClient, constraints: Constraints) -> dict[str, list[_TenantRow]]:
    """Return the tenants by server, and add their pins and selectors to `constraints`."""
    rows = defaultdict[str, list[_TenantRow]](list)
    for page in client.iterate_pages("/v1/tenants", admin.TenantPage, limit=admin.MAX_PAGE_SIZE):
        for view in page.items:
            if view.file_count is None or view.size_bytes is None:
                raise UnavailableError(
                    f"server {view.server} does not report the size of tenant {view.name}"
                )
            rows[view.server].append((view.name, view.load, view.file_count, view.size_bytes))
            if view.pinned:
                constraints.pinned.add(view.name)
            if view.selector:
                constraints.selectors[view.name] = view.selector
    return rows


def _describe_server(
    view: admin.ServerView, inventory: TenantInventory, forecast_input: admin.ForecastInput
) -> Server:
    server = Server(
        name=view.name,
        file_budget=view.file_budget,
        max_tenants=view.max_tenants,
        byte_budget=view.byte_budget,
        load_weight=view.load_weight,
        max_inbound_moves=view.max_inbound_moves,
        max_outbound_moves=view.max_outbound_moves,
        labels=view.labels,
        hosts=forecast_input.hosts.get(view.name, ()),
        is_active=view.state is ServerState.ACTIVE,
        is_drained=view.state in (ServerState.DRAINED, ServerState.REBUILDING),
        can_stage=DRIVERS[DriverName(view.driver)].can_stage,
        is_spare=view.is_spare,
        major_version=forecast_input.major_versions.get(view.name, 0),
    )
    return inventory.apply_totals(server)
