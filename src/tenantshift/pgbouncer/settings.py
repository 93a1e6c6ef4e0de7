"""Flags of a PgBouncer sidecar."""

from typing import Annotated

from msgspec import Meta

from tenantshift.protocol.postgres import PoolerShards
from tenantshift.runtime.settings import ProcessSettings


class SidecarSettings(ProcessSettings, frozen=True, kw_only=True):
    """Keeps the routes of one PgBouncer current. Run two for each PgBouncer."""

    configuration_directory: Annotated[
        str, Meta(description="the data directory of PgBouncer's supervisor")
    ]
    shards: Annotated[
        PoolerShards,
        Meta(
            description="JSON list of the region's shards; each lists {address, sidecar_addresses}"
        ),
    ]
    orchestrator_addresses: Annotated[
        tuple[str, ...],
        Meta(min_length=1, description="JSON list of the orchestrators' RPC addresses"),
    ]
