"""The gateways of each region that has a PostgreSQL server."""

import msgspec

from tenantshift.gateway.interface import DataPlaneSettings
from tenantshift.gateway.settings import GatewaySettings, TlsSettings
from tenantshift.launcher.layout import Layout, ProcessSpec
from tenantshift.launcher.state import ProcessRole
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.gateways import GatewayAddress
from tenantshift.protocol.types import DriverName


def has_gateways(layout: Layout, region: str) -> bool:
    return any(s.region == region and s.driver is DriverName.POSTGRES for s in layout.fleet.servers)


def build_gateways(layout: Layout, region: str) -> list[ProcessSpec]:
    fleet = layout.fleet
    if not has_gateways(layout, region):
        return []
    if not (identities := layout.list_processes(ProcessRole.GATEWAY, region)):
        raise InvalidRequestError(f"region {region} needs a host with gateway_count = 1")
    addresses = tuple(
        GatewayAddress(layout.get_address(item, "sql"), layout.get_address(item, "rpc"))
        for item in identities
    )
    return [
        ProcessSpec(
            identity,
            "tenantshift.gateway",
            GatewaySettings(
                **layout.get_common_settings(identity),
                data_directory=str(layout.get_data_directory(identity)),
                sql_address=address.sql,
                orchestrator_addresses=layout.get_orchestrator_addresses(region),
                gateways=addresses,
                limits=msgspec.convert(fleet.gateway, DataPlaneSettings, from_attributes=True),
                tls=msgspec.convert(fleet.gateway, TlsSettings, from_attributes=True),
            ),
        )
        for identity, address in zip(identities, addresses, strict=True)
    ]
