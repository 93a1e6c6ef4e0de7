"""Measures the write pause of moves, as a client that writes every 5 ms through the gateway."""

import contextlib
import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.guards import SECONDS_BEFORE_CUTOVER, summarize_durations
from tenantshift.verification.pause_probe import SECONDS_AFTER_CUTOVER
from tenantshift.verification.polling import retry_while_unavailable, wait_until

WRITE_INTERVAL_SECONDS = 0.005
MIN_POLL_INTERVAL_SECONDS = 0.1
LOGIN_BATCH_COUNT = 2
"""A probe's first batch includes its login, and the second the writes that were due meanwhile."""
MAX_POLL_SHARE = 0.2
"""Limits the share of the time that an orchestrator spends on listing moves for the probes."""
_WRITE = """
WITH written AS (INSERT INTO public.traffic SELECT unnest(%s::bigint[]), '' ON CONFLICT DO NOTHING)
SELECT inet_server_addr(), inet_server_port()
"""


def _is_cutover_next(view: dict) -> bool:
    return view["phase"] == "copying" and not view.get("stage_only")


class PauseProbes:
    """`pause_seconds` has the longest write around each probed cutover, by the move's ID."""

    def __init__(
        self, get_conninfo: Callable[[str], str], acknowledged_ids: dict[str, list[int]]
    ) -> None:
        self._get_conninfo, self._acknowledged_ids = get_conninfo, acknowledged_ids
        self._row_ids = itertools.count(-2, -1)  # The traffic's IDs are not negative.
        self._open_ids: set[str] = set()
        self.pause_seconds: dict[str, float] = {}

    @contextlib.contextmanager
    def follow_moves(self, admin: CheckerAdminClient, max_probe_count: int) -> Iterator[None]:
        is_stopped = threading.Event()
        probes: dict[str, Future[None]] = {}

        def start_probes() -> None:
            interval_seconds = MIN_POLL_INTERVAL_SECONDS
            while not is_stopped.wait(interval_seconds):
                requested_at = time.monotonic()
                views = retry_while_unavailable(lambda: admin.list_items("/v1/moves"))
                request_seconds = time.monotonic() - requested_at
                interval_seconds = max(MIN_POLL_INTERVAL_SECONDS, request_seconds / MAX_POLL_SHARE)
                self._open_ids = {view["id"] for view in views}
                free_count = max_probe_count - sum(not probe.done() for probe in probes.values())
                new = [v for v in views if _is_cutover_next(v) and v["id"] not in probes]
                for view in new[:free_count]:
                    probes[view["id"]] = executor.submit(
                        self._probe_move, view["id"], view["tenant"]
                    )

        with ThreadPoolExecutor(max_probe_count + 1) as executor:
            following = executor.submit(start_probes)
            try:
                yield
            finally:
                is_stopped.set()
                following.exception()
                self._open_ids = set()
        for future in (following, *probes.values()):
            future.result()

    def measure_idle_pause(self, tenant: str, seconds: float) -> float:
        """Returns the p99, in ms, of the longest write in each window as long as a cutover's."""
        window_seconds, started_at = SECONDS_BEFORE_CUTOVER + SECONDS_AFTER_CUTOVER, time.time()
        longest = defaultdict[float, float](float)
        with contextlib.closing(self._send_writes(tenant)) as results:
            for _ in range(LOGIN_BATCH_COUNT):
                next(results)
            for due_at, _ in itertools.takewhile(lambda r: r[0] < started_at + seconds, results):
                window = due_at // window_seconds
                longest[window] = max(longest[window], time.time() - due_at)
        return summarize_durations(longest.values()).p99_ms

    def _probe_move(self, move_id: str, tenant: str) -> None:
        """Latency counts from the due time. Overdue writes are sent together."""
        writes: list[tuple[float, float]] = []  # due and completion times
        source = cutover_due_at = cutover_at = None
        with contextlib.closing(self._send_writes(tenant)) as results:
            for due_at, server in results:
                writes.append((due_at, time.time()))
                source = source or server
                if cutover_at is None and server != source:
                    cutover_due_at, cutover_at = writes[-1]
                if cutover_at is None and move_id not in self._open_ids:
                    return  # It began after the cutover, or the move rolled back.
                if cutover_at and time.time() > cutover_at + SECONDS_AFTER_CUTOVER:
                    break
        window_start = cutover_due_at - SECONDS_BEFORE_CUTOVER
        self.pause_seconds[move_id] = max(end - due for due, end in writes if end >= window_start)

    def _try_login(self, tenant: str) -> psycopg.Connection | None:
        with contextlib.suppress(psycopg.OperationalError):
            conninfo = self._get_conninfo(tenant)
            return psycopg.connect(conninfo, autocommit=True, prepare_threshold=None)
        return None

    def _send_writes(self, tenant: str) -> Iterator[tuple[float, tuple]]:
        """Yields each acknowledged batch's first due time and server. It reconnects as needed."""
        due_at = time.time()
        while True:
            with wait_until(lambda: self._try_login(tenant), f"{tenant} logs in") as connection:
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
