"""An operation that spans regions has one part in each, and all parts have the same ID."""

import re
import secrets
from collections.abc import Mapping, Sequence

from tenantshift.cli.fleet_client import FleetClient
from tenantshift.protocol.admin import OperationSpec, OperationState, OperationView
from tenantshift.protocol.errors import NotFoundError, RefusedError, TenantshiftError
from tenantshift.runtime.admin_client import AdminClient

RegionalSpecs = Mapping[AdminClient, OperationSpec]


def submit_operation(specs: RegionalSpecs) -> list[OperationView]:
    """Start one part in each region. The ID of several parts ends with their number."""
    kind = next(iter(specs.values())).__struct_config__.tag
    identifier = f"{kind}-{secrets.token_hex(5)}" + (f"-x{len(specs)}" if len(specs) > 1 else "")
    parts: list[OperationView] = []
    for client, spec in specs.items():
        try:
            parts.append(client.call("PUT", f"/v1/operations/{identifier}", OperationView, spec))
        except TenantshiftError as error:
            if not parts:
                raise
            regions = ", ".join(part.region for part in parts)
            raise RefusedError(f"{identifier} started only in region {regions}: {error}") from None
    return parts


def find_operation_parts(fleet: FleetClient, identifier: str) -> list[OperationView]:
    """Return the parts in the available regions."""

    def get_parts(client: AdminClient) -> list[OperationView]:
        try:
            return [client.get(f"/v1/operations/{identifier}", OperationView)]
        except NotFoundError:
            return []

    return fleet.merge_lists(get_parts)


def require_all_parts(fleet: FleetClient, parts: Sequence[OperationView]) -> None:
    """After `find_operation_parts`, raise if the ID names more parts than were found."""
    suffix = re.search(r"-x(\d+)$", parts[0].id)
    if suffix and len(parts) < int(suffix[1]):
        fleet.require_all_regions()
        if len(fleet.regions) > 1:  # --region selects one part.
            raise RefusedError(
                f"{parts[0].id} has only {len(parts)} of its {suffix[1]} parts. The others did not "
                "start, or joined an earlier operation: `tenantshift status` shows its ID"
            )


def merge_parts(parts: Sequence[OperationView]) -> OperationView:
    """Return the part that stands for the whole operation: one that has not succeeded, if any."""
    return min(parts, key=lambda part: part.state == OperationState.SUCCEEDED)
