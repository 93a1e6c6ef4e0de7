"""The servers that accept tenants, for noticing that a plan's assumptions have changed."""

import asyncio
from collections.abc import Mapping

from tenantshift.catalog.keys import SERVERS
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.operations.reported_fleet import ReportedFleet
from tenantshift.orchestrator.operations.scheduler import POLL_INTERVAL_SECONDS
from tenantshift.protocol.types import ServerLimits

Targets = Mapping[str, tuple[ServerLimits, Mapping[str, str], bool]]
"""The limits and labels of each server that accepts tenants, and whether it is avoided."""


class TargetCache:
    """Every running drain polls this, so one scan of the fleet serves all of them."""

    def __init__(self, core: OrchestratorCore, reported: ReportedFleet) -> None:
        self._reported = reported
        self._fleet = core.fleet
        self._targets: Targets = {}
        self._expires_at = 0.0
        core.catalog.mirror.subscribe(SERVERS, lambda *_: self.invalidate())

    def invalidate(self) -> None:
        self._expires_at = 0.0

    def get_targets(self) -> Targets:
        """Return the same object for as long as the targets do not change."""
        now = asyncio.get_running_loop().time()
        if now >= self._expires_at:
            self._expires_at = now + POLL_INTERVAL_SECONDS
            records = self._fleet.servers
            targets = {
                server.name: (records[server.name].limits, server.labels, server.is_avoided)
                for server in self._reported.list_servers()
                if server.is_active
            }
            if targets != self._targets:
                self._targets = targets
        return self._targets
