"""Checks that the copies of a tenant answer one after another, never at the same time."""

import itertools
from collections.abc import Callable, Iterator

from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.history import History, Method, Operation, Origin

_MAX_LOST_WRITE_COUNT = 1024  # Thousands of unrecorded writes could imitate a larger loss.


def check_single_writer(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if operation.origin is Origin.OLD_COPY_PROBE and not operation.is_error:
            yield _create_violation("a server answered a request with an old epoch", operation)
    answered = (operation for operation in history.operations if operation.server is not None)
    for operations in group_by(answered, lambda operation: operation.tenant).values():
        yield from _check_epochs(operations)
        # Deleting an absent row changes nothing, so only a PUT is certain to raise the LSN.
        yield from _check_lsns([item for item in operations if item.method is Method.PUT])


def _create_violation(message: str, *evidence: Operation) -> Violation:
    return Violation(Promise.SINGLE_WRITER, message, evidence)


def _check_epochs(operations: list[Operation]) -> Iterator[Violation]:
    for first, *others in group_by(operations, lambda operation: operation.epoch).values():
        if other := next((item for item in others if item.server != first.server), None):
            yield _create_violation("two servers answered with one epoch", first, other)
    for pair in _find_regressions(operations, lambda operation: operation.epoch):
        yield _create_violation("an old copy answered after a newer copy had answered", *pair)


def _check_lsns(writes: list[Operation]) -> Iterator[Violation]:
    for earlier, later in itertools.pairwise(sorted(writes, key=lambda write: write.lsn)):
        if earlier.lsn == later.lsn:
            yield _create_violation("two acknowledged writes have one LSN", earlier, later)
        elif earlier.epoch > later.epoch:
            yield _create_violation("an old copy wrote past a newer copy's LSN", earlier, later)
        elif _repeats_write_count(later.lsn - earlier.lsn):
            yield _create_violation("a new primary lacks an acknowledged write", earlier, later)
    for pair in _find_regressions(writes, lambda write: write.lsn):
        yield _create_violation("a later write has a lower LSN", *pair)


def _repeats_write_count(lsn_step: int) -> bool:
    """A new stand-in primary skips at least 2^32 LSNs, but their low 16 bits count the writes."""
    return lsn_step >= 1 << 31 and -lsn_step % (1 << 16) < _MAX_LOST_WRITE_COUNT


def _find_regressions(
    operations: list[Operation], get_counter: Callable[[Operation], int]
) -> Iterator[tuple[Operation, Operation]]:
    """Yields `(earlier, later)` where `later` was sent after `earlier` with a lower counter."""
    pending = sorted(operations, key=lambda operation: operation.completed_at, reverse=True)
    highest: Operation | None = None
    for operation in sorted(operations, key=lambda operation: operation.sent_at):
        while pending and pending[-1].completed_at < operation.sent_at:
            completed = pending.pop()
            if highest is None or get_counter(completed) > get_counter(highest):
                highest = completed
        if highest is not None and get_counter(operation) < get_counter(highest):
            yield highest, operation
