"""What a member must check between its promotion by the catalog and its first log entry."""

import contextlib
from collections import deque
from collections.abc import Collection
from functools import partial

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
    configuration = group.configuration
    if not await _fence_members(group, own_log, suspects):
        return False
    try:
        reply = await group.call_orchestrator(ReadAssignment(group.server))
    except TenantshiftError:
        return False
    return rules.is_promotion_current(configuration, reply)


async def _fence_members(
    group: ReplicaGroup, own_log: LogSummary, suspects: Collection[str]
) -> bool:
    """Return True as soon as the fenced members' logs allow this member to lead."""
    configuration, logs = group.configuration, {group.own.name: own_log}
    peer_names = sorted(group.get_peer_names(), key=suspects.__contains__)
    queued_names = deque(peer_names)
    can_lead = partial(
        rules.can_lead, logs=logs, configuration=configuration, member_count=len(group.members)
    )
    while not can_lead(group.own.name):
        if not queued_names or group.configuration != configuration:
            return False
        name = queued_names.popleft()
        request = FenceMember(group.build_envelope(name), configuration.generation)
        with contextlib.suppress(TenantshiftError):
            if log := await group.call_member(name, request, PROBE_TIMEOUT_SECONDS):
                logs[name] = log
            elif not any(map(can_lead, logs)):  # Its disk may hang, so also retry the others.
                queued_names += [peer for peer in peer_names if peer not in queued_names]
    return True
