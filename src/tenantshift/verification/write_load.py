"""Writes faster than a server can accept, and checks the rows that remain afterwards.

It records less than the history does, because it must outrun the servers.
"""

import asyncio
import contextlib
import multiprocessing
import random
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Event

import msgspec
import uvloop

from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.data_client import format_row_path
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.http_client import (
    HttpClient,
    NoResponseError,
    RequestNotSentError,
    Response,
)
from tenantshift.verification.load import ZipfDistribution
from tenantshift.verification.parallel import apply_concurrently

NOT_SENT, NO_RESPONSE, REFUSED_WITHOUT_RETRY_AFTER = -1, -2, -3
MAX_UNKNOWN_FRACTION = 0.1

_TABLE = "overload"
_KEY_COUNT = 8
_ID_BYTES = 16
_TIMEOUT_SECONDS = 10.0
_REFUSAL_DELAY_SECONDS = 0.25
_POLL_INTERVAL_SECONDS = 0.05
_READ_ATTEMPT_COUNT = 60
_REFUSED_STATUSES = (NOT_SENT, REFUSED_WITHOUT_RETRY_AFTER, 503, 507)
_stop_events: list[Event] = []  # In a worker process, this holds its parent's event.


class WriteLoad(msgspec.Struct, frozen=True, kw_only=True):
    """Open-loop at `writes_per_second`, plus `connection_count` closed-loop writers."""

    tenants: Sequence[str]
    value_bytes: int
    writes_per_second: float = 0.0
    connection_count: int = 0
    process_count: int = 1
    zipf_exponent: float = 0.5


class LoadWrite(msgspec.Struct, gc=False):
    """`status` is the HTTP status, or one of this module's negative constants."""

    path: str
    value_id: bytes
    due_at: float
    completed_at: float
    status: int


def _create_clients(endpoints: Endpoints) -> list[HttpClient]:
    tls_context = endpoints.create_tls_context()
    return [HttpClient(url, endpoints.data_token, tls_context) for url in endpoints.app_server_urls]


