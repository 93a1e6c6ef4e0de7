"""Flags of a PostgreSQL agent."""

from typing import Annotated

from msgspec import Meta, field

from tenantshift.protocol.gateways import PoolMode
from tenantshift.protocol.postgres import format_password_key
from tenantshift.runtime.settings import ProcessSettings

DEFAULT_MAX_RETAINED_WAL_BYTES = 8 << 30


class AgentSettings(ProcessSettings, frozen=True, kw_only=True):
    """One of the two agents of a PostgreSQL server. Its name is SERVER-0 or SERVER-1."""

    server: Annotated[str, Meta(description="name of the server that this agent manages")]
    connection_string: Annotated[
        str,
        Meta(description="libpq string for the agent's role, with all standbys and no password"),
    ]
    password_key: Annotated[
        str | None,
        Meta(description="key of the password in the credentials file; default: server:SERVER"),
    ] = None
    orchestrator_addresses: Annotated[
        tuple[str, ...],
        Meta(min_length=1, description="JSON list of the orchestrators' RPC addresses"),
    ]
    etcd_addresses: Annotated[
        dict[str, str],
        Meta(description="JSON object of the RPC addresses of Patroni's etcd members, by name"),
    ] = field(default_factory=dict)
    instance_addresses: Annotated[
        dict[str, str],
        Meta(description="JSON object of the RPC addresses of the instances' supervisors, by name"),
    ] = field(default_factory=dict)
    max_retained_wal_bytes: Annotated[
        int, Meta(gt=0, description="a move whose replication slot retains more rolls back")
    ] = DEFAULT_MAX_RETAINED_WAL_BYTES
    default_pool_mode: Annotated[
        PoolMode | None, Meta(description="mode of tenants that store none; default: session")
    ] = None
    hooks: Annotated[
        dict[str, tuple[str, ...]], Meta(description="JSON object of argv lists by hook name")
    ] = field(default_factory=dict)
    hook_variables: Annotated[
        dict[str, str], Meta(description="JSON object of environment variables for hooks")
    ] = field(default_factory=dict)
    hook_timeout_seconds: Annotated[float, Meta(gt=0)] = 3600.0

    def get_password_key(self) -> str:
        return self.password_key or format_password_key(self.server)
