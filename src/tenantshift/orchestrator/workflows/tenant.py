"""The workflows that create and delete tenants."""

from collections.abc import Sequence
from functools import partial

from tenantshift.catalog import tenants
from tenantshift.catalog.keys import CREATIONS, DELETIONS
from tenantshift.catalog.records import CreationRecord, DeletionRecord
from tenantshift.orchestrator.command_sender import LONG_POLL_SECONDS, is_final_refusal
from tenantshift.orchestrator.concurrency import gather_all
from tenantshift.orchestrator.core import Core
from tenantshift.orchestrator.engine import Workflow
from tenantshift.protocol.commands import CreateTenant, DeleteTenant
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import CopyId, CopyRole, TenantSpec, UsageReport


class CreationWorkflow(Workflow[CreationRecord]):
    kind = "creation"
    table = CREATIONS

    def __init__(self, core: Core) -> None:
        self._core = core

    def get_servers(self, record: CreationRecord) -> Sequence[str]:
        return (record.server,)

    async def run_step(self, record: CreationRecord) -> None:
        send_command = self._delete_remains if record.is_compensating else self._create_copy
        outcomes = await gather_all(send_command(record, spec) for spec in record.specs)
        reports = [outcome for outcome in outcomes if isinstance(outcome, UsageReport)]
        refusals = {
            spec.copy.tenant: outcome
            for spec, outcome in zip(record.specs, outcomes, strict=True)
            if isinstance(outcome, RefusedError)
        }
        report = max(reports, key=lambda report: report.order, default=None)
        finish = partial(tenants.finish_creation, creation=record, refusals=refusals, report=report)
        reach_failpoint("orchestrator.before_finish_creation")
        await self._core.catalog.transact(tenants.get_creation_keys(record), finish)
        reach_failpoint("orchestrator.after_finish_creation")

    async def _create_copy(
        self, creation: CreationRecord, spec: TenantSpec
    ) -> UsageReport | RefusedError:
        commands = self._core.commands
        while not self._core.fleet.is_lost(creation.server):
            header = commands.get_header(creation.server, creation.incarnation)
            try:
                status = await commands.send(CreateTenant(spec, LONG_POLL_SECONDS, **header))
            except RefusedError as error:
                if not is_final_refusal(error):
                    raise
                return error
            if status.role is CopyRole.ACTIVE:
                return status.report
            if status.role is not CopyRole.CREATING:
                return RefusedError(f"copy {spec.copy} is {status.role or 'absent'}")
        return RefusedError(f"server {creation.server} was declared lost")

    async def _delete_remains(
        self, creation: CreationRecord, spec: TenantSpec
    ) -> UsageReport | None:
        return await _delete_copy(self._core, creation, spec.copy, bool(spec.adopted_database))


class DeletionWorkflow(Workflow[DeletionRecord]):
    kind = "deletion"
    table = DELETIONS

    def __init__(self, core: Core) -> None:
        self._core = core

    def get_servers(self, record: DeletionRecord) -> Sequence[str]:
        return (record.server,)

    async def run_step(self, record: DeletionRecord) -> None:
        report = await _delete_copy(self._core, record, record.copy, record.keep_data)
        finish = partial(tenants.finish_deletion, deletion=record, report=report)
        reach_failpoint("orchestrator.before_finish_deletion")
        await self._core.catalog.transact(tenants.get_deletion_keys(record), finish)
        reach_failpoint("orchestrator.after_finish_deletion")


async def _delete_copy(
    core: Core, record: CreationRecord | DeletionRecord, copy: CopyId, keep_data: bool
) -> UsageReport | None:
    while not core.fleet.is_lost(record.server):
        header = core.commands.get_header(record.server, record.incarnation)
        command = DeleteTenant(copy, LONG_POLL_SECONDS, keep_data, **header)
        status = await core.commands.send(command)
        if status.role is None:
            return status.report
    return None
