"""What a member must check between its promotion and its first log entry."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Collection

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ForcedStart, ReadAssignment, ReplicaConfiguration
from tenantshift.replication import rules
from tenantshift.replication.election import PROBE_TIMEOUT_SECONDS, probe_members
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.messages import FenceMember, LogSummary

STORE_POLL_SECONDS = 0.02
STORE_POLL_COUNT = 100


async def validate_promotion(
    group: ReplicaGroup, own_log: LogSummary, suspects: Collection[str], *, is_self_promoted: bool
) -> bool:
    """Fence other members, `suspects` last, and return whether this member may lead.

    If it may not, it declines the promotion, and another member wins the next election. That has
    the effect of adopting the greater log, without a transfer.
    """
    configuration, logs = group.configuration, {group.own.name: own_log}
    if not await _fence_members(group, logs, suspects, is_self_promoted):
        return False
    if not await _is_promotion_current(group, configuration, logs, is_self_promoted):
        return False
    skipped = {name for log in logs.values() for name in log.skipped_members} - logs.keys()
    starts = [ForcedStart(name, configuration.generation, own_log.end) for name in sorted(skipped)]
    return await _store_forced_starts(group, starts)


async def _store_forced_starts(group: ReplicaGroup, starts: list[ForcedStart]) -> bool:
    """Return False if the disk fails. No entry may precede this, or it could replace another."""
    for _ in range(STORE_POLL_COUNT):
        if set(starts).issubset(group.get_forced_starts()):
            return True
        group.on_forced_starts(starts)
        await asyncio.sleep(STORE_POLL_SECONDS)
    return False


async def _is_promotion_current(
    group: ReplicaGroup,
    configuration: ReplicaConfiguration,
    logs: dict[str, LogSummary],
    is_self_promoted: bool,
) -> bool:
    if is_self_promoted:
        if rules.has_autonomous_quorum(logs.values(), len(group.members)):
            return True
        replies = await probe_members(group, group.get_peer_names())
        later = {name: reply.log for name, reply in replies.items()}
        later[group.own.name] = logs[group.own.name]
        return rules.is_revocation_complete(logs, later)
    try:
        reply = await group.call_orchestrator(ReadAssignment(group.server))
    except TenantshiftError:
        return False
    return rules.is_promotion_current(configuration, reply)


async def _fence_members(
    group: ReplicaGroup,
    logs: dict[str, LogSummary],
    suspects: Collection[str],
    is_self_promoted: bool,
) -> bool:
    """Add fenced members to `logs`, and return True as soon as this member may lead."""
    configuration = group.configuration
    peer_names = sorted(group.get_peer_names(), key=suspects.__contains__)
    queued_names = deque(peer_names)

    def can_lead(name: str) -> bool:
        member_count = len(group.members)
        if is_self_promoted and not rules.can_lead_without_catalog(logs.values(), member_count):
            return False
        return rules.can_lead(name, logs, group.apply_revocation(configuration), member_count)

    while not can_lead(group.own.name):
        if not queued_names or group.configuration != configuration:
            return False
        name = queued_names.popleft()
        request = FenceMember(
            group.build_envelope(name), configuration.generation, group.revoked_order
        )
        with contextlib.suppress(TenantshiftError):
            if log := await group.call_member(name, request, PROBE_TIMEOUT_SECONDS):
                logs[name] = log
                group.observe_revocation(log.revoked_order)
            elif is_self_promoted and group.is_control_plane_reachable():
                continue  # The catalog can promote a member without waiting for this disk.
            elif not any(map(can_lead, logs)):  # Its disk may hang, so also retry the others.
                queued_names += [peer for peer in peer_names if peer not in queued_names]
    return True
