"""What an agent knows about the other agent of its server."""

import contextlib

from msgspec import Struct

from tenantshift.postgres.failover.takeover import FAILURE_TIMEOUT_SECONDS
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.network import Network, Request
from tenantshift.protocol.types import LogPosition

OUTAGE_TIMEOUT_SECONDS = 0.5


class AgentStatus(Struct, frozen=True):
    server: str
    incarnation: int
    committed: LogPosition
    is_leading: bool  # it is the primary, or is becoming it
    is_serving: bool


class ProbeAgent(Request[AgentStatus], frozen=True):
    pass


async def probe_agents(
    network: Network, addresses: list[str], assignment: ServerAssignment, is_outage: bool
) -> list[AgentStatus]:
    """Return the status of each agent that answers for the incarnation of `assignment`.

    `is_outage`: this agent has found neither a peer nor a primary, so clients are waiting.
    """
    timeout_seconds = OUTAGE_TIMEOUT_SECONDS if is_outage else FAILURE_TIMEOUT_SECONDS
    statuses = []
    for address in addresses:
        with contextlib.suppress(TenantshiftError):
            status = await network.call(address, ProbeAgent(), timeout_seconds)
            if (status.server, status.incarnation) == (assignment.server, assignment.incarnation):
                statuses.append(status)
    return statuses
