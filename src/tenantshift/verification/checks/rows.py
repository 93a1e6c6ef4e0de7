"""Checks that each row behaves as a linearizable register, in O(n log n).

Every written value is unique, so each read names the write that it observed. A write and its reads
form a *version*, whose operations are adjacent in any linearization. Version A must precede version
B if an operation of A completed before one of B was sent. A history of reads and writes is
linearizable exactly if no read precedes its write and no two versions must each precede the other.
The check uses only values and client-side times, never an LSN or an epoch.

A write with an unknown outcome may take effect at any later time, or never. Absence is not a unique
value, so reads of an absent row and failed preconditions are each checked separately: some write
must be able to explain them.
"""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator

from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.history import History, Method, Operation, Origin, Outcome


def _get_send_time(operation: Operation) -> float:
    return operation.sent_at


def _get_effect_deadline(operation: Operation) -> float:
    return math.inf if operation.is_error else operation.completed_at


class _OperationGroup:
    """Operations that are adjacent in any linearization: one version, or a chain of versions."""

    def __init__(self, operations: list[Operation]) -> None:
        self.first_completed = min(operations, key=_get_effect_deadline)
        self.last_sent = max(operations, key=_get_send_time)
        self.started_by = _get_effect_deadline(self.first_completed)
        self.current_until = self.last_sent.sent_at

    def merge(self, other: "_OperationGroup") -> "_OperationGroup":
        return _OperationGroup([*self.get_bounds(), *other.get_bounds()])

    def get_bounds(self) -> tuple[Operation, Operation]:
        return self.first_completed, self.last_sent


class _BlockIndex:
    def __init__(self, blocks: Iterable[_OperationGroup]) -> None:
        self.blocks = sorted(blocks, key=lambda block: block.started_by)
        self._start_times = [block.started_by for block in self.blocks]
        self._prefix_maxima: list[_OperationGroup] = list(
            itertools.accumulate(
                self.blocks, lambda *pair: max(pair, key=lambda block: block.current_until)
            )
        )

    def find_between(
        self, after: float, before: float, limit: int | None = None
    ) -> _OperationGroup | None:
        """Finds one of the first `limit` blocks that is ordered after and before these times."""
        count = bisect.bisect_left(self._start_times, before, hi=limit)
        if count and self._prefix_maxima[count - 1].current_until > after:
            return self._prefix_maxima[count - 1]
        return None


class _Row:
    def __init__(self, operations: list[Operation]) -> None:
        self._operations = operations
        self._writes = {item.value: item for item in operations if item.method is Method.PUT}
        self._reads = group_by(
            (item for item in operations if item.method is Method.GET and not item.is_error),
            lambda read: read.value,
        )
        self._absent_reads = self._reads.pop(None, [])
        self._possible_changes = [
            item for item in operations if item.method is not Method.GET and not _is_refused(item)
        ]
        self._deletes = [item for item in self._possible_changes if item.method is Method.DELETE]
        self._versions = {
            value: _OperationGroup([write, *self._reads.get(value, ())])
            for value, write in self._writes.items()
            if write.outcome is Outcome.SUCCEEDED
            or (value in self._reads and not _is_refused(write))
        }
        self._violations: list[Violation] = []

    def find_violations(self) -> list[Violation]:
        self._check_read_values()
        deletions = [_OperationGroup([delete]) for delete in self._deletes if not delete.is_error]
        self._check_order(_BlockIndex([*self._merge_conditional_writes(), *deletions]))
        self._check_absent_reads()
        self._check_failed_preconditions()
        return self._violations

    def _add_violation(self, message: str, *evidence: Operation) -> None:
        """A wrong answer that persists until the final check is a lost write."""
        is_final = any(item.origin is Origin.FINAL_CHECK for item in evidence)
        promise = Promise.DURABILITY if is_final else Promise.LINEARIZABILITY
        self._violations.append(Violation(promise, message, evidence))

    def _check_read_values(self) -> None:
        for value, reads in self._reads.items():
            write, read = self._writes.get(value), min(reads, key=_get_effect_deadline)
            if write is None:
                self._add_violation("a read returned a value that was not written to its row", read)
            elif _is_refused(write):
                message = "a refused write was applied"
                self._violations.append(Violation(Promise.REFUSAL, message, (write, read)))
            elif read.completed_at < write.sent_at:
                self._add_violation("a read returned a value before it was written", read, write)

    def _merge_conditional_writes(self) -> Iterator[_OperationGroup]:
        """Yields one block for each chain: a conditional write directly follows what it matched."""
        successors = group_by(
            (self._writes[value] for value in self._versions), lambda write: write.expected_value
        )
        for write in successors.get(None, ()):
            chain = self._versions[write.value]
            while write.value in successors:
                write, *duplicates = successors[write.value]
                if duplicates:
                    self._add_violation("conditional writes matched one ETag", write, *duplicates)
                version = self._versions[write.value]
                if version.started_by < chain.current_until:
                    message = "a value was current after a conditional write replaced it"
                    self._add_violation(message, version.first_completed, chain.last_sent)
                chain = chain.merge(version)
            yield chain

    def _check_order(self, index: _BlockIndex) -> None:
        for position, block in enumerate(index.blocks):
            if other := index.find_between(block.started_by, block.current_until, position):
                message = "a value was current after another write replaced it"
                self._add_violation(message, *other.get_bounds(), *block.get_bounds())

    def _check_absent_reads(self) -> None:
        index = _BlockIndex(self._versions.values())
        deletes = sorted(self._deletes, key=_get_send_time)
        # Element i is the latest time at which one of the first i deletes can have taken effect.
        deadlines = list(
            itertools.accumulate(map(_get_effect_deadline, deletes), max, initial=-math.inf)
        )
        for read in self._absent_reads:
            delete_count = bisect.bisect_right(deletes, read.completed_at, key=_get_send_time)
            if version := index.find_between(deadlines[delete_count], read.sent_at):
                message = "a row was absent after a write that no delete followed"
                self._add_violation(message, *version.get_bounds(), read)

    def _check_failed_preconditions(self) -> None:
        # The change that can take effect last is the most likely explanation, so try it first.
        changes = sorted(self._possible_changes, key=_get_send_time)
        for failed in self._operations:
            version = self._versions.get(failed.expected_value)
            if failed.outcome is not Outcome.PRECONDITION_FAILED or version is None:
                continue
            change_count = bisect.bisect_right(changes, failed.completed_at, key=_get_send_time)
            if failed.completed_at < version.current_until or not any(
                changes[index].value != failed.expected_value
                and _get_effect_deadline(changes[index]) >= version.current_until
                for index in reversed(range(change_count))
            ):
                message = "a precondition failed although its ETag was current"
                self._add_violation(message, version.last_sent, failed)


def _is_refused(operation: Operation) -> bool:
    return operation.outcome in (Outcome.REFUSED, Outcome.PRECONDITION_FAILED)


def check_rows(history: History) -> Iterator[Violation]:
    rows = group_by(history.operations, lambda item: (item.tenant, item.table, item.key))
    for operations in rows.values():
        yield from _Row(operations).find_violations()


def check_responses(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if operation.outcome is Outcome.INVALID:
            yield Violation(Promise.INTERFACE, "the response is not valid here", (operation,))
