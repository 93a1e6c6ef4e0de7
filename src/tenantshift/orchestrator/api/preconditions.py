"""Derives the subjects and the precondition of an HTTP request for a change."""

from typing import Any

from tenantshift.orchestrator.api.routes import HttpRoute
from tenantshift.orchestrator.consistency.revisions import RequestScope
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import OPERATION_ALIASES
from tenantshift.protocol import admin
from tenantshift.protocol.errors import PreconditionRequiredError
from tenantshift.protocol.postgres_admin import AdoptionSpec


def parse_if_match(route: HttpRoute, header: str | None) -> str | None:
    """Return None for an unconditional request."""
    if header is not None and header.strip() != "*":
        return header
    if route.discards_data:
        raise PreconditionRequiredError(
            "this request discards data, so it needs the header If-Match: "
            "copy the ETag from a GET of the tenant or server"
        )
    return None


async def build_request_scope(
    core: OrchestratorCore, route: HttpRoute, arguments: dict[str, Any], if_match: str | None
) -> RequestScope:
    collection, body = route.path.split("/")[2], arguments.get("body")
    subjects = _list_body_subjects(body)
    if subjects is None:
        return RequestScope(None, if_match)
    if collection == "region":
        subjects.append("region")
    for parameter in route.path_types.keys() & {"name", "move_id", "operation_id"}:
        subjects.append(f"{collection}/{arguments[parameter]}")
    if tenant := arguments.get("tenant"):
        subjects.append(f"tenants/{tenant}")
    if alias := arguments.get("operation_id"):
        operation_id = await core.catalog.read_record(OPERATION_ALIASES[alias])
        subjects.append(f"operations/{operation_id or alias}")
    return RequestScope(set(subjects) or None, if_match)


def _list_body_subjects(body: object) -> list[str] | None:
    """Return None if the request selects its subjects only when it runs."""
    match body:
        case AdoptionSpec() | admin.RebuildSpec(servers=[]):
            return None
        case admin.ServerSpec():
            return [f"servers/{body.name}"]
        case admin.ServerSelection() | admin.DrainSpec() | admin.FillSpec() | admin.RebuildSpec():
            return [f"servers/{name}" for name in body.servers]
        case admin.TenantBatch():
            return [f"tenants/{spec.name}" for spec in body.tenants]
        case admin.MoveSpec():
            return [f"tenants/{body.tenant}"]
        case _:
            return []
