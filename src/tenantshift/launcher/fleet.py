"""The contents of a fleet file. docs/configuration.md is generated from these types."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tenantshift.dbserver.settings import DEFAULT_PACING_DELAY_MS
from tenantshift.gateway.interface import DataPlaneSettings
from tenantshift.gateway.settings import SslMode
from tenantshift.postgres.state.settings import DEFAULT_MAX_RETAINED_WAL_BYTES
from tenantshift.protocol.admin import Count, Labels, LabelText, LoadWeight, Name, PositiveCount
from tenantshift.protocol.gateways import PoolMode
from tenantshift.protocol.types import DriverName, Durability, ServerLimits

DEFAULT_REGION = "default"
_DEFAULT_LIMITS = ServerLimits()
_GATEWAY_LIMITS = DataPlaneSettings()

Seconds = Annotated[float, Meta(gt=0, le=10**9)]
HostAddress = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,252}$(?!\n)")]
Parameters = dict[
    Annotated[str, Meta(pattern=r"^[A-Za-z_][A-Za-z0-9_.]*$(?!\n)")],
    Annotated[str, Meta(pattern=r"^[ -~]*$(?!\n)")] | int | float,
]


def describe_key(description: str) -> Meta:
    return Meta(description=description)


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table."""


class RoutingConfig(Section, frozen=True, kw_only=True):
    """How app servers learn routes."""

    feed: Annotated[
        bool, describe_key("`false`: app servers only refresh periodically and obey redirects.")
    ] = True
    refresh_interval_s: Annotated[Seconds, describe_key("Time between route refreshes.")] = 120


class RebalancerConfig(Section, frozen=True, kw_only=True):
    """Continuous rebalancing."""

    enabled: Annotated[bool, describe_key("`false`: tenants move only on request.")] = True
    dead_band: Annotated[
        float,
        Meta(ge=0, le=10),
        describe_key("Fraction by which a server may exceed the mean before tenants move."),
    ] = 0.2
    sustain_s: Annotated[
        float, Meta(ge=0, le=10**9), describe_key("How long an imbalance must last.")
    ] = 30
    cooldown_s: Annotated[
        float, Meta(ge=0, le=10**9), describe_key("Minimum time between moves of one tenant.")
    ] = 600
    daily_move_allowance: Annotated[
        Count, describe_key("Maximum rebalancing moves per region and day.")
    ] = 1000


class MovesConfig(Section, frozen=True, kw_only=True):
    """Limits of each move."""

    max_write_pause_ms: Annotated[
        Annotated[int, Meta(ge=1, le=180_000)] | None,
        describe_key("The source unfreezes after this. Default: 1000, or 5000 on PostgreSQL."),
    ] = None
    blocked_cutover_deadline_s: Annotated[
        float,
        Meta(gt=0, le=10**9),
        describe_key("A cutover that is blocked for this long may use `blocked_write_pause_ms`."),
    ] = 120.0
    blocked_write_pause_ms: Annotated[
        int,
        Meta(ge=1, le=180_000),
        describe_key("Replaces `max_write_pause_ms` after that deadline, if it is longer."),
    ] = 120_000
    max_concurrent_cutovers: Annotated[
        Annotated[int, Meta(ge=1, le=1_000)],
        describe_key("The most staged moves that catch up and cut over on one server at once."),
    ] = 8
    max_moves_per_host: Annotated[
        Annotated[int, Meta(ge=1, le=100_000)] | None,
        describe_key(
            "The most moves of the PostgreSQL servers whose leading agents share a host. "
            "Default: 4 for each of its cores, and at least 16."
        ),
    ] = None
    pacing: Annotated[
        bool, describe_key("Stand-in servers slow copies and deletions to protect live latency.")
    ] = True
    pacing_delay_ms: Annotated[
        float,
        Meta(gt=0, le=60_000),
        describe_key("Moves may double a server's tail latency, or add this much if that is more."),
    ] = DEFAULT_PACING_DELAY_MS


class PostgresConfig(Section, frozen=True, kw_only=True):
    """Servers with `driver = "postgres"`."""

    parameters: Annotated[
        Parameters, describe_key("PostgreSQL settings of the servers that `up` starts.")
    ] = {}
    max_retained_wal_bytes: Annotated[
        PositiveCount, describe_key("A move whose replication slot retains more rolls back.")
    ] = DEFAULT_MAX_RETAINED_WAL_BYTES


