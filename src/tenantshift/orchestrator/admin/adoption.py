"""Chooses the databases to adopt, and their tenant names."""

import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from fnmatch import fnmatchcase

from msgspec.structs import replace

from tenantshift.catalog.admission import CreationRequest, find_state_refusal
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.orchestrator.admin.tenant_creation import TenantCreation
from tenantshift.orchestrator.core.command_sender import Recipient, get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import InvalidRequestError, NotFoundError, RefusedError
from tenantshift.protocol.names import NAME_PATTERN
from tenantshift.protocol.postgres import (
    DatabaseDirectory,
    GetDatabaseDirectory,
    ListUnmanagedDatabases,
    UnmanagedDatabase,
)
from tenantshift.protocol.postgres_admin import AdoptionSpec, AdoptionView

LISTING_TIMEOUT_SECONDS = 120.0

NameReservation = Callable[[Sequence[str]], AbstractAsyncContextManager[dict[str, str]]]
"""Yields the other region that uses each of some tenant names, if any does."""


def get_postgres_recipient(core: OrchestratorCore, name: str) -> Recipient:
    server = core.fleet.get_server(name)
    if not DRIVERS[server.driver].has_named_databases:
        raise InvalidRequestError(f"server {name} is not a PostgreSQL server")
    if not core.fleet.get_endpoint(server).addresses:
        raise RefusedError(f"no agent of server {name} has ever run; run `tenantshift up`")
    return get_recipient(server)


async def fetch_directory(core: OrchestratorCore, server: str) -> DatabaseDirectory:
    request = GetDatabaseDirectory(**get_postgres_recipient(core, server))
    return await core.commands.send(request)


async def fetch_unmanaged_databases(core: OrchestratorCore, server: str) -> list[UnmanagedDatabase]:
    request = ListUnmanagedDatabases(**get_postgres_recipient(core, server))
    return await core.commands.send(request, LISTING_TIMEOUT_SECONDS)


def derive_tenant_name(database: str) -> str:
    """A valid name is kept. In any other, accents are dropped and other characters become '-'."""
    if NAME_PATTERN.fullmatch(database):
        return database
    text = unicodedata.normalize("NFKD", database).encode("ascii", "ignore").decode().lower()
    return re.sub(r"[^a-z0-9_-]+", "-", text).strip("_-")[:48]


async def adopt_databases(
    core: OrchestratorCore, server: str, spec: AdoptionSpec, reserve_names: NameReservation
) -> list[AdoptionView]:
    databases = await _select_databases(core, server, spec)
    names = {derive_tenant_name(database.name) for database in databases}
    async with reserve_names(sorted(names - {""})) as regions:
        views = await _plan_adoption(core, server, databases, regions)
        requests = [
            CreationRequest(
                tenant=view.tenant,
                server=server,
                adopted_database=view.database,
                adopted_identity=database.identity,
            )
            for view, database in zip(views, databases, strict=True)
            if view.error is None
        ]
        if spec.dry_run or not requests:
            return views
        creation = TenantCreation(core, requests)
        with core.progress.track_task(len(requests)):
            await creation.run()
    errors = {tenant: str(error) for tenant, error in creation.errors.items()}
    return [replace(view, error=view.error or errors.get(view.tenant)) for view in views]


def _is_selected(name: str, patterns: set[str]) -> bool:
    return name in patterns or any(fnmatchcase(name, p) for p in patterns if "*" in p or "?" in p)


async def _select_databases(
    core: OrchestratorCore, server: str, spec: AdoptionSpec
) -> list[UnmanagedDatabase]:
    databases = await fetch_unmanaged_databases(core, server)
    names = {database.name for database in databases}
    names |= {
        location.database for location in (await fetch_directory(core, server)).locations.values()
    }
    included, excluded = set(spec.include), set(spec.exclude)
    for pattern in sorted(included - names - {"*"}):
        if not any(_is_selected(name, {pattern}) for name in names):
            raise NotFoundError(f"server {server} has no database that matches {pattern!r}")
    return [
        database
        for database in databases
        if _is_selected(database.name, included) and not _is_selected(database.name, excluded)
    ]


async def _plan_adoption(
    core: OrchestratorCore,
    server_name: str,
    databases: list[UnmanagedDatabase],
    regions: dict[str, str],
) -> list[AdoptionView]:
    tenants = [derive_tenant_name(database.name) for database in databases]
    counts = Counter(tenants)
    placements = await core.catalog.read_records(PLACEMENTS, list(filter(None, counts)))
    await core.catalog.synchronize_mirror()

    def find_error(name: str, tenant: str) -> str | None:
        if not tenant or not name.isprintable():
            return "no tenant name can be derived from its name: rename the database"
        if counts[tenant] > 1 and name != tenant:
            return f"another database would also be tenant {tenant}: rename one of them"
        if tenant in placements and (server := placements[tenant].server):
            return f"tenant {tenant} already exists on {server}: rename the database"
        if tenant in regions:
            return f"tenant {tenant} exists in region {regions[tenant]}: rename the database"
        return find_state_refusal(core.fleet.get_server(server_name), is_adoption=True)

    return [
        AdoptionView(
            database=database.name,
            tenant=tenant,
            file_count=database.footprint.file_count,
            size_bytes=database.footprint.size_bytes,
            error=find_error(database.name, tenant),
        )
        for database, tenant in zip(databases, tenants, strict=True)
    ]