class _LoadWorker:
    def __init__(self, endpoints: Endpoints, load: WriteLoad) -> None:
        self._load = load
        self._clients = _create_clients(endpoints)
        self._random = random.Random()
        self._distribution = ZipfDistribution(len(load.tenants), load.zipf_exponent)
        self._padding = self._random.randbytes(load.value_bytes - _ID_BYTES)
        self._writes: list[LoadWrite] = []
        self._is_stopping = False

    async def run(self, stop_event: Event) -> list[LoadWrite]:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(self._load.connection_count // self._load.process_count):
                tasks.create_task(self._write_sequentially())
            if self._load.writes_per_second:
                tasks.create_task(self._write_at_rate(tasks))
            while not self._is_stopping:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                self._is_stopping = stop_event.is_set()
        return self._writes

    async def _write_sequentially(self) -> None:
        while not self._is_stopping:
            if await self._write_row(time.monotonic()) != 204:
                await asyncio.sleep(self._random.uniform(0, 2 * _REFUSAL_DELAY_SECONDS))

    async def _write_at_rate(self, tasks: asyncio.TaskGroup) -> None:
        due_at, rate = time.monotonic(), self._load.writes_per_second / self._load.process_count
        while not self._is_stopping:
            while due_at <= time.monotonic():
                tasks.create_task(self._write_row(due_at))
                due_at += self._random.expovariate(rate)
            await asyncio.sleep(max(due_at - time.monotonic(), 0.001))

    async def _write_row(self, due_at: float) -> int:
        generator = self._random
        tenant = self._load.tenants[self._distribution.draw_index(generator)]
        path = format_row_path(tenant, _TABLE, str(generator.randrange(_KEY_COUNT)))
        client, value_id = generator.choice(self._clients), generator.randbytes(_ID_BYTES)
        try:
            response = await client.send_request(
                "PUT", path, {}, value_id + self._padding, _TIMEOUT_SECONDS
            )
            is_malformed = response.status == 503 and "retry-after" not in response.headers
            status = REFUSED_WITHOUT_RETRY_AFTER if is_malformed else response.status
        except RequestNotSentError:
            status = NOT_SENT
        except NoResponseError:
            status = NO_RESPONSE
        self._writes.append(LoadWrite(path, value_id, due_at, time.monotonic(), status))
        return status


def _set_stop_event(stop_event: Event) -> None:
    _stop_events.append(stop_event)


def _run_worker(endpoints: Endpoints, load: WriteLoad) -> list[LoadWrite]:
    return uvloop.run(_LoadWorker(endpoints, load).run(_stop_events[0]))


@contextlib.contextmanager
def run_write_load(endpoints: Endpoints, load: WriteLoad) -> Iterator[list[LoadWrite]]:
    """Writes from other processes during the block. The yielded list is filled when it ends."""
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    writes: list[LoadWrite] = []
    with ProcessPoolExecutor(load.process_count, context, _set_stop_event, (stop_event,)) as pool:
        workers = [pool.submit(_run_worker, endpoints, load) for _ in range(load.process_count)]
        try:
            yield writes
        finally:
            stop_event.set()
        for worker in workers:
            writes += worker.result()


def check_load_responses(writes: Sequence[LoadWrite]) -> Iterator[Violation]:
    """Excess load must be refused, so that its client may repeat it."""
    statuses = {status: len(items) for status, items in group_by(writes, _get_status).items()}
    unknown_count = statuses.get(504, 0) + statuses.get(NO_RESPONSE, 0)
    if 204 not in statuses or unknown_count > MAX_UNKNOWN_FRACTION * len(writes):
        yield Violation(Promise.AVAILABILITY, f"an overload was not shed with 503: {statuses=}")
    if statuses.keys() - {204, 503, 504, 507, NOT_SENT, NO_RESPONSE}:
        yield Violation(Promise.INTERFACE, f"an overload had unexpected responses: {statuses=}")


def _get_status(write: LoadWrite) -> int:
    return write.status


def check_final_value(writes: Sequence[LoadWrite], value_id: bytes | None) -> Iterator[Violation]:
    """`writes` are all writes of one row, which now has `value_id`, or is absent."""
    path = writes[0].path
    last_due_at = max((write.due_at for write in writes if write.status == 204), default=None)
    origin = next((write for write in writes if write.value_id == value_id), None)
    if origin is None:
        if value_id is not None or last_due_at is not None:
            yield Violation(Promise.DURABILITY, f"{path} has {value_id=}, which no write had")
    elif origin.status in _REFUSED_STATUSES:
        yield Violation(Promise.REFUSAL, f"{path} has the value of a refused write: {origin}")
    elif origin.status == 204 and origin.completed_at < (last_due_at or 0):
        yield Violation(Promise.DURABILITY, f"{path} has the value of an earlier write: {origin}")


def check_final_values(endpoints: Endpoints, writes: Sequence[LoadWrite]) -> list[Violation]:
    """`writes` must contain every write of `run_write_load` to their tenants."""
    writes_by_path = group_by(writes, lambda write: write.path)
    violations: list[Violation] = []

    async def check_rows() -> None:
        async def check_row(path: str) -> None:
            response = await _read_row(client, path)
            value_id = response.body[:_ID_BYTES] if response.status == 200 else None
            violations.extend(check_final_value(writes_by_path[path], value_id))

        with contextlib.closing(_create_clients(endpoints)[0]) as client:
            await apply_concurrently(check_row, writes_by_path)

    asyncio.run(check_rows())
    return violations


async def _read_row(client: HttpClient, path: str) -> Response:
    for _ in range(_READ_ATTEMPT_COUNT):
        with contextlib.suppress(NoResponseError, RequestNotSentError):
            response = await client.send_request("GET", path, {}, b"", _TIMEOUT_SECONDS)
            if response.status in (200, 404):
                return response
        await asyncio.sleep(1)
    raise TimeoutError(f"{path} was not readable in {_READ_ATTEMPT_COUNT} attempts")
