"""Flags of a PgBouncer supervisor."""

import signal
from typing import Annotated

from msgspec import Meta, field

from tenantshift.runtime.settings import ProcessSettings

RESTART_FILE_NAME = "restart.json"
RESTART_SIGNAL = signal.SIGUSR1
"""See the module `handover`."""


class PoolerSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one PgBouncer."""

    data_directory: str
    sql_address: Annotated[str, Meta(description="HOST:PORT for PostgreSQL clients")]
    parameters: Annotated[dict[str, str], Meta(description="JSON object of PgBouncer settings")] = (
        field(default_factory=dict)
    )
    orchestrator_addresses: Annotated[
        tuple[str, ...],
        Meta(description="JSON list of RPC addresses, for a start without stored routes"),
    ] = ()
    shard_index: int = 0
    shard_count: int = 1
