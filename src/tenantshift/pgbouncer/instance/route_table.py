"""The routes and password hashes that a PgBouncer should have."""

from collections import defaultdict
from collections.abc import Mapping

from msgspec import Struct

from tenantshift.pgbouncer.lost_routes import get_location_order
from tenantshift.pgbouncer.messages import StoredRoute
from tenantshift.protocol.postgres import NO_VERIFIER, DatabaseDirectory, DatabaseLocation
from tenantshift.protocol.routing import Route, RouteSet
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.runtime.stored_json import FORMAT_VERSION


class RoleSet(Struct):
    """The hashes in the latest `DatabaseDirectory` that listed `tenants`."""

    server: str
    sequence: tuple[int, int]
    tenants: set[str]
    verifiers: dict[str, str]
    used_roles: set[str]


class RouteTable(Struct):
    """Updates may arrive in any order, because both sidecars send each of them."""

    locations: dict[str, DatabaseLocation] = {}
    servers: dict[str, str] = {}  # by tenant
    endpoints: dict[str, ServerEndpoint] = {}  # by server
    pool_modes: dict[str, str] = {}  # by tenant
    role_sets: list[RoleSet] = []
    verifiers: dict[str, str] = {}  # by role; empty for one that may no longer log in
    conflicts: dict[str, list[str]] = {}  # by role: the servers whose hash is not in `verifiers`
    earlier_verifiers: dict[str, str] = {}  # by role in `conflicts`: its hash before the conflict
    orchestrator_addresses: list[str] = []  # for `follow_missed_moves`
    format_version: int = FORMAT_VERSION

    def add_location(self, tenant: str, new: DatabaseLocation, endpoint: ServerEndpoint) -> bool:
        """Return False if `new` is an earlier copy, or a primary that has been superseded."""
        old = self.locations.get(tenant, new)
        if get_location_order(new) < get_location_order(old):
            return False
        self.locations[tenant], self.servers[tenant] = new, endpoint.name
        known = self.endpoints.get(endpoint.name, endpoint)
        if (endpoint.incarnation, endpoint.generation) >= (known.incarnation, known.generation):
            self.endpoints[endpoint.name] = endpoint
        return True

    def add_directory(self, endpoint: ServerEndpoint, directory: DatabaseDirectory) -> None:
        server, sequence = endpoint.name, directory.sequence
        locations = directory.locations.items()
        tenants = {tenant for tenant, new in locations if self.add_location(tenant, new, endpoint)}
        for role_set in self.role_sets:
            if role_set.server == server and role_set.sequence > sequence:
                tenants -= role_set.tenants
        self._remove_attributes(tenants)
        self.pool_modes |= {t: mode for t, mode in directory.pool_modes.items() if t in tenants}
        self.role_sets.append(
            RoleSet(server, sequence, tenants, directory.verifiers, directory.used_roles)
        )
        self.choose_verifiers()

    def list_later_routes(self, directory: DatabaseDirectory) -> dict[str, StoredRoute]:
        return {
            tenant: StoredRoute(self.servers.get(tenant), self.locations[tenant])
            for tenant, new in directory.locations.items()
            if get_location_order(new) < get_location_order(self.locations.get(tenant, new))
        }

    def remove_lost_routes(self, server: str, routes: Mapping[str, StoredRoute]) -> None:
        """Remove those that are unchanged. The directory of `server` must be added next."""
        if epochs := {
            tenant: route.location.epoch
            for tenant, route in routes.items()
            if self.locations.get(tenant) == route.location
        }:
            self.remove_routes(epochs)
            self.endpoints.pop(server, None)

    def remove_routes(self, max_epochs: Mapping[str, int]) -> None:
        tenants = {
            tenant
            for tenant in max_epochs.keys() & self.locations.keys()
            if self.locations[tenant].epoch <= max_epochs[tenant]
        }
        for tenant in tenants:
            del self.locations[tenant], self.servers[tenant]
        self._remove_attributes(tenants)
        self.choose_verifiers()

    def list_routes(self) -> RouteSet:
        routes = [Route(t, self.servers[t], item.epoch) for t, item in self.locations.items()]
        return RouteSet(routes, list(self.endpoints.values()))

    def _remove_attributes(self, tenants: set[str]) -> None:
        for tenant in tenants:
            self.pool_modes.pop(tenant, None)
        for role_set in self.role_sets:
            role_set.tenants -= tenants

    def choose_verifiers(self) -> None:
        """Take each role's hash from a server where a tenant uses it, or else from any other.

        PgBouncer has one hash per role name. Among different ones, the hash from before the
        conflict stays, also if a server's directory shows it only later.
        """
        self.role_sets = [role_set for role_set in self.role_sets if role_set.tenants]
        used: defaultdict[str, dict[str, str]] = defaultdict(dict)  # by role, then by server
        unused: defaultdict[str, dict[str, str]] = defaultdict(dict)
        previous, self.verifiers = self.verifiers, dict.fromkeys(self.verifiers, "")
        for role_set in sorted(self.role_sets, key=lambda item: (item.server, item.sequence)):
            for role, verifier in role_set.verifiers.items():
                if verifier == NO_VERIFIER:
                    self.verifiers[role] = verifier
                    continue
                (used if role in role_set.used_roles else unused)[role][role_set.server] = verifier
        for role, by_server in (unused | used).items():
            candidates = list(by_server.values())
            preferred = (self.earlier_verifiers.get(role, ""), previous.get(role, ""))
            self.verifiers[role] = next(filter(candidates.__contains__, preferred), min(candidates))
        self.conflicts = {
            role: servers
            for role, by_server in used.items()
            if (servers := [s for s, value in by_server.items() if value != self.verifiers[role]])
        }
        self.earlier_verifiers = {
            role: self.earlier_verifiers.get(role) or previous.get(role, "")
            for role in self.conflicts
        }
