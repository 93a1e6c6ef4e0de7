"""Predicts a target's role graph after a move, before the move changes any role."""

import re
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.postgres.access.vacant_roles import VacantRoles
from tenantshift.postgres.schema.roles import DatabaseRoles, PlannedGrant
from tenantshift.protocol.access import LARGE_OBJECT_ROLE, RoleGraph, RoleNode
from tenantshift.protocol.postgres import DatabaseRole, RoleKind

_LO_COMPAT_SETTING = re.compile("lo_compat_privileges=(on|[ty1])", re.IGNORECASE)


class RoleChanges(NamedTuple):
    """What an import of `required` does to the target's roles."""

    required: DatabaseRoles
    defined_names: set[str]  # These are created or enabled, or get the source's password.
    grants: list[PlannedGrant]
    vacant: VacantRoles

    @property
    def is_empty(self) -> bool:
        return not (self.defined_names or self.grants or self.vacant.revocations)

    def list_affected_logins(self, graph: RoleGraph) -> list[str]:
        """Return the logins of `graph` that these changes can give more access."""
        return graph.list_logins([*self.defined_names, *(grant.member for grant in self.grants)])

    def remove_logins(self, graph: RoleGraph) -> RoleGraph:
        """Return `graph` as the clients of `defined_names` see it: their passwords do not work."""
        names = self.defined_names & graph.nodes.keys()
        disabled = {name: replace(graph.nodes[name], can_log_in=False) for name in names}
        return RoleGraph({**graph.nodes, **disabled})

    def apply_to_graph(self, graph: RoleGraph) -> RoleGraph:
        nodes, roles = dict(graph.nodes), {role.name: role for role in self.required.roles}
        for name in self.defined_names:
            role, memberships = roles[name], nodes[name].memberships if name in nodes else {}
            if any(map(_LO_COMPAT_SETTING.match, role.settings)):
                memberships = memberships | {LARGE_OBJECT_ROLE: ["INHERIT"]}
            can_log_in = role.can_log_in and role.kind is not RoleKind.REFERENCED
            nodes[name] = RoleNode(can_log_in, memberships, role.verifier)
        for group, member in self.vacant.revocations:
            if node := nodes.get(member):
                remaining = {key: item for key, item in node.memberships.items() if key != group}
                nodes[member] = replace(node, memberships=remaining)
        for group, member, _ in self.grants:
            if node := nodes.get(member):
                added = {group: _collect_options(roles[member], group)}
                nodes[member] = replace(node, memberships=node.memberships | added)
        return RoleGraph(nodes)


def _collect_options(role: DatabaseRole, group: str) -> list[str]:
    return sorted({option for g in role.grants if g.group == group for option in g.options})
