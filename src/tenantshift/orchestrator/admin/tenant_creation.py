"""Creates any number of tenants, in batches per server, and reports each one's outcome."""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from tenantshift.catalog.admission import (
    AdmissionError,
    Constraint,
    CreationRequest,
    admit_creations,
)
from tenantshift.catalog.keys import CREATIONS, PLACEMENTS
from tenantshift.catalog.records import Placement
from tenantshift.catalog.servers import get_server_keys
from tenantshift.catalog.tenants import MAX_TENANTS_PER_CREATION
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.operations.reported_fleet import choose_servers
from tenantshift.orchestrator.operations.server_states import wait_until_durable
from tenantshift.orchestrator.postgres.gateways import fetch_owners
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import (
    InvalidRequestError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
    build_error,
)
from tenantshift.protocol.problems import ASYNCHRONOUS_COMMITS

MAX_CONCURRENT_SERVERS = 64
MAX_CONCURRENT_BATCHES_PER_SERVER = 2
MAX_PLACEMENT_ATTEMPTS = 10


class TenantCreation:
    """After `run`, each requested tenant is in either `placements` or `errors`.

    A tenant that exists counts as created, unless it lacks the requested server or owner.
    """

    def __init__(self, core: OrchestratorCore, requests: Sequence[CreationRequest]) -> None:
        self._core = core
        self._catalog = core.catalog
        self._requests = {request.tenant: request for request in requests}
        self._admitted: set[str] = set()  # These may have moved before the last batch ends.
        self.placements: dict[str, Placement] = {}
        self.errors: dict[str, TenantshiftError] = {}

    async def run(self) -> None:
        names = list(self._requests)
        placements = await self._settle_placements(
            await self._catalog.load_records(PLACEMENTS, names)
        )
        if missing := [self._requests[name] for name, p in placements.items() if not p.server]:
            await self._create_tenants(missing)
            found = await self._catalog.read_records(PLACEMENTS, names)
            placements = await self._settle_placements(found)
        for name, placement in placements.items():
            if name not in self.errors:
                self._record_outcome(self._requests[name], placement)
        await self._check_owners()

    async def _create_tenants(self, requests: list[CreationRequest]) -> None:
        """Choose again for a tenant whose chosen server has meanwhile been drained or filled."""
        named = {request.server for request in requests if request.server}
        await self._core.wait_for_first_heartbeats(
            named if all(request.server for request in requests) else None
        )
        for _ in range(MAX_PLACEMENT_ATTEMPTS):
            for request in requests:
                self.errors.pop(request.tenant, None)
            await self._catalog.synchronize_mirror()
            self._core.fleet.check_catalog_complete()
            if self._core.fleet.region.needs_review and not all(r.server for r in requests):
                raise UnavailableError(
                    "the rebuilt catalog may lack cordons, so it chooses no server; name one, or "
                    "check the cordons and run `tenantshift region resume`"
                )
            groups = self._group_by_server(requests).items()
            await map_concurrently(self._create_on_server, groups, MAX_CONCURRENT_SERVERS)
            requests = [
                request
                for request in requests
                if not request.server
                and isinstance(self.errors.get(request.tenant), AdmissionError)
            ]
            if not requests:
                return

    async def _settle_placements(self, found: dict[str, Placement]) -> dict[str, Placement]:
        """Wait for the creations of an earlier or concurrent request."""
        while True:
            open_ids = {p.workflow_id for p in found.values() if p.workflow_id and not p.server}
            if not open_ids:
                return dict.fromkeys(self._requests, Placement()) | found
            await self._catalog.synchronize_mirror()
            for creation_id in sorted(open_ids):
                await self._catalog.mirror.wait_until_absent(CREATIONS[creation_id])
            found = await self._catalog.read_records(PLACEMENTS, list(self._requests))

    def _group_by_server(self, requests: list[CreationRequest]) -> dict[str, list[CreationRequest]]:
        groups, refused = defaultdict(list), []
        unplaced = [request for request in requests if request.server is None]
        chosen = iter(choose_servers(self._core, unplaced) if unplaced else ())
        for request in requests:
            server = request.server or next(chosen)
            record = self._core.fleet.servers.get(server or "")
            lacks_databases = record and not DRIVERS[record.driver].has_named_databases
            if lacks_databases and (request.owner or request.template):
                self.errors[request.tenant] = InvalidRequestError(
                    f"owner and template apply only to PostgreSQL, not to server {server}"
                )
            elif server:
                groups[server].append(request)
            else:
                refused.append(request)
        if refused:
            self._record_placement_errors(refused)
        return groups

    def _record_placement_errors(self, requests: list[CreationRequest]) -> None:
        """A refusal is final only if no unavailable server would take the tenant either."""
        fleet = self._core.fleet
        servers = choose_servers(self._core, requests, includes_unavailable=True)
        for request, server in zip(requests, servers, strict=True):
            message = f"no active server has the capacity and labels for tenant {request.tenant}"
            if server and not fleet.accepts_tenants(fleet.servers[server]):
                error: TenantshiftError = UnavailableError(
                    f"{message}, except {server}, which is unavailable"
                )
            else:
                error = RefusedError(f"{message}; add or uncordon a server")
            self.errors[request.tenant] = error
        if len(requests) == len(self._requests) and all(e.retryable for e in self.errors.values()):
            raise error  # Clients repeat a request that fails as a whole.

    async def _create_on_server(self, group: tuple[str, list[CreationRequest]]) -> None:
        server, requests = group
        batches = split_batches(requests, MAX_TENANTS_PER_CREATION)
        create_batch = partial(self._create_batch, server)
        await map_concurrently(create_batch, batches, MAX_CONCURRENT_BATCHES_PER_SERVER)

    async def _create_batch(self, server: str, requests: Sequence[CreationRequest]) -> None:
        creation_id = self._core.generate_id("creation")
        keys = [*get_server_keys(server), *(PLACEMENTS[request.tenant] for request in requests)]
        admit = partial(
            admit_creations,
            creation_id=creation_id,
            server_name=server,
            requests=requests,
            orchestrator=self._core.settings.name,
        )
        try:
            self._check_server(server)
            await wait_until_durable(self._catalog, server)
            refusals = await self._catalog.transact(keys, admit)
        except RefusedError as error:
            self.errors |= {request.tenant: error for request in requests}
            return
        self._admitted |= {request.tenant for request in requests} - refusals.keys()
        for name, refusal in refusals.items():
            if refusal.constraint not in (Constraint.OPEN_WORKFLOW, Constraint.PLACEMENT_CHANGED):
                self.errors[name] = refusal
        await self._catalog.mirror.wait_until_absent(CREATIONS[creation_id])
        self._core.progress.completed_count += sum(bool(r.adopted_database) for r in requests)

    def _check_server(self, name: str) -> None:
        server = self._core.fleet.get_server(name)
        if not self._core.fleet.heartbeats.get_recent_heartbeats(server.name):
            raise UnavailableError(f"server {name} is not running; start it, or choose another")
        for problem in self._core.fleet.list_reported_problems(server):
            if problem.kind == ASYNCHRONOUS_COMMITS:
                raise RefusedError(f"{problem.message}: {problem.next_step}")

    def _record_outcome(self, request: CreationRequest, placement: Placement) -> None:
        name = request.tenant
        if placement.creation_error:
            self.errors[name] = build_error(*placement.creation_error)
        elif placement.server is None:
            self.errors[name] = RefusedError(f"tenant {name} was deleted during its creation")
        elif request.server not in (None, placement.server) and name not in self._admitted:
            self.errors[name] = RefusedError(f"tenant {name} exists on server {placement.server}")
        else:
            self.placements[name] = placement

    async def _check_owners(self) -> None:
        """Move the existing tenants that lack the requested owner to `errors`."""
        existing = {
            name: placement
            for name, placement in self.placements.items()
            if self._requests[name].owner and name not in self._admitted
        }
        owners = await fetch_owners(self._core, existing)
        for name, placement in existing.items():
            if (owner := owners.get(name)) == self._requests[name].owner:
                continue
            del self.placements[name]
            if owner:
                self.errors[name] = RefusedError(f'tenant {name} exists with the owner "{owner}"')
            elif self._core.fleet.has_gateways(placement.server or ""):
                cause = f"server {placement.server} does not report its owner"
                self.errors[name] = UnavailableError(f"tenant {name} exists, and {cause}")
            else:
                self.errors[name] = RefusedError(f"tenant {name} exists, and is not on PostgreSQL")
