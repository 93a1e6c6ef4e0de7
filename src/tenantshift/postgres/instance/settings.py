"""Flags and requests of a PostgreSQL supervisor."""

from typing import Annotated

from msgspec import Meta, Struct, field

from tenantshift.protocol.network import Request
from tenantshift.runtime.settings import ProcessSettings
from tenantshift.runtime.stored_json import FORMAT_VERSION


class InstanceAddress(Struct, frozen=True):
    name: str
    rpc_address: str
    sql_address: str


class InstanceSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one PostgreSQL instance. The first of `instances` starts as the primary."""

    data_directory: str
    instances: Annotated[
        tuple[InstanceAddress, ...], Meta(description="JSON list of the server's instances")
    ]
    major_version: Annotated[
        int | None, Meta(description="for a new data directory; default: the oldest installed")
    ] = None
    parameters: Annotated[
        dict[str, str], Meta(description="JSON object of PostgreSQL settings")
    ] = field(default_factory=dict)


class Installation(Struct, frozen=True):
    ended_incarnation: int  # the incarnation whose rebuild replaced the previous installation
    major_version: int | None
    format_version: int = FORMAT_VERSION


class InstanceStatus(Struct, frozen=True):
    installation: Installation
    has_data: bool
    is_ready: bool
    is_primary: bool
    timeline: int

    @property
    def history_order(self) -> tuple[int, int]:
        """Rises with each reinstallation and each promotion."""
        return self.installation.ended_incarnation, self.timeline


class ProbeInstance(Request[InstanceStatus], frozen=True):
    pass


class ReinstallInstance(Request[InstanceStatus], frozen=True):
    """Erase the instance, unless it already has this installation or a later one."""

    installation: Installation
