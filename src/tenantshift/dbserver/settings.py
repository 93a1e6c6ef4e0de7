"""Flags of a stand-in database server process."""

from typing import Annotated

from msgspec import Meta, field

from tenantshift.runtime.settings import ProcessSettings

MAX_WORKER_COUNT = 8
DEFAULT_SCRUB_INTERVAL_SECONDS = 3600.0
DEFAULT_SCRUB_READS_PER_SECOND = 50.0
DEFAULT_PACING_DELAY_MS = 3.0


class DbServerSettings(ProcessSettings, frozen=True, kw_only=True):
    """One member of a stand-in database server. Its name is SERVER-INDEX."""

    server: Annotated[str, Meta(description="name of the server that this member belongs to")]
    data_directory: Annotated[str, Meta(description="directory for the WAL and the tenants")]
    orchestrator_addresses: Annotated[
        tuple[str, ...],
        Meta(min_length=1, description="JSON list of the orchestrators' RPC addresses"),
    ]
    hooks: Annotated[
        dict[str, tuple[str, ...]], Meta(description="JSON object of argv lists by hook name")
    ] = field(default_factory=dict)
    hook_timeout_seconds: Annotated[float, Meta(gt=0)] = 3600.0
    always_autonomous: Annotated[
        bool, Meta(description="the control plane can fail together with one member of the server")
    ] = False
    pacing: Annotated[
        bool, Meta(description="false: copy and delete at full speed, whatever tenants' latency")
    ] = True
    pacing_delay_ms: Annotated[
        float, Meta(gt=0, description="least latency that bulk work may add to most commits")
    ] = DEFAULT_PACING_DELAY_MS
    scrub_interval_seconds: Annotated[
        float, Meta(gt=0, description="wait before each background check of all tenant files")
    ] = DEFAULT_SCRUB_INTERVAL_SECONDS
    scrub_reads_per_second: Annotated[
        float, Meta(ge=0, description="of up to 128 KiB each; 0 disables the scrub")
    ] = DEFAULT_SCRUB_READS_PER_SECOND
    worker_ports: Annotated[
        tuple[int, ...],
        Meta(
            description="JSON list of ports for bulk transfers, one per worker; default: any free"
        ),
    ] = ()
