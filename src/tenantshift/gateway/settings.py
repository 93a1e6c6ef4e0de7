"""Flags of a gateway."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tenantshift.gateway.interface import DataPlaneSettings
from tenantshift.protocol.gateways import GatewayAddress
from tenantshift.runtime.settings import ProcessSettings

SslMode = Literal["disable", "prefer", "require", "verify-ca", "verify-full"]


class TlsSettings(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The TLS keys of `[gateway]`. A relative path is below `--tls-directory`."""

    server_tls_sslmode: SslMode | None = None
    server_tls_ca_file: str | None = None
    server_tls_cert_file: str | None = None
    server_tls_key_file: str | None = None
    client_tls_cert_file: str | None = None
    client_tls_key_file: str | None = None


class GatewaySettings(ProcessSettings, frozen=True, kw_only=True):
    """Serves the PostgreSQL clients of any tenant of its region."""

    data_directory: str
    sql_address: Annotated[str, Meta(description="HOST:PORT for PostgreSQL clients")]
    orchestrator_addresses: Annotated[
        tuple[str, ...],
        Meta(min_length=1, description="JSON list of the orchestrators' RPC addresses"),
    ]
    gateways: Annotated[
        tuple[GatewayAddress, ...],
        Meta(description="JSON list of the [SQL, RPC] addresses of the region's gateways"),
    ] = ()
    limits: Annotated[
        DataPlaneSettings, Meta(description="JSON object of the limits under [gateway]")
    ] = DataPlaneSettings()
    tls: Annotated[TlsSettings, Meta(description="JSON object of the TLS keys under [gateway]")] = (
        TlsSettings()
    )
