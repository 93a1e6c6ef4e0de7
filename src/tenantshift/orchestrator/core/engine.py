"""The durable workflow engine.

A workflow is a record in a mirrored table. While the record is open, the orchestrator that owns
its shard calls `run_step` with the latest record, again and again. All progress is in the record,
so any orchestrator can continue after a crash. See journal/design/workflow-engine.md.
"""

import asyncio
import contextlib
import itertools
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable
from functools import partial
from typing import Any, Generic, NamedTuple

import structlog

from tenantshift.catalog.keys import REGION
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.tables import RecordT, Table
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.core.leases import Leases
from tenantshift.orchestrator.core.metrics import STEP_FAILURES
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.problems import Problem

INITIAL_RETRY_DELAY_SECONDS = 0.02
MAX_RETRY_DELAY_SECONDS = 1.0
FINAL_STEP_TIMEOUT_SECONDS = 2.0
REPORTED_FAILURE_SECONDS = 10.0
MAX_REPORTED_FAILURES = 10
MAX_FAILURE_LENGTH = 500

logger = structlog.get_logger()


class Workflow(ABC, Generic[RecordT]):
    """One kind of workflow."""

    kind: str
    table: Table[RecordT]
    reports_failures = False
    """Whether `status` lists a step that keeps failing. It always lists an unexpected exception."""

    @abstractmethod
    async def run_step(self, record: RecordT) -> None:
        """Send the idempotent commands that `record` authorizes, then record the outcome.

        A step may be cancelled at any await, and may run on two orchestrators at once. After an
        exception it is retried with backoff. A step that changes nothing must wait before it
        returns.
        """

    async def handle_failure(self, record: RecordT, error: Exception, seconds: float) -> None:
        """Called before each retry. Every step has failed for the last `seconds`."""

    def get_shard(self, record: RecordT) -> str | None:
        """`None` stands for the first of `get_servers`, or else the name of the record."""
        return None

    def get_servers(self, record: RecordT) -> Collection[str]:
        """Return the servers that the steps call."""
        return ()

    def is_open(self, record: RecordT) -> bool:
        return True

    def is_interrupted(self, previous: RecordT, current: RecordT) -> bool:
        """Whether this change of the record, such as a cancellation, ends the running step."""
        return False


class _WorkflowKey(NamedTuple):
    workflow: Workflow[Any]
    name: str


