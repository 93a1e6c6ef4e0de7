"""The in-memory view of a region: mirrored records joined with heartbeats."""

from collections.abc import Mapping

from msgspec.structs import replace

from tenantshift.catalog.keys import (
    CAPACITIES,
    MOVE_TOTALS,
    OPEN_MOVES,
    REGION,
    REGION_NAME,
    ROSTER,
    SERVERS,
)
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import (
    CapacityRecord,
    MoveRecord,
    MoveTotals,
    RegionRecord,
    ServerRecord,
)
from tenantshift.catalog.rollbacks import UNCONFIRMED_BOOT_ID
from tenantshift.catalog.servers import (
    build_unknown_server_error,
    check_confirmed,
    check_not_recovering,
)
from tenantshift.orchestrator.core.heartbeats import HeartbeatTable, get_heartbeat_timeout
from tenantshift.orchestrator.core.move_index import MoveIndex
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.membership import AssignmentReply, PostgresHosts, ServerAssignment
from tenantshift.protocol.problems import ASYNCHRONOUS_COMMITS, Problem
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.roster import REGIONS_ENTRY_NAME, list_joined_ids
from tenantshift.protocol.types import (
    CatalogVersion,
    Durability,
    MovePhase,
    ServerEndpoint,
    ServerState,
)

WITNESS_COUNT = 16
MAX_NAMED_SERVERS = 10


