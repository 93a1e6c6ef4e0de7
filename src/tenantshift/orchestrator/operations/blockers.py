"""Why the parts of operations cannot advance. Only the scheduling orchestrator knows this."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
)
from tenantshift.protocol.errors import TenantshiftError


class _Blocker(NamedTuple):
    reason: str
    task: asyncio.Task[object] | None  # the workflow that reported it
    is_lasting: bool


class Blockers:
    """A blocker ends with the workflow that reported it, which can be cancelled at any step."""

    def __init__(self, core: OrchestratorCore) -> None:
        self._operations = core.catalog.mirror.get_records(OPERATIONS)
        self._blockers: dict[str, dict[str, _Blocker]] = {}
        core.catalog.mirror.subscribe(OPERATIONS, self._observe_operation)

    def set_blocker(
        self, operation_id: str, subject: str, reason: str | None, *, is_lasting: bool = False
    ) -> None:
        """Record why the part of an operation that concerns `subject` cannot advance.

        A blocker that `is_lasting` is not expected to end without an operator.
        """
        if reason is None:
            self._blockers.get(operation_id, {}).pop(subject, None)
        elif operation_id in self._operations:
            blocker = _Blocker(reason, asyncio.current_task(), is_lasting)
            self._blockers.setdefault(operation_id, {})[subject] = blocker

    @contextlib.contextmanager
    def report_errors(self, operation_id: str, subject: str) -> Iterator[None]:
        """Show an error of the block as a blocker, until a later attempt succeeds."""
        try:
            yield
        except TenantshiftError as error:
            self.set_blocker(operation_id, subject, str(error), is_lasting=not error.retryable)
            raise
        self.set_blocker(operation_id, subject, None)

    def has_blocker(self, operation_id: str, subject: str) -> bool:
        return subject in self._get_reasons(operation_id)

    def has_lasting_blocker(self, operation_id: str, subject: str) -> bool:
        return (
            self.has_blocker(operation_id, subject)
            and self._blockers[operation_id][subject].is_lasting
        )

    def get_blocker(self, operation_id: str) -> str | None:
        return next(iter(self._get_reasons(operation_id).values()), None)

    def _get_reasons(self, operation_id: str) -> dict[str, str]:
        blockers = self._blockers.get(operation_id, {}).items()
        return {name: item.reason for name, item in blockers if item.task and not item.task.done()}

    def _observe_operation(
        self, operation_id: str, previous: OperationRecord | None, record: OperationRecord | None
    ) -> None:
        if previous is not None and (record is None or record.state is not previous.state):
            self._blockers.pop(operation_id, None)
