"""Checks that every move ends, that its tenant is then live, and the bound on write outages."""

import itertools
from collections.abc import Container, Iterable, Iterator

from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.history import History, Method, Operation, Origin

MAX_WRITE_OUTAGE_SECONDS = 180.0
MAX_SINGLE_FAULT_OUTAGE_SECONDS = 5.0
_DATA_API_ORIGINS = (Origin.LOAD, Origin.PAUSE_PROBE)


def list_outages(
    operations: Iterable[Operation], origins: Container[Origin] = _DATA_API_ORIGINS
) -> Iterator[tuple[float, Operation]]:
    """Yields, tenant by tenant, the outage in seconds that each write saw, with that write.

    An outage lasts from the time at which a write was due until that write, or any other sent
    since, is answered without an error. An outage that never ends lasts until its last failure.
    Retries keep their due time, so a blocked row counts although other rows are writable.
    """
    writes = (
        operation
        for operation in operations
        if operation.method is Method.PUT
        and operation.origin in origins
        and not operation.is_over_budget
    )
    for tenant_writes in group_by(writes, lambda write: write.tenant).values():
        yield from _measure_outages(tenant_writes)


def find_longest_outages(
    operations: Iterable[Operation], origins: Container[Origin] = _DATA_API_ORIGINS
) -> list[tuple[float, Operation]]:
    """Returns each tenant's longest write outage in seconds, with the write that began it."""
    by_tenant = itertools.groupby(
        list_outages(operations, origins), lambda outage: outage[1].tenant
    )
    return [max(outages, key=lambda outage: outage[0]) for _, outages in by_tenant]


def measure_longest_outage(
    operations: Iterable[Operation], origins: Container[Origin] = _DATA_API_ORIGINS
) -> float:
    return max((duration for duration, _ in find_longest_outages(operations, origins)), default=0.0)


def _measure_outages(writes: list[Operation]) -> Iterator[tuple[float, Operation]]:
    answered = sorted((item for item in writes if not item.is_error), key=lambda item: item.sent_at)
    answered_at = max(write.completed_at for write in writes)
    for write in sorted(writes, key=lambda item: item.due_at, reverse=True):
        while answered and answered[-1].sent_at >= write.due_at:
            answered_at = min(answered_at, answered.pop().completed_at)
        ended_at = max(answered_at, write.sent_at) if write.is_error else answered_at
        yield ended_at - write.due_at, write


def check_outages(history: History) -> Iterator[Violation]:
    for origins in (_DATA_API_ORIGINS, (Origin.POOLED_SQL,)):
        for seconds, write in find_longest_outages(history.operations, origins):
            if seconds > MAX_WRITE_OUTAGE_SECONDS:
                message = f"tenant={write.tenant} did not accept a write for {seconds:.0f} s"
                yield Violation(Promise.TERMINATION, message, (write,))


def check_final_availability(history: History) -> Iterator[Violation]:
    last_attempts = {
        (operation.tenant, operation.table, operation.key): operation
        for operation in history.operations
        if operation.origin is Origin.FINAL_CHECK
    }
    for operation in last_attempts.values():
        if not operation.is_error:
            continue
        if operation.method is Method.GET:
            yield Violation(Promise.DURABILITY, "a written row is unreadable", (operation,))
        elif not operation.is_over_budget:
            yield Violation(Promise.TERMINATION, "a tenant is live nowhere", (operation,))


def check_moves(history: History) -> Iterator[Violation]:
    """Compares the phase in which each move ended with the copies that answered clients."""
    answered = [operation for operation in history.operations if operation.server is not None]
    answers_by_copy = {(item.tenant, item.epoch): item for item in answered}
    final_answers = {item.tenant: item for item in answered if item.origin is Origin.FINAL_CHECK}
    for move in history.moves:
        answer = answers_by_copy.get((move.tenant, move.epoch))
        final_answer = final_answers.get(move.tenant)
        if not move.is_finished:
            yield Violation(Promise.TERMINATION, f"{move} did not finish")
        elif answer and (move.phase == "rolled_back" or answer.server != move.target):
            yield Violation(Promise.TERMINATION, f"an answer contradicts {move}", (answer,))
        elif move.phase == "succeeded" and final_answer and final_answer.epoch < move.epoch:
            message = f"the source is live after {move}"
            yield Violation(Promise.TERMINATION, message, (final_answer,))
