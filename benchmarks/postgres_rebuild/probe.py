"""Measures the write pause of moves, as a client that writes every 5 ms through the gateway."""

import contextlib
import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.guards import SECONDS_BEFORE_CUTOVER
from tenantshift.verification.history import Move
from tenantshift.verification.pause_probe import SECONDS_AFTER_CUTOVER

WRITE_INTERVAL_SECONDS = 0.005
POLL_INTERVAL_SECONDS = 0.2
_WRITE = """
WITH written AS (INSERT INTO public.traffic SELECT unnest(%s::bigint[]), '' ON CONFLICT DO NOTHING)
SELECT inet_server_addr(), inet_server_port()
"""


class PauseProbes:
    """`pause_seconds` has the longest write around each probed cutover, by the move's ID."""

    def __init__(
        self, get_conninfo: Callable[[str], str], acknowledged_ids: dict[str, list[int]]
    ) -> None:
        self._get_conninfo, self._acknowledged_ids = get_conninfo, acknowledged_ids
        self._row_ids = itertools.count(-2, -1)  # The traffic's IDs are not negative.
        self._open_moves: list[Move] = []
        self.pause_seconds: dict[str, float] = {}

    @contextlib.contextmanager
    def follow_moves(self, admin: CheckerAdminClient, max_probe_count: int) -> Iterator[None]:
        is_stopped = threading.Event()
        probes: dict[str, Future[None]] = {}

        def start_probes() -> None:
            while not is_stopped.wait(POLL_INTERVAL_SECONDS):
                self._open_moves = admin.list_moves()
                free_count = max_probe_count - sum(not probe.done() for probe in probes.values())
                new = [m for m in self._open_moves if m.phase == "copying" and m.id not in probes]
                for move in new[:free_count]:
                    probes[move.id] = executor.submit(self._probe_move, move)

        with ThreadPoolExecutor(max_probe_count + 1) as executor:
            following = executor.submit(start_probes)
            try:
                yield
            finally:
                is_stopped.set()
                following.exception()
                self._open_moves = []
        for future in (following, *probes.values()):
            future.result()

    def _probe_move(self, move: Move) -> None:
        """Latency counts from the due time. Overdue writes are sent together."""
        writes: list[tuple[float, float]] = []  # due and completion times
        source = cutover_due_at = cutover_at = None
        with contextlib.closing(self._send_writes(move.tenant)) as results:
            for due_at, server in results:
                writes.append((due_at, time.time()))
                source = source or server
                if cutover_at is None and server != source:
                    cutover_due_at, cutover_at = writes[-1]
                if cutover_at is None and all(m.id != move.id for m in self._open_moves):
                    return  # It began after the cutover, or the move rolled back.
                if cutover_at and time.time() > cutover_at + SECONDS_AFTER_CUTOVER:
                    break
        window_start = cutover_due_at - SECONDS_BEFORE_CUTOVER
        self.pause_seconds[move.id] = max(end - due for due, end in writes if end >= window_start)

    def _send_writes(self, tenant: str) -> Iterator[tuple[float, tuple]]:
        """Yields each acknowledged batch's first due time and server. It reconnects as needed."""
        due_at = time.time()
        while True:
            conninfo = self._get_conninfo(tenant)
            with psycopg.connect(conninfo, autocommit=True, prepare_threshold=None) as connection:
                while not connection.closed:
                    time.sleep(max(0, due_at - time.time()))
                    due_count = 1 + int(max(0, time.time() - due_at) / WRITE_INTERVAL_SECONDS)
                    row_ids = [next(self._row_ids) for _ in range(due_count)]
                    try:
                        (server,) = connection.execute(_WRITE, [row_ids])
                    except psycopg.OperationalError:
                        if connection.closed:
                            break
                        raise
                    self._acknowledged_ids[tenant] += row_ids
                    yield due_at, server
                    due_at += due_count * WRITE_INTERVAL_SECONDS
