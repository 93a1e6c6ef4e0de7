"""What a member must check between its promotion by the catalog and its first log entry."""

import contextlib
from collections.abc import Collection

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ReadAssignment
from tenantshift.replication import rules
from tenantshift.replication.election import PROBE_TIMEOUT_SECONDS
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.messages import FenceMember, LogSummary


async def validate_promotion(
    group: ReplicaGroup, own_log: LogSummary, suspects: Collection[str]
) -> bool:
    """Fence other members, `suspects` last, and return whether this member may lead.

    If it may not, it declines the promotion, and another member wins the next election. That has
    the effect of adopting the greater log, without a transfer.
    """
    configuration, own_name = group.configuration, group.own.name
    remaining_names = sorted(group.get_peer_names(), key=suspects.__contains__)
    logs = {own_name: own_log}
    while not rules.can_lead(own_name, logs, configuration, len(group.members)):
        if not remaining_names:
            return False
        name = remaining_names.pop(0)
        request = FenceMember(group.build_envelope(name), configuration.generation)
        with contextlib.suppress(TenantshiftError):
            logs[name] = await group.call_member(name, request, PROBE_TIMEOUT_SECONDS)
    try:
        reply = await group.call_orchestrator(ReadAssignment(group.server))
    except TenantshiftError:
        return False
    return rules.is_promotion_current(configuration, reply.boot_id)
