"""The CSV inventories of servers and tenants that `tenantshift plan` reads."""

import csv
import re
from array import array
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from tenantshift.cli.csv_file import read_csv_rows
from tenantshift.cli.formatting import format_labels
from tenantshift.cli.parameters import parse_labels
from tenantshift.planner.fleet import RESOURCE_COUNT, Constraints, Server, TenantInventory
from tenantshift.protocol import admin
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.types import DriverName, ServerLimits

_DEFAULT_LIMITS = ServerLimits()


class ServerRow(msgspec.Struct, frozen=True, kw_only=True):
    name: admin.Name
    region: admin.Name = "default"
    labels: str = ""
    driver: DriverName = DriverName.STANDIN
    file_budget: admin.PositiveCount
    byte_budget: admin.PositiveCount | None = None
    max_tenants: admin.PositiveCount = _DEFAULT_LIMITS.max_tenants
    max_inbound_moves: admin.PositiveCount = _DEFAULT_LIMITS.max_inbound_moves
    max_outbound_moves: admin.PositiveCount = _DEFAULT_LIMITS.max_outbound_moves
    load_weight: admin.LoadWeight = _DEFAULT_LIMITS.load_weight


class TenantRow(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    name: admin.Name
    server: str
    file_count: admin.Count
    size_bytes: admin.Count
    request_rate: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 0.0
    pinned: bool = False
    selector: str = ""


@dataclass
class RegionInventory:
    servers: list[Server] = field(default_factory=list)
    inventories: dict[str, TenantInventory] = field(default_factory=dict)
    constraints: Constraints = field(default_factory=Constraints)
    drivers: dict[str, DriverName] = field(default_factory=dict)  # by server
    measured_rates: dict[str, float] = field(default_factory=dict)


def read_regions(servers_path: Path, tenants_path: Path) -> dict[str, RegionInventory]:
    rows = _read_server_rows(servers_path)
    constraints = Constraints()
    inventories = _read_inventories(tenants_path, rows, constraints)
    regions: dict[str, RegionInventory] = {}
    for name, row in rows.items():
        fields = msgspec.structs.asdict(row)
        fields["labels"] = _parse_label_cell(servers_path, row.labels)
        fields["can_stage"] = DRIVERS[fields.pop("driver")].can_stage
        region = regions.setdefault(fields.pop("region"), RegionInventory(constraints=constraints))
        region.servers.append(inventories[name].apply_totals(Server(**fields)))
        region.inventories[name], region.drivers[name] = inventories[name], row.driver
    return regions


def write_regions(
    servers_path: Path, tenants_path: Path, regions: Iterable[tuple[str, RegionInventory]]
) -> None:
    """Write unconstrained tenants and their servers. Existing files are never overwritten."""
    with (
        servers_path.open("x", newline="") as servers,
        tenants_path.open("x", newline="") as tenants,
    ):
        server_writer = csv.writer(servers, lineterminator="\n")
        tenant_writer = csv.writer(tenants, lineterminator="\n")
        server_writer.writerow(["name", "region", "labels", "file_budget", "max_tenants", "driver"])
        tenant_writer.writerow(["name", "server", "file_count", "size_bytes", "request_rate"])
        for region_name, region in regions:
            for server in region.servers:
                labels, inventory = format_labels(server.labels), region.inventories[server.name]
                columns = server.file_budget, server.max_tenants, region.drivers[server.name]
                server_writer.writerow([server.name, region_name, labels, *columns])
                tenant_writer.writerows(
                    [name, server.name, int(file_count), int(size_bytes), request_rate]
                    for name, (request_rate, file_count, size_bytes, _) in zip(
                        inventory.names, inventory.demand.tolist(), strict=True
                    )
                )


def _read_server_rows(path: Path) -> dict[str, ServerRow]:
    rows: dict[str, ServerRow] = {}
    for row in read_csv_rows(path, ServerRow):
        if rows.setdefault(row.name, row) is not row:
            raise InvalidRequestError(f"{path}: server {row.name} is listed twice")
    if not rows:
        raise InvalidRequestError(f"{path} lists no server")
    return rows


def _read_inventories(
    path: Path, servers: Iterable[str], constraints: Constraints
) -> dict[str, TenantInventory]:
    """Also add the tenants' pins and selectors to `constraints`."""
    columns: dict[str, tuple[list[str], array[float]]] = {
        name: ([], array("d")) for name in servers
    }
    seen_names: set[str] = set()
    for row in read_csv_rows(path, TenantRow):
        if row.name in seen_names:
            raise InvalidRequestError(f"{path}: tenant {row.name} is listed twice")
        if row.server not in columns:
            raise InvalidRequestError(
                f"{path}: tenant {row.name} is on {row.server!r}, which the server file lacks"
            )
        seen_names.add(row.name)
        names, demand = columns[row.server]
        names.append(row.name)
        demand.extend((row.request_rate, row.file_count, row.size_bytes, 1))
        if row.pinned:
            constraints.pinned.add(row.name)
        if row.selector:
            constraints.selectors[row.name] = _parse_label_cell(path, row.selector)
    return {
        server: TenantInventory(names, np.array(demand).reshape(-1, RESOURCE_COUNT))
        for server, (names, demand) in columns.items()
    }


def _parse_label_cell(path: Path, cell: str) -> dict[str, str]:
    try:
        return parse_labels(re.findall(r"[^\s,;]+", cell))
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{path}: {error}") from None
