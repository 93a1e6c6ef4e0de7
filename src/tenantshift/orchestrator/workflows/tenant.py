"""The workflows that create and delete tenants."""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog import tenants
from tenantshift.catalog.keys import CREATIONS, DELETIONS, UNWITNESSED_DELETIONS
from tenantshift.catalog.records import CreationRecord, DeletionRecord, UnwitnessedDeletion
from tenantshift.orchestrator.consistency.live_copy import fetch_copy_status
from tenantshift.orchestrator.consistency.tenant_repair import build_deletion
from tenantshift.orchestrator.consistency.witnesses import store_deletion_evidence
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS, Recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.postgres.role_lookup import offer_roles
from tenantshift.protocol.commands import CopyStatus, CreateTenants
from tenantshift.protocol.errors import RefusedError, StaleEpochError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import CopyId, CopyRole, UsageReport

_UNRELEASABLE_ROLES = (CopyRole.IMPORTING, CopyRole.PREPARED, CopyRole.RETIRED)
"""Only an old disk has a placed copy in these roles. Their deletion always drops the database."""


class _UnreleasableCopyError(RefusedError):
    """The copy's data must be kept, and its role allows only a deletion."""


class CreationWorkflow(Workflow[CreationRecord]):
    kind = "creation"
    table = CREATIONS
    reports_failures = True

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def get_shard(self, record: CreationRecord) -> str | None:
        """Another orchestrator's commits would conflict with the admission of the next batches."""
        return record.orchestrator

    def get_servers(self, record: CreationRecord) -> Sequence[str]:
        return (record.server,)

    async def run_step(self, record: CreationRecord) -> None:
        refusals: dict[str, tuple[str, str]] = {}
        if record.is_compensating:
            report = await self._delete_remains(record)
        else:
            refusals, report = await self._create_copies(record)
        finish = partial(tenants.finish_creation, creation=record, refusals=refusals, report=report)
        reach_failpoint("orchestrator.before_finish_creation")
        await self._core.catalog.transact(tenants.get_creation_keys(record), finish)
        reach_failpoint("orchestrator.after_finish_creation")

    async def _create_copies(
        self, creation: CreationRecord
    ) -> tuple[dict[str, tuple[str, str]], UsageReport | None]:
        commands = self._core.commands
        refusals: dict[str, tuple[str, str]] = {}
        if not self._core.fleet.is_lost(creation.server):
            recipient = Recipient(server=creation.server, incarnation=creation.incarnation)
            await offer_roles(self._core, recipient, creation.specs)
        while not self._core.fleet.is_lost(creation.server):
            specs = tuple(spec for spec in creation.specs if spec.copy.tenant not in refusals)
            header = commands.get_start_header(creation.server, creation.incarnation, creation.id)
            status = await commands.send(CreateTenants(specs, LONG_POLL_SECONDS, **header))
            refusals |= status.refusals
            if status.is_finished:
                return refusals, status.report
        refusal = (RefusedError.code, f"server {creation.server} was declared lost")
        return {spec.copy.tenant: refusal for spec in creation.specs}, None

    async def _delete_remains(self, creation: CreationRecord) -> UsageReport | None:
        report = None
        for spec in creation.specs:
            keep_data = spec.adopted_database is not None
            status = await _delete_copy(self._core, creation, spec.copy, keep_data)
            report = status.report if status else None
        return report


class DeletionWorkflow(Workflow[DeletionRecord]):
    kind = "deletion"
    table = DELETIONS
    reports_failures = True

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def get_servers(self, record: DeletionRecord) -> Sequence[str]:
        return (record.server,)

    async def run_step(self, record: DeletionRecord) -> None:
        try:
            status = await _delete_copy(self._core, record, record.copy, record.keep_data)
            finish = await self._build_finish(record, status)
        except _UnreleasableCopyError:
            finish = partial(tenants.abandon_deletion, deletion=record)
        reach_failpoint("orchestrator.before_finish_deletion")
        await self._core.catalog.transact(tenants.get_deletion_keys(record), finish)
        reach_failpoint("orchestrator.after_finish_deletion")

    async def _build_finish(
        self, record: DeletionRecord, status: CopyStatus | None
    ) -> partial[None]:
        """Waiting for a witness would keep the tenant's name in use while the others are down."""
        report = status.report if status else None
        finish = partial(tenants.finish_deletion, deletion=record, report=report)
        if status is None or status.deletion is None:
            return finish
        evidence = replace(status.deletion, server=record.server, incarnation=record.incarnation)
        is_witnessed = await store_deletion_evidence(self._core, record.copy.tenant, evidence)
        return partial(finish, evidence=evidence, needs_witness=not is_witnessed)


class DeletionWitnessWorkflow(Workflow[UnwitnessedDeletion]):
    kind = "deletion_witness"
    table = UNWITNESSED_DELETIONS

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    async def run_step(self, record: UnwitnessedDeletion) -> None:
        copy = CopyId(record.tenant, record.deletion.epoch)
        if not await store_deletion_evidence(self._core, record.tenant, record.deletion):
            raise UnavailableError(f"no other server has stored the deletion of copy {copy}")
        key = UNWITNESSED_DELETIONS[str(copy)]
        await self._core.catalog.transact([key], lambda transaction: transaction.delete(key))


async def _delete_copy(
    core: OrchestratorCore, record: CreationRecord | DeletionRecord, copy: CopyId, keep_data: bool
) -> CopyStatus | None:
    """Return None if the server was declared lost."""
    role = None
    while not core.fleet.is_lost(record.server):
        header = core.commands.get_header(record.server, record.incarnation)
        try:
            status = await core.commands.send(build_deletion(copy, role, header, keep_data))
        except StaleEpochError:  # An old disk has the copy in another role.
            status = await fetch_copy_status(core, record.server, copy)
        role = status.role
        if status.role is None:
            return status
        if keep_data and role in _UNRELEASABLE_ROLES:
            raise _UnreleasableCopyError(f"copy {copy} on server {record.server} is {role}")
    return None
