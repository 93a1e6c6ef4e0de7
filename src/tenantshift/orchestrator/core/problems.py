"""Collects the region's problems from the orchestrator's components and servers' heartbeats."""

from collections.abc import Awaitable, Callable, Iterable

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.protocol.problems import Problem

ProblemReporter = Callable[[], Awaitable[Iterable[Problem]]]
"""Called for each `GET /v1/region` and metrics scrape, on whichever orchestrator answers."""


class ProblemRegistry:
    def __init__(self, fleet: FleetView) -> None:
        self._fleet = fleet
        self._reporters: list[ProblemReporter] = []

    def register_reporter(self, reporter: ProblemReporter) -> None:
        self._reporters.append(reporter)

    async def list_problems(self) -> list[Problem]:
        """Return the critical problems first."""
        groups = await gather_all(reporter() for reporter in self._reporters)
        groups += map(self._fleet.list_reported_problems, self._fleet.servers.values())
        problems = dict.fromkeys(problem for group in groups for problem in group)
        return sorted(problems, key=lambda problem: not problem.is_critical)