class WorkflowEngine:
    def __init__(
        self,
        environment: Environment,
        mirror: Mirror,
        fleet: FleetView,
        leases: Leases,
    ) -> None:
        self._environment = environment
        self._mirror = mirror
        self._fleet = fleet
        self._leases = leases
        self._workflows: list[Workflow[Any]] = []
        self._tasks: dict[_WorkflowKey, asyncio.Task[None]] = {}
        self._changed_keys: dict[_WorkflowKey, None] = {}
        self._has_changes = Wakeup()
        self._failures: dict[tuple[str, str], Problem] = {}
        leases.subscribe(self._mark_all_changed)
        mirror.subscribe(REGION.table, lambda *_: self._mark_all_changed())

    def register(self, workflow: Workflow[RecordT]) -> None:
        self._workflows.append(workflow)
        self._mirror.subscribe(workflow.table, partial(self._observe_change, workflow))
        self._mark_all_changed()

    def record_failure(self, kind: str, name: str, error: Exception) -> None:
        """List `error` as a problem until `clear_failure`."""
        cause = str(error) if isinstance(error, TenantshiftError) else repr(error)
        self._failures[kind, name] = Problem(
            kind="workflow_failing",
            message=f"the {kind} workflow of {name} keeps failing: {cause[:MAX_FAILURE_LENGTH]}",
            next_step="remove that cause; the workflow retries by itself",
            subject=name,
        )

    def clear_failure(self, kind: str, name: str) -> None:
        self._failures.pop((kind, name), None)

    def list_failures(self) -> tuple[Problem, ...]:
        return tuple(itertools.islice(self._failures.values(), MAX_REPORTED_FAILURES))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._has_changes.wait()
                changed_keys, self._changed_keys = self._changed_keys, {}
                for key in changed_keys:
                    record = self._find_open_record(key)
                    if key.name not in self._mirror.get_records(key.workflow.table):
                        self._cancel_task_later(key)
                    elif record is None or not self._is_runnable(key, record):
                        self._cancel_task(key)
                    elif key not in self._tasks or self._tasks[key].done():
                        self._tasks[key] = tasks.create_task(self._run_steps(key))

    def _observe_change(
        self,
        workflow: Workflow[RecordT],
        name: str,
        previous: RecordT | None,
        current: RecordT | None,
    ) -> None:
        if previous and current and workflow.is_interrupted(previous, current):
            self._cancel_task(_WorkflowKey(workflow, name))
        self._changed_keys[_WorkflowKey(workflow, name)] = None
        self._has_changes.notify()

    def mark_changed(self, workflow: Workflow[Any], names: Iterable[str]) -> None:
        """Evaluate `is_open` again, after a change of something other than these records."""
        for name in names:
            self._changed_keys[_WorkflowKey(workflow, name)] = None
        self._has_changes.notify()

    def _mark_all_changed(self) -> None:
        for workflow in self._workflows:
            self.mark_changed(workflow, self._mirror.get_records(workflow.table))

    def _cancel_task(self, key: _WorkflowKey) -> None:
        if task := self._tasks.pop(key, None):
            task.cancel()

    def _cancel_task_later(self, key: _WorkflowKey) -> None:
        """The step that deleted its record may still await the reply to that commit."""
        if task := self._tasks.pop(key, None):
            asyncio.get_running_loop().call_later(FINAL_STEP_TIMEOUT_SECONDS, task.cancel)

    def _find_open_record(self, key: _WorkflowKey) -> Any:
        workflow, name = key
        record = self._mirror.get_records(workflow.table).get(name)
        return record if record is not None and workflow.is_open(record) else None

    def _is_runnable(self, key: _WorkflowKey, record: Any) -> bool:
        """While the catalog is being rebuilt, only the recovery itself may run."""
        workflow, name = key
        if self._fleet.region.recovery_reason and workflow.table is not REGION.table:
            return False
        servers = workflow.get_servers(record)
        shard = workflow.get_shard(record) or next(iter(servers), name)
        return self._leases.is_owner(shard, servers)

    async def _run_steps(self, key: _WorkflowKey) -> None:
        workflow, name = key
        structlog.contextvars.bind_contextvars(**{f"{workflow.kind}_id": name})
        # A read can show the end of a recovery before the watch has replaced the old records.
        try:
            await self._mirror.wait_for_revision(self._mirror.get_version(REGION))
        except UnavailableError:  # The session has ended.
            return
        while self._find_open_record(key) is not None:
            try:
                await self._retry_step(key)
            finally:
                self.clear_failure(workflow.kind, name)
            await asyncio.sleep(0)

    async def _retry_step(self, key: _WorkflowKey) -> None:
        workflow, get_time = key.workflow, asyncio.get_running_loop().time
        started_at, retry_delay, last_failure = get_time(), INITIAL_RETRY_DELAY_SECONDS, None
        while (record := self._find_open_record(key)) is not None:
            try:
                await workflow.run_step(record)
                return
            except Exception as error:
                STEP_FAILURES.labels(workflow.kind).inc()
                if repr(error) != last_failure:
                    last_failure = repr(error)
                    log_failure(error)
                is_lasting = get_time() - started_at > REPORTED_FAILURE_SECONDS
                if is_lasting and self._is_reportable(workflow, record, error):
                    self.record_failure(workflow.kind, key.name, error)
                else:
                    self.clear_failure(workflow.kind, key.name)
                with contextlib.suppress(TenantshiftError):
                    await workflow.handle_failure(record, error, get_time() - started_at)
            await asyncio.sleep(retry_delay * self._environment.random.uniform(0.5, 1.0))
            retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY_SECONDS)

    def _is_reportable(self, workflow: Workflow[Any], record: Any, error: Exception) -> bool:
        """A server that is unavailable has a problem of its own."""
        if not isinstance(error, TenantshiftError):
            return True
        servers = filter(None, map(self._fleet.servers.get, workflow.get_servers(record)))
        return workflow.reports_failures and all(
            server.is_lost or self._fleet.is_available(server) for server in servers
        )


def log_failure(error: Exception) -> None:
    if isinstance(error, TenantshiftError):
        logger.warning("workflow_step_failed", code=error.code, error=str(error))
    else:
        # A bug. Exiting would make one bad record stop every orchestrator in turn.
        logger.error("workflow_step_crashed", exc_info=error)
