"""An operation that spans regions has one part in each, and all parts have the same ID."""

import re
import secrets
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import starmap

from msgspec.structs import replace

from tenantshift.cli.fleet_client import FleetClient
from tenantshift.protocol.admin import (
    DrainSpec,
    OperationSpec,
    OperationState,
    OperationView,
    RebuildSpec,
    ServerView,
)
from tenantshift.protocol.errors import NotFoundError, RefusedError, TenantshiftError
from tenantshift.protocol.types import ServerState
from tenantshift.runtime.admin_client import AdminClient

RegionalSpecs = Mapping[AdminClient, OperationSpec]


def submit_operation(specs: RegionalSpecs) -> list[OperationView]:
    """Start one part in each region. The ID of several parts ends with their number."""
    kind = next(iter(specs.values())).__struct_config__.tag
    identifier = f"{kind}-{secrets.token_hex(5)}" + (f"-x{len(specs)}" if len(specs) > 1 else "")
    if len(specs) > 1 and (parts := _attach_to_duplicate(specs, identifier)):
        return parts
    parts = []
    for client, spec in specs.items():
        try:
            parts.append(_submit_part(client, identifier, spec))
        except TenantshiftError as error:
            if not parts:
                raise
            regions = ", ".join(part.region for part in parts)
            raise RefusedError(f"{identifier} started only in region {regions}: {error}") from None
    return parts if len({part.id for part in parts}) == 1 else _replace_ids(parts, identifier)


def _attach_to_duplicate(specs: RegionalSpecs, identifier: str) -> list[OperationView]:
    """Return the parts of an unfinished operation with `specs`, if its finished parts still hold.

    A region attaches a repeated request only to an open part, and would repeat a finished one.
    """
    parts_by_id: dict[str, dict[AdminClient, OperationView]] = defaultdict(dict)
    for client, spec in specs.items():
        if isinstance(spec, DrainSpec | RebuildSpec):  # Only a new plan can check a balance.
            for part in client.get("/v1/operations", list[OperationView]):
                if part.spec == spec and part.id.endswith(f"-x{len(specs)}"):
                    parts_by_id[part.id][client] = part
    for earlier_id, parts in parts_by_id.items():
        finished = [(client, part) for client, part in parts.items() if part.state.is_final]
        if len(finished) < len(parts) == len(specs) and all(starmap(_is_result_current, finished)):
            open_clients = [client for client, part in parts.items() if not part.state.is_final]
            if all(_submit_part(c, identifier, specs[c]).id == earlier_id for c in open_clients):
                return list(parts.values())
    return []


def _submit_part(client: AdminClient, identifier: str, spec: OperationSpec) -> OperationView:
    return client.call("PUT", f"/v1/operations/{identifier}", OperationView, spec)


def _is_result_current(client: AdminClient, part: OperationView) -> bool:
    if isinstance(part.spec, DrainSpec):
        expected = dict.fromkeys(part.spec.servers, ServerState.DRAINED)
    else:
        expected = dict.fromkeys(part.server_steps, ServerState.ACTIVE)
    states = {server.name: server.state for server in client.get("/v1/servers", list[ServerView])}
    return part.state == OperationState.SUCCEEDED and expected.items() <= states.items()


def _replace_ids(parts: Sequence[OperationView], identifier: str) -> list[OperationView]:
    """A part that attached to an earlier operation has that ID, but only `identifier` finds all."""
    return [replace(part, id=identifier) for part in parts]


def find_operation_parts(fleet: FleetClient, identifier: str) -> list[OperationView]:
    """Return the parts in the available regions."""

    def get_parts(client: AdminClient) -> list[OperationView]:
        try:
            return [client.get(f"/v1/operations/{identifier}", OperationView)]
        except NotFoundError:
            return []

    return _replace_ids(fleet.merge_lists(get_parts), identifier)


def require_all_parts(fleet: FleetClient, parts: Sequence[OperationView]) -> None:
    """After `find_operation_parts`, raise if the ID names more parts than were found."""
    suffix = re.search(r"-x(\d+)$", parts[0].id)
    if suffix and len(parts) < int(suffix[1]):
        fleet.require_all_regions()
        if len(fleet.regions) > 1:  # --region selects one part.
            raise RefusedError(
                f"{parts[0].id} has only {len(parts)} of its {suffix[1]} parts. The others did not "
                "start: repeat the command that started it"
            )


def merge_parts(parts: Sequence[OperationView]) -> OperationView:
    """Return the part that stands for the whole operation: one that has not succeeded, if any."""
    return min(parts, key=lambda part: part.state == OperationState.SUCCEEDED)
