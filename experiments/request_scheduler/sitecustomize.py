"""Limits the row requests that a primary starts in one event loop iteration.

A commit takes about eight iterations, so short ones should make cutovers faster on a busy server.
They did not: see journal/design/peak-traffic.md. Put this directory on the PYTHONPATH of a
cluster. The
limit applies during cutovers, or always with ALWAYS_LIMIT=1.
"""

import asyncio
import math
import os
from collections import deque
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.row_admission import RowReply
from tenantshift.concurrency.tasks import fail_future, forward_outcome
from tenantshift.dbserver.serving import data_path, driver
from tenantshift.dbserver.serving.admission import PrimaryAdmission
from tenantshift.protocol.data import RowRequest

MAX_STARTS_PER_ITERATION = 16
CUTOVER_STEP_SECONDS = math.inf if os.getenv("ALWAYS_LIMIT") else 0.05

_TenantQueue = deque[tuple[RowRequest, asyncio.Future[RowReply]]]


class RequestScheduler:
    """Starts the excess of an iteration in later ones, taking the tenants in round-robin order."""

    def __init__(self, start_request: Callable[[RowRequest], Awaitable[RowReply]]) -> None:
        self._start_request = start_request
        self._loop = asyncio.get_running_loop()
        self._start_count = 0  # in this iteration
        self._queues: dict[str, _TenantQueue] = {}  # the next tenant first
        self._limited_until = -math.inf

    def observe_cutover_step(self) -> None:
        self._limited_until = self._loop.time() + CUTOVER_STEP_SECONDS

    def execute(self, request: RowRequest) -> Awaitable[RowReply]:
        if not self._queues and self._loop.time() >= self._limited_until:
            return self._start_request(request)
        if self._start_count < MAX_STARTS_PER_ITERATION:
            if not self._start_count:
                self._loop.call_soon(self._start_queued_requests)
            self._start_count += 1
            return self._start_request(request)
        reply: asyncio.Future[RowReply] = self._loop.create_future()
        if (queue := self._queues.get(request.tenant)) is None:
            queue = self._queues[request.tenant] = deque()
        queue.append((request, reply))
        return reply

    def _start_queued_requests(self) -> None:
        queues, self._start_count = self._queues, 0
        is_limited = self._loop.time() < self._limited_until
        if queues and is_limited:
            self._loop.call_soon(self._start_queued_requests)
        while queues and not (is_limited and self._start_count == MAX_STARTS_PER_ITERATION):
            self._start_count += is_limited
            queue = queues.pop(tenant := next(iter(queues)))
            request, reply = queue.popleft()
            if queue:
                queues[tenant] = queue
            if not reply.cancelled():
                try:
                    forward_outcome(self._start_request(request), reply)
                except Exception as error:
                    fail_future(reply, error)


def create_scheduled_admission(server, execute):
    execute.__self__.scheduler = scheduler = RequestScheduler(execute)
    scheduler.observe_cutover_step()
    return PrimaryAdmission(server, scheduler.execute)


def observe_cutover_steps(method, is_step):
    def call_method(self, argument):
        if is_step(argument):
            self.data_path.scheduler.observe_cutover_step()
        return method(self, argument)

    setattr(driver.StandinDriver, method.__name__, call_method)


data_path.PrimaryAdmission = create_scheduled_admission
observe_cutover_steps(driver.StandinDriver.freeze, lambda _: True)
observe_cutover_steps(driver.StandinDriver.commit, lambda x: isinstance(x, driver._CUTOVER_RECORDS))
