"""Writes to each moving tenant through the gateway, open-loop, and records its longest write."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from benchmarks.postgres.tenants import PROBE_WRITE
from benchmarks.threads import run_in_background
from tenantshift.verification.postgres import PostgresServers

WRITE_INTERVAL_SECONDS = 0.005
POLL_INTERVAL_SECONDS = 0.1
MAX_PROBE_COUNT = 64


class ProbeResult(NamedTuple):
    write_count: int
    longest_write_ms: float


def probe_tenant(conninfo: str, is_finished: threading.Event) -> ProbeResult:
    """Latency counts from the due time. Overdue writes are sent together, as one transaction."""
    write_count, longest_seconds = 0, 0.0
    with psycopg.connect(conninfo, autocommit=True, prepare_threshold=None) as connection:
        (first_port,) = connection.execute("SELECT inet_server_port()")
        started_at = time.monotonic()
        while True:
            due_at = started_at + write_count * WRITE_INTERVAL_SECONDS
            if is_finished.wait(due_at - time.monotonic()):
                break
            due_count = 1 + int((time.monotonic() - due_at) / WRITE_INTERVAL_SECONDS)
            connection.execute(";".join(itertools.repeat(PROBE_WRITE, due_count)))
            write_count += due_count
            longest_seconds = max(longest_seconds, time.monotonic() - due_at)
        (last_port,) = connection.execute("SELECT inet_server_port()")
    assert first_port != last_port, f"the probe on port {last_port} missed the cutover"
    return ProbeResult(write_count, longest_seconds * 1000)


@contextlib.contextmanager
def probe_moving_tenants(
    servers: PostgresServers, conninfos: Mapping[str, str]
) -> Iterator[dict[str, Future[ProbeResult]]]:
    """For each tenant in `conninfos`, a probe runs from the start of a move to its new route."""
    admin = servers.cluster.create_admin_client()
    results: dict[str, Future[ProbeResult]] = {}
    finish_events: dict[str, threading.Event] = {}

    def run_probe(tenant: str) -> ProbeResult:
        return probe_tenant(conninfos[tenant], finish_events[tenant])

    def follow_moves(is_stopped: threading.Event) -> None:
        try:
            while not is_stopped.wait(POLL_INTERVAL_SECONDS):
                moves = admin.list_moves()
                moving = {move.tenant for move in moves if move.phase in ("copying", "handed_off")}
                for tenant in moving.intersection(conninfos) - results.keys():
                    finish_events[tenant] = threading.Event()
                    results[tenant] = executor.submit(run_probe, tenant)
                for tenant in results.keys() - moving:
                    finish_events[tenant].set()
        finally:
            for event in finish_events.values():
                event.set()

    with ThreadPoolExecutor(MAX_PROBE_COUNT) as executor, run_in_background(follow_moves):
        yield results
