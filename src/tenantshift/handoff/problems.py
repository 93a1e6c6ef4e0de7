"""The problems that a server's primary sends with each heartbeat."""

from collections.abc import Iterable

from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.protocol.errors import FailureCause, RefusedError
from tenantshift.protocol.problems import ASYNCHRONOUS_COMMITS, STANDBY_MISSING, Problem

MAX_PROBLEMS_PER_REPORTER = 20
"""Bounds the size of a heartbeat. A reporter with more should summarize them."""


class ProblemBoard:
    """Volatile: it is cleared when the member stops being the primary."""

    def __init__(self) -> None:
        self._problems: dict[str, list[Problem]] = {}
        self.tasks = TaskSupervisor()

    def set_problems(self, reporter: str, problems: Iterable[Problem]) -> None:
        """Replace the problems that `reporter` set earlier. An empty `problems` clears them."""
        self._problems[reporter] = list(problems)[:MAX_PROBLEMS_PER_REPORTER]

    def list_problems(self) -> list[Problem]:
        reported = [problem for problems in self._problems.values() for problem in problems]
        return reported + self.tasks.list_problems()

    def clear_problems(self) -> None:
        self._problems.clear()
        self.tasks.clear_problems()

    def check_accepts_imports(self) -> None:
        """Raise `RefusedError` if a problem has `blocks_imports` set."""
        for problem in self.list_problems():
            # Without a standby, a move that was already admitted waits before its cutover.
            # The orchestrator decides whether asynchronous commits are accepted.
            if problem.blocks_imports and problem.kind not in (
                STANDBY_MISSING,
                ASYNCHRONOUS_COMMITS,
            ):
                raise RefusedError(problem.message, cause=FailureCause.TARGET)
