"""The transactions that change an operation's state."""

from functools import partial

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    set_operation_state,
)
from tenantshift.protocol.admin import OperationState


async def set_state(
    catalog: Catalog, operation_id: str, state: OperationState, reason: str | None = None
) -> None:
    change = partial(set_operation_state, operation_id=operation_id, state=state, reason=reason)
    await catalog.transact([OPERATIONS[operation_id]], change)


async def conclude_state(
    catalog: Catalog,
    record: OperationRecord,
    state: OperationState,
    reason: str | None = None,
) -> None:
    """Set a state that a workflow derived from `record`, unless `record` is out of date."""

    def change_state(transaction: RecordTransaction) -> None:
        if transaction.get(OPERATIONS[record.id]) == record:
            set_operation_state(transaction, record.id, state, reason)

    await catalog.transact([OPERATIONS[record.id]], change_state)
