"""The conventional cutover: an orchestrator commits the decision while the tenant is frozen.

With this directory on PYTHONPATH, every tenantshift process uses it. After `prepare` the source
reports to the orchestrator and waits. It must not unfreeze on a timeout, because the catalog may
already name the target. The wait is not durable here, so a source restart is not handled; a
complete implementation would need one more commit inside the pause.
"""

import asyncio

from tenantshift.catalog.tables import Table
from tenantshift.handoff import service, source
from tenantshift.handoff.cutover import Cutover
from tenantshift.orchestrator.command_sender import LONG_POLL_SECONDS
from tenantshift.orchestrator.workflows import move as move_workflow
from tenantshift.orchestrator.workflows.move_steps import MoveSteps
from tenantshift.protocol.commands import Command, ExportState, ExportStatus
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import MoveSpec

DECIDED_EPOCHS = Table("experiment/decided-epoch/", int)
AWAITING_DECISION = ExportStatus(ExportState.RUNNING, reason="awaiting the decision")


class CommitHandoff(Command[ExportStatus], frozen=True):
    move: MoveSpec


class ConventionalCutover(Cutover):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.prepared = asyncio.get_running_loop().create_future()
        self.decided = asyncio.Event()

    async def _freeze_and_prepare(self):
        if not await super()._freeze_and_prepare():
            return False
        self.prepared.set_result(None)
        return await self.decided.wait()


class ConventionalSource(source.Source):
    async def run_export(self, command):
        cutover = self._get_cutover(command.move)
        if cutover.decided.is_set():
            return await super().run_export(command)
        export = asyncio.ensure_future(super().run_export(command))
        await asyncio.wait([export, cutover.prepared], return_when=asyncio.FIRST_COMPLETED)
        return export.result() if export.done() else AWAITING_DECISION

    async def commit_handoff(self, command):
        self._get_cutover(command.move).decided.set()
        return await self._wait_for_status(command.move, LONG_POLL_SECONDS)


class ConventionalMoveSteps(MoveSteps):
    async def _record_export_status(self, status):
        if status == AWAITING_DECISION:
            key, epoch = DECIDED_EPOCHS[self._move.tenant], self._move.epoch
            reach_failpoint("orchestrator.before_decision")
            await self._core.catalog.transact([], lambda transaction: transaction.put(key, epoch))
            status = await self._send(
                CommitHandoff(self._build_spec(), **self._get_source_header())
            )
        await super()._record_export_status(status)


source.Cutover = ConventionalCutover
service.Source = ConventionalSource
service._ROUTES[CommitHandoff] = lambda handlers: handlers.source.commit_handoff
move_workflow.MoveSteps = ConventionalMoveSteps
