"""What all connections of one gateway process share."""

import asyncio
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import Any

from tenantshift.concurrency.tasks import ResultT
from tenantshift.gateway.data.pools import ServerBudget
from tenantshift.gateway.interface import (
    ConnectionQuota,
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
    tasks: set[asyncio.Task[Any]] = field(default_factory=set)
    budgets: dict[ConnectionQuota, ServerBudget] = field(default_factory=dict)

    def start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def get_budget(self, target: TenantTarget) -> ServerBudget:
        if (quota := target.quota) not in self.budgets:
            limit = self.settings.max_server_connections
            self.budgets[quota] = ServerBudget(target.server, limit, quota, self.totals)
        return self.budgets[quota]

    def remove_unused_budgets(self) -> None:
        for quota, budget in list(self.budgets.items()):
            if quota.is_closed and not (budget.backends or budget.waiting_pools):
                del self.budgets[quota]
