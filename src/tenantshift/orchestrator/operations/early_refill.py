"""Fills a campaign's converted servers while its last drains are still running.

Without this, one slow drain would keep all of them empty. It only saves time: the campaign's final
refill corrects whatever is left.
"""

import asyncio
import contextlib

from tenantshift.orchestrator.core.operation_records import OperationRecord
from tenantshift.orchestrator.operations.context import OperationContext, OperationWorkflow
from tenantshift.orchestrator.operations.drain import count_unmoved_tenants
from tenantshift.orchestrator.operations.scheduler import MoveOptions
from tenantshift.orchestrator.operations.snapshot import PlanningSnapshot
from tenantshift.planner.balance import REFILL_POLICY, CampaignServers, plan_balance
from tenantshift.planner.campaign import (
    REPLANNED_DRAINS_PER_SERVER,
    Stage,
    list_servers,
)
from tenantshift.planner.chains import list_refilled_servers
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import RebuildSpec
from tenantshift.protocol.errors import TRANSIENT_ERRORS

_CHECK_INTERVAL_SECONDS = 0.2


def describe_campaign(context: OperationContext, record: OperationRecord) -> CampaignServers:
    """Every server counts as affected if this orchestrator has not seen the whole campaign."""
    age_seconds = context.core.environment.get_wall_time() - record.created_at
    start_time = asyncio.get_running_loop().time() - age_seconds
    last_move_times = context.history.last_move_times
    affected = [
        name
        for name in context.core.fleet.servers
        if name in record.stages or last_move_times.get(name, context.started_at) >= start_time
    ]
    return CampaignServers(affected, list_refilled_servers(record.stages, record.spare_count) or ())


class EarlyRefillWorkflow(OperationWorkflow):
    kind = "early_refill"
    spec_types = (RebuildSpec,)

    def is_open(self, record: OperationRecord) -> bool:
        return (
            super().is_open(record)
            and list_refilled_servers(record.stages, record.spare_count) is not None
        )

    async def run_step(self, record: OperationRecord) -> None:
        """Offer each converted server to the running drains, then plan the rest of its share."""
        handled: set[str] = set()
        offered: list[str] = []
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
                record = self._context.operations.get(record.id, record)
                if self._is_planning(record):
                    continue
                if not offered:
                    offered = sorted(self._find_idle_servers(record) - handled)
                    handled.update(offered)
                    count = REPLANNED_DRAINS_PER_SERVER * len(offered)
                    if not offered or self._context.scheduler.end_longest_drain_plans(
                        record.id, count
                    ):
                        continue
                tasks.create_task(self._fill_servers(record, offered))
                offered = []

    def _is_planning(self, record: OperationRecord) -> bool:
        """Whether a drain has yet to choose its targets."""
        sources = self._context.scheduler.queued.by_source.keys()
        unplanned = set(list_servers(record.stages, Stage.DRAINING)) - sources
        return self._context.rounds.is_planning() or any(
            count_unmoved_tenants(self._fleet, name) > 0
            and not self._context.blockers.has_blocker(record.id, name)
            for name in unplanned
        )

    def _find_idle_servers(self, record: OperationRecord) -> set[str]:
        filling = list_servers(record.stages, Stage.FILLING)
        empty = {name for name in filling if self._fleet.get_capacity(name).is_empty}
        return (
            empty - self._context.scheduler.queued.by_target.keys() - self._context.stagings.keys()
        )

    async def _fill_servers(self, record: OperationRecord, servers: list[str]) -> None:
        context = self._context

        def plan_moves(snapshot: PlanningSnapshot) -> Planning[Plan]:
            campaign = describe_campaign(context, record)
            return plan_balance(
                snapshot.fleet, REFILL_POLICY, snapshot.constraints, servers, campaign
            )

        options = MoveOptions(record.id, Priority.REBALANCE)
        with contextlib.suppress(*TRANSIENT_ERRORS):
            for driver in context.list_drivers(servers):
                await context.rounds.run_round(driver, plan_moves, options)
