"""What all connections of one gateway process share."""

import asyncio
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import Any

from tenantshift.concurrency.tasks import ResultT
from tenantshift.gateway.data.pools import ServerBudget
from tenantshift.gateway.interface import (
    ControlPlane,
    DataPlaneSettings,
    Statistics,
    TenantTarget,
    TlsContexts,
)


@dataclass
class Context:
    control: ControlPlane
    settings: DataPlaneSettings
    tls: TlsContexts
    totals: Statistics = field(default_factory=Statistics)
    budgets: dict[tuple[str, int], ServerBudget] = field(default_factory=dict)
    tasks: set[asyncio.Task[Any]] = field(default_factory=set)

    def start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def get_budget(self, target: TenantTarget) -> ServerBudget:
        """Return the budget of the primary of `target`, with the limit that `target` states."""
        address = target.location.host, target.location.port
        limit = self.settings.max_server_connections
        budget = self.budgets.setdefault(address, ServerBudget(target.server, limit))
        budget.max_backend_count = min(limit, target.max_backend_count or limit)
        return budget