class GatewayConfig(Section, frozen=True, kw_only=True):
    """The SQL gateways of each region that has a PostgreSQL server. Limits apply to each one."""

    count: Annotated[
        int, Meta(ge=1, le=1000), describe_key("Per region, in a fleet without `[[hosts]]`.")
    ] = 1
    default_pool_mode: Annotated[
        PoolMode | None,
        describe_key("Mode of tenants without a `tenant pool-mode`. Default: `session`."),
    ] = None
    max_client_connections: Annotated[PositiveCount, describe_key("Maximum clients.")] = (
        _GATEWAY_LIMITS.max_client_connections
    )
    max_server_connections: Annotated[
        PositiveCount,
        describe_key("Maximum backends on one server, within a share of its `max_connections`."),
    ] = _GATEWAY_LIMITS.max_server_connections
    pool_size: Annotated[
        PositiveCount, describe_key("Maximum backends of one role in a `transaction` tenant.")
    ] = _GATEWAY_LIMITS.pool_size
    session_pool_size: Annotated[
        PositiveCount, describe_key("Maximum backends of one role in a `session` tenant.")
    ] = _GATEWAY_LIMITS.session_pool_size
    queue_timeout_s: Annotated[
        Seconds, describe_key("Maximum wait of a client for a backend, a cutover or a failover.")
    ] = _GATEWAY_LIMITS.queue_timeout_s
    idle_backend_timeout_s: Annotated[
        Seconds, describe_key("A backend that no client uses is closed after this time.")
    ] = _GATEWAY_LIMITS.idle_backend_timeout_s
    stall_timeout_s: Annotated[
        Seconds, describe_key("Maximum stall of a client during its login, or within a message.")
    ] = _GATEWAY_LIMITS.stall_timeout_s
    max_standby_lag_s: Annotated[
        float, Meta(ge=2), describe_key("`read_only_url` uses no standby that is further behind.")
    ] = _GATEWAY_LIMITS.max_standby_lag_s
    drain_timeout_s: Annotated[
        Seconds, describe_key("After `restart`, the former process keeps its clients this long.")
    ] = _GATEWAY_LIMITS.drain_timeout_s
    server_tls_sslmode: Annotated[
        SslMode | None,
        describe_key("As libpq's `sslmode`. Default: `require` with TLS, and `prefer` without."),
    ] = None
    server_tls_ca_file: Annotated[
        str | None, describe_key("Verifies the servers. Default: the fleet's authority.")
    ] = None
    server_tls_cert_file: Annotated[
        str | None, describe_key("The certificate that the gateway presents to servers.")
    ] = None
    server_tls_key_file: Annotated[str | None, describe_key("The key of that certificate.")] = None
    client_tls_cert_file: Annotated[
        str | None, describe_key("The certificate for clients. Default: the host's.")
    ] = None
    client_tls_key_file: Annotated[str | None, describe_key("The key of that certificate.")] = None


class WebhookConfig(Section, frozen=True, kw_only=True):
    """Notifications about operations."""

    url: Annotated[
        Annotated[str, Meta(pattern=r"^https?://\S+$")] | None,
        describe_key("Receives a POST when an operation finishes, is blocked or is paused."),
    ] = None


class NetworkConfig(Section, frozen=True, kw_only=True):
    """Settings for a fleet with `[[hosts]]`."""

    base_port: Annotated[
        int,
        Meta(ge=1024, le=60_000),
        describe_key("Each host uses ports from this one upward."),
    ] = 7100
    listen_host: Annotated[
        HostAddress | None, describe_key("Interface to bind. Default: the host's `address`.")
    ] = None
    tls: Annotated[bool, describe_key("`false` sends tokens and tenant data unencrypted.")] = True


class EtcdConfig(Section, frozen=True, kw_only=True):
    """Existing etcd clusters, which `up` then does not start. Needs `catalog = "etcd"`."""

    clusters: Annotated[
        dict[Name, Annotated[tuple[str, ...], Meta(min_length=1)]],
        describe_key("By region, the `HOST:PORT` client address of each member."),
    ] = {}
    tls_directory: Annotated[
        str | None, describe_key("Has `ca.pem`, and the client's `cert.pem` and `key.pem`.")
    ] = None


class HostConfig(Section, frozen=True, kw_only=True):
    """One machine. Without any, the whole fleet runs on the loopback interface."""

    name: Annotated[HostAddress, describe_key("The value of `up --host` on this machine.")]
    address: Annotated[
        HostAddress | None, describe_key("DNS name or IPv4 address. Default: `name`.")
    ] = None
    region: Annotated[
        Name, describe_key("Region of this host's processes, except servers' members.")
    ] = DEFAULT_REGION
    zone: Annotated[
        LabelText | None,
        describe_key("Its failure domain. With zones, omitted placements are spread over them."),
    ] = None
    catalog: Annotated[
        bool, describe_key("Runs a catalog member. A region needs 1 for SQLite, or 3 for etcd.")
    ] = False
    orchestrator_count: Annotated[
        int, Meta(ge=0, le=10), describe_key("Orchestrators on this host.")
    ] = 0
    app_server_count: Annotated[
        int, Meta(ge=0, le=20), describe_key("App servers on this host.")
    ] = 0
    gateway_count: Annotated[
        Annotated[int, Meta(ge=0, le=1000)] | None,
        describe_key("SQL gateways on this host. Default: 1 if it has an orchestrator."),
    ] = None