class FleetView:
    """No method does I/O, and the mappings are live. Everything here may be slightly stale."""

    def __init__(self, mirror: Mirror, heartbeats: HeartbeatTable, boot_id: str) -> None:
        self._mirror = mirror
        self.boot_id = boot_id
        self.heartbeats = heartbeats
        self._regions = mirror.get_records(REGION.table)
        self.servers = mirror.get_records(SERVERS)
        self.roster = mirror.get_records(ROSTER)
        self._capacities = mirror.get_records(CAPACITIES)
        self.open_moves = mirror.get_records(OPEN_MOVES)
        """Includes the staged moves. A frequent loop uses `running_moves` or `staged_moves`."""
        index = MoveIndex(mirror)
        self.running_moves: Mapping[str, MoveRecord] = index.running
        self.staged_moves = index.staged
        self.identity = self.region.identity
        """Fixed for the session, so that a step that slept through a recovery stays fenced."""

    @property
    def region(self) -> RegionRecord:
        region = self._regions.get(REGION_NAME)
        assert region is not None, "each catalog session starts by creating the region record"
        return region

    @property
    def _server_count(self) -> int:
        return max(len(self.servers), self.region.expected_server_count)

    @property
    def heartbeat_timeout_seconds(self) -> float:
        replica_count = max((len(server.members) for server in self.servers.values()), default=1)
        return get_heartbeat_timeout(self._server_count, replica_count)

    def get_server(self, name: str) -> ServerRecord:
        if name not in self.servers:
            raise build_unknown_server_error(name)
        return self.servers[name]

    def get_capacity(self, name: str) -> CapacityRecord:
        return self._capacities.get(name) or CapacityRecord()

    def has_gateways(self, name: str) -> bool:
        """Return False also if no server is called `name`."""
        server = self.servers.get(name)
        return server is not None and DRIVERS[server.driver].has_gateways

    def list_gateway_servers(self) -> list[ServerRecord]:
        return [server for server in self.servers.values() if DRIVERS[server.driver].has_gateways]

    def is_lost(self, name: str) -> bool:
        return name in self.servers and self.servers[name].is_lost

    def has_ended_incarnation(self, name: str, incarnation: int) -> bool:
        """Whether the server has erased what it stored in `incarnation`, or was declared lost."""
        server = self.servers.get(name)
        return server is not None and (server.is_lost or server.incarnation > incarnation)

    def is_confirmed(self, server: ServerRecord) -> bool:
        return server.confirmed_boot_id == self.boot_id and self.region.recovery_reason is None

    def is_available(self, server: ServerRecord) -> bool:
        """Whether the server can take part in a move now."""
        return (
            server.visible_state is not ServerState.QUARANTINED
            and self.is_confirmed(server)
            and self.heartbeats.get_primary_heartbeat(server) is not None
        )

    def can_witness(self, server: ServerRecord) -> bool:
        """A restart erases a server that is not durable, with all its evidence."""
        return server.is_durable and self.is_available(server)

    def list_witnesses(self) -> list[str]:
        """Return the servers that store evidence of a region-wide change, available ones first."""
        servers = sorted(self.servers.values(), key=self.can_witness, reverse=True)
        return [server.name for server in servers[:WITNESS_COUNT]]

    def is_healthy(self, server: ServerRecord) -> bool:
        """Whether the server is available, with all of its members ready and in sync.

        An agent stores no data, so one that sends no heartbeat is not required.
        """
        ready = self.heartbeats.get_ready_heartbeats(server).keys() & server.configuration.in_sync
        required = set(server.members)
        if DRIVERS[server.driver].agent_count:
            required &= {item.member for item in self.heartbeats.get_recent_heartbeats(server.name)}
        return self.is_available(server) and ready == required

    def accepts_tenants(self, server: ServerRecord) -> bool:
        is_open = server.state is ServerState.ACTIVE and not server.needs_unseal
        return is_open and self.is_available(server)

    def get_resources(self, name: str) -> ServerResources:
        return self.heartbeats.summarize_heartbeats(name).resources

    def find_import_blocker(self, server: ServerRecord) -> Problem | None:
        """Return a reported problem that keeps the server from being the target of a move."""
        return next((p for p in self.list_reported_problems(server) if p.blocks_imports), None)

    def find_unavailable_server(self, move: MoveRecord) -> str | None:
        servers = filter(None, map(self.servers.get, (move.source, move.target)))
        return next((server.name for server in servers if not self.is_available(server)), None)

    def describe_wait(self, move: MoveRecord) -> str | None:
        """Return why the open `move` does not advance."""
        server = self.find_unavailable_server(move)
        return f"server {server} is unavailable" if server else self.describe_stall(move)

    def describe_stall(self, move: MoveRecord) -> str | None:
        """Return why the copy of `move` does not advance, if its source has reported that."""
        if move.is_idle and move.blocker:
            return f"{move.id} of tenant {move.tenant} to {move.target} is staged: {move.blocker}"
        source = self.servers.get(move.source)
        if source is None or move.phase is not MovePhase.COPYING:
            return None
        problems = self.list_reported_problems(source)
        return next((problem.message for problem in problems if problem.subject == move.id), None)

    def list_reported_problems(self, server: ServerRecord) -> list[Problem]:
        """Return the problems in the members' unexpired heartbeats, except an accepted one."""
        is_asynchronous = server.limits.durability is Durability.ASYNCHRONOUS
        return [
            replace(problem, server=server.name)
            for heartbeat in self.heartbeats.get_recent_heartbeats(server.name)
            for problem in heartbeat.report.problems
            if not (is_asynchronous and problem.kind == ASYNCHRONOUS_COMMITS)
        ]

    def get_load(self, server: ServerRecord) -> float:
        """Return the smoothed request rate, or 0 if the server is not serving."""
        heartbeat = self.heartbeats.get_primary_heartbeat(server)
        return heartbeat.report.usage.request_rate if heartbeat and heartbeat.report.usage else 0.0

    def get_member_addresses(self, server: ServerRecord) -> dict[str, str]:
        recent = self.heartbeats.get_recent_heartbeats(server.name)
        addresses = server.member_addresses | {
            heartbeat.member: heartbeat.rpc_address for heartbeat in recent
        }
        return {member: addresses[member] for member in server.members if member in addresses}

    def get_postgres_hosts(self, server: ServerRecord) -> dict[str, PostgresHosts]:
        recent = self.heartbeats.get_recent_heartbeats(server.name)
        hosts = server.postgres_hosts | {item.member: item.postgres_hosts for item in recent}
        return {member: hosts[member] for member in server.members if hosts.get(member)}

    def get_endpoint(self, server: ServerRecord) -> ServerEndpoint:
        addresses = self.get_member_addresses(server)
        members = sorted(addresses, key=lambda member: member != server.configuration.primary)
        return ServerEndpoint(
            server.name,
            server.incarnation,
            server.configuration.generation,
            tuple(addresses[member] for member in members),
            server.driver,
        )

    def get_assignment_reply(self, server: ServerRecord) -> AssignmentReply:
        if server.is_lost:
            raise build_unknown_server_error(server.name)
        version = CatalogVersion(self.identity, server.version, self.boot_id)
        assignment = ServerAssignment(
            server=server.name,
            driver=server.driver,
            incarnation=server.incarnation,
            members=server.members,
            labels=server.labels,
            limits=server.limits,
            configuration=server.configuration,
            server_id=server.server_id,
            server_count=self._server_count,
            endpoint_change=server.endpoint_change,
            catalog=version if self.is_confirmed(server) else None,
        )
        return AssignmentReply(
            assignment,
            self.get_member_addresses(server),
            self.boot_id,
            has_accepted_rollback=server.accepted_workflow_ids is not None,
        )

    def get_move_totals(self, operation_id: str) -> dict[str, MoveTotals]:
        """Return the operation's records in `MOVE_TOTALS`, by name. The operation deletes them."""
        totals = self._mirror.get_records(MOVE_TOTALS)
        return {name: totals[name] for name in totals if name.startswith(f"{operation_id}/")}

    def list_absent_servers(self) -> dict[str, list[str]]:
        """Return the IDs in the roster that have no record in this catalog, by server name."""
        absent = {}
        for name, entry in self.roster.items():
            server = self.servers.get(name)
            own_id = server.server_id if server else None
            server_ids = [other for other in list_joined_ids(entry) if other != own_id]
            if server_ids and not (server and server.is_lost) and name != REGIONS_ENTRY_NAME:
                absent[name] = server_ids
        return absent

    def describe_absent_servers(self, region: RegionRecord) -> str | None:
        """Return None unless the last recovery lacked servers that the others remember."""
        names = sorted(self.list_absent_servers())
        present_count = len(self.servers.keys() - names)
        expected_count = max(present_count + len(names), region.expected_server_count)
        if present_count == expected_count:
            return None
        absent = ", ".join(names[:MAX_NAMED_SERVERS]) or "the others"
        return (
            f"the catalog was rebuilt from {present_count} of {expected_count} servers; start "
            f"{absent} with the original disks, or give up those tenants with "
            "`tenantshift region resume --forget-absent-servers`"
        )

    def describe_unconfirmed_servers(self, excluded_name: str | None = None) -> str | None:
        """Return None unless a server that has not answered in this boot could prove it old."""
        if self.region.waived_boot_id == self.boot_id:
            return None
        names = [
            name
            for name, server in self.servers.items()
            if server.confirmed_boot_id not in (None, self.boot_id, UNCONFIRMED_BOOT_ID)
            and not (server.is_lost or name == excluded_name)
        ]
        if not names:
            return None
        return (
            f"the catalog has restarted, and {', '.join(sorted(names)[:MAX_NAMED_SERVERS])} has "
            "not confirmed that it is current; start that server, declare it lost, or, if "
            "the catalog was not restored, run `tenantshift region resume --forget-absent-servers`"
        )

    def describe_pause(self) -> str | None:
        """Return why no move may start. An old catalog may lack a pin, a cordon or a pause."""
        return self.region.moves_paused_reason or self.describe_unconfirmed_servers()

    def check_catalog_complete(self) -> None:
        """Raise `UnavailableError` unless a tenant without a placement certainly does not exist."""
        check_not_recovering(self.region)
        for server in self.servers.values():
            check_confirmed(server, self.boot_id)
        if absence := self.describe_absent_servers(self.region):
            raise UnavailableError(absence)
        if not any(map(self.is_confirmed, self.servers.values())):
            raise UnavailableError("no server has registered with this catalog yet")
