"""The open-loop load generator."""

import itertools
import random
import time

from tenantshift.verification.history import Method, Operation, Origin, Outcome
from tenantshift.verification.session import TrafficSession, sleep_until
from tenantshift.verification.workload import MIN_VALUE_BYTES, format_table_name


class ZipfDistribution:
    """Draws index `i` of `range(count)` with a probability proportional to `(i+1)**-exponent`."""

    def __init__(self, count: int, exponent: float) -> None:
        self._indexes = range(count)
        self._cumulative_weights = list(
            itertools.accumulate((index + 1) ** -exponent for index in self._indexes)
        )

    def draw_index(self, generator: random.Random) -> int:
        return generator.choices(self._indexes, cum_weights=self._cumulative_weights)[0]


class LoadGenerator:
    """Starts each request when it is due, however many earlier requests are unanswered."""

    origin = Origin.LOAD

    def __init__(self, session: TrafficSession) -> None:
        self._session = session
        self._workload = workload = session.settings.workload
        self._random = random.Random(f"{workload.seed}/{session.name}")
        self._tenant_distribution = ZipfDistribution(len(workload.tenants), workload.zipf_exponent)
        self._key_distribution = ZipfDistribution(workload.key_count, workload.zipf_exponent)
        self._latest_versions: dict[tuple[str, str], tuple[str, str]] = {}

    async def run(self) -> None:
        for _ in range(client_count := self._workload.closed_loop_client_count):
            self._session.tasks.create_task(self._run_closed_loop())
        due_at = time.monotonic()
        while not (client_count or self._session.is_stopping):
            self._session.tasks.create_task(self._execute_operation(self._draw_operation(due_at)))
            due_at += self._random.expovariate(self._workload.requests_per_second)
            await sleep_until(due_at)

    async def _run_closed_loop(self) -> None:
        while not self._session.is_stopping:
            await self._execute_operation(self._draw_operation(time.monotonic()))

    def _draw_operation(self, due_at: float) -> Operation:
        workload = self._workload
        key_index = self._key_distribution.draw_index(self._random)
        method = Method.GET
        if self._random.random() < workload.write_fraction:
            is_delete = self._random.random() < workload.delete_fraction
            method = Method.DELETE if is_delete else Method.PUT
        return Operation(
            self.origin,
            method,
            tenant=workload.tenants[self._tenant_distribution.draw_index(self._random)],
            table=format_table_name(key_index % workload.table_count),
            key=f"{self._session.settings.key_prefix}-{key_index}",
            due_at=due_at,
        )

    async def _execute_operation(self, operation: Operation) -> None:
        row = (operation.tenant, operation.key)
        is_conditional = self._random.random() < self._workload.conditional_fraction
        headers = {}
        if is_conditional and operation.method is Method.PUT and row in self._latest_versions:
            operation.expected_value, headers["If-Match"] = self._latest_versions[row]
        size_factor = (self._workload.max_value_bytes / MIN_VALUE_BYTES) ** self._random.random()
        value_bytes = round(MIN_VALUE_BYTES * size_factor)
        etag = await self._session.execute_operation(operation, headers, value_bytes)
        if etag and operation.value and operation.outcome is Outcome.SUCCEEDED:
            self._latest_versions[row] = (operation.value, etag)


class ResponseProbe(LoadGenerator):
    """Sees the late acknowledgements and refusals that a client with a short timeout misses."""

    origin = Origin.RESPONSE_PROBE