class ServerDefaults(Section, frozen=True, kw_only=True):
    """Defaults for every server. Each key is also valid in `[[servers]]`."""

    driver: Annotated[DriverName, describe_key("The kind of database.")] = DriverName.STANDIN
    region: Annotated[Name, describe_key("A tenant never leaves its region.")] = DEFAULT_REGION
    replica_count: Annotated[
        int, Meta(ge=1, le=9), describe_key("Members: one primary and its standbys.")
    ] = 3
    file_budget: Annotated[
        PositiveCount, describe_key("Maximum inodes under each member's data directory.")
    ] = _DEFAULT_LIMITS.file_budget
    byte_budget: Annotated[
        PositiveCount | None, describe_key("Maximum bytes of tenant data. Default: unlimited.")
    ] = None
    max_tenants: Annotated[Count, describe_key("Maximum tenants.")] = _DEFAULT_LIMITS.max_tenants
    max_inbound_moves: Annotated[
        Count, describe_key("Maximum concurrent moves onto the server.")
    ] = _DEFAULT_LIMITS.max_inbound_moves
    max_outbound_moves: Annotated[
        Count, describe_key("Maximum concurrent moves off the server.")
    ] = _DEFAULT_LIMITS.max_outbound_moves
    load_weight: Annotated[
        LoadWeight, describe_key("Share of the request load, relative to other servers.")
    ] = _DEFAULT_LIMITS.load_weight
    standby_count: Annotated[
        Count | None,
        describe_key("PostgreSQL standbys that a cutover needs. Default: all, or a quorum."),
    ] = None
    durability: Annotated[
        Durability,
        describe_key(
            "`asynchronous` accepts an existing server whose promotions can lose commits."
        ),
    ] = Durability.SYNCHRONOUS
    postgres_version: Annotated[
        Annotated[int, Meta(ge=15, le=99)] | None,
        describe_key("Major version of a new PostgreSQL server. Default: the oldest installed."),
    ] = None
    labels: Annotated[
        Labels, describe_key("Matched by selectors. A server's labels extend the defaults.")
    ] = {}


class ServerConfig(ServerDefaults, frozen=True, kw_only=True):
    """One database server. Also takes each key of `[server_defaults]`."""

    name: Annotated[Name, describe_key("Unique in the fleet.")]
    hosts: Annotated[
        tuple[str, ...],
        describe_key("With `[[hosts]]`: a different host for each member. Optional with zones."),
    ] = ()
    connection_string: Annotated[
        str | None,
        describe_key(
            "An existing PostgreSQL server: a libpq string for the agents, without the password."
        ),
    ] = None


class FleetConfig(Section, frozen=True, kw_only=True):
    """Keys before the first table."""

    catalog: Annotated[
        Literal["sqlite", "etcd"], describe_key("One SQLite process or 3 etcd members per region.")
    ] = "sqlite"
    orchestrator_count: Annotated[
        int, Meta(ge=1, le=64), describe_key("Per region, in a fleet without `[[hosts]]`.")
    ] = 2
    app_server_count: Annotated[
        int, Meta(ge=0, le=1000), describe_key("Per region, in a fleet without `[[hosts]]`.")
    ] = 2
    max_log_bytes: Annotated[
        int, Meta(ge=4096), describe_key("A larger `logs/NAME.log` replaces `logs/NAME.log.1`.")
    ] = 32 << 20
    failpoint_directory: Annotated[
        str | None, describe_key("For tests: files in it make processes crash or pause.")
    ] = None
    hook_timeout_s: Annotated[Seconds, describe_key("A hook fails after this time.")] = 3600
    erasing_hooks: Annotated[
        tuple[str, ...],
        describe_key("Conversion hooks that erase every database, so moved ones are not dropped."),
    ] = ()
    hooks: Annotated[
        dict[Name, Annotated[tuple[str, ...], Meta(min_length=1)]],
        describe_key(
            "The argv of each hook, by name. Paths are relative to the fleet file. "
            "`server declare-lost` runs the one called `fence`."
        ),
    ] = {}
    routing: RoutingConfig = RoutingConfig()
    rebalancer: RebalancerConfig = RebalancerConfig()
    moves: MovesConfig = MovesConfig()
    postgres: PostgresConfig = PostgresConfig()
    gateway: GatewayConfig = GatewayConfig()
    webhook: WebhookConfig = WebhookConfig()
    network: NetworkConfig = NetworkConfig()
    etcd: EtcdConfig = EtcdConfig()
    hosts: tuple[HostConfig, ...] = ()
    server_defaults: ServerDefaults = ServerDefaults()
    servers: tuple[ServerConfig, ...]

    @property
    def uses_tls(self) -> bool:
        return bool(self.hosts) and self.network.tls

    def list_regions(self) -> list[str]:
        """Return the regions in the order of their first use."""
        regions = [server.region for server in self.servers]
        regions += [
            host.region
            for host in self.hosts
            if host.catalog or host.orchestrator_count or host.app_server_count
        ]
        return list(dict.fromkeys(regions)) or [self.server_defaults.region]
