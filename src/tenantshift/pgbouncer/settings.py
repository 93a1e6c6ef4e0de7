"""Flags of a PgBouncer sidecar, and of the supervisor that runs PgBouncer for `up`."""

from typing import Annotated

from msgspec import Meta, field

from tenantshift.protocol.postgres import PoolerShards
from tenantshift.runtime.settings import ProcessSettings


class SidecarSettings(ProcessSettings, frozen=True, kw_only=True):
    """Keeps the routes of one PgBouncer current. Run two for each PgBouncer."""

    configuration_directory: Annotated[
        str, Meta(description="where to write databases.ini and users.txt for PgBouncer")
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


class PoolerSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one PgBouncer."""

    data_directory: str
    sql_address: Annotated[str, Meta(description="HOST:PORT for PostgreSQL clients")]
    parameters: Annotated[dict[str, str], Meta(description="JSON object of PgBouncer settings")] = (
        field(default_factory=dict)
    )
