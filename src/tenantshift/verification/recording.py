"""Runs the load generator, the probes and the sampler in background processes."""

import asyncio
import contextlib
import gc
import math
import multiprocessing
import os
import resource
import secrets
import signal
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Protocol, Self

import msgspec
import uvloop

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.batches import create_tables, run_final_check
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.history import History, HistoryWriter, Move, MoveResult, read_records
from tenantshift.verification.load import LoadGenerator, ResponseProbe
from tenantshift.verification.pause_probe import PauseProbe
from tenantshift.verification.polling import (
    DEFAULT_TIMEOUT_SECONDS,
    retry_while_unavailable,
    wait_until,
)
from tenantshift.verification.report import Report, build_report
from tenantshift.verification.sampling import SamplingLoop
from tenantshift.verification.session import SessionSettings, TrafficSession
from tenantshift.verification.workload import Workload

# Lets the first requests start, so that even an empty `with` block records some.
_START_DELAY_SECONDS = 0.05
_DESCRIPTOR_TABLE_SIZE = 4096
_RESPONSE_PROBE_TIMEOUT_SECONDS = 10.0


class _Activity(Protocol):
    def __init__(self, session: TrafficSession) -> None: ...

    async def run(self) -> None: ...


class Recording:
    """A context manager that records a history in the new directory `directory`.

    Call `verify` after the `with` block, once every injected fault has been repaired.
    """

    history: History
    """Set by `verify`."""

    def __init__(self, endpoints: Endpoints, workload: Workload, directory: Path) -> None:
        self._directory = directory
        self._admin = CheckerAdminClient(endpoints)
        servers = retry_while_unavailable(self._admin.list_servers)
        self._uses_postgres = any(server["driver"] == "postgres" for server in servers)
        member_urls = {
            server["name"]: [member["url"] for member in server["members"] if member["url"]]
            for server in servers
            if server["driver"] == "standin"
        }
        self._settings = SessionSettings(endpoints, workload, secrets.token_hex(4), member_urls)
        self._earlier_move_ids = {move.id for move in self._list_all_moves() if move.is_finished}
        self._workers: list[tuple[BaseProcess, Connection]] = []

    def __enter__(self) -> Self:
        if self._uses_postgres:  # There, a schema change during a move rolls the move back.
            create_tables(self._directory, self._settings)
        workload = self._settings.workload
        process_count = math.ceil(workload.requests_per_second / workload.max_rate_per_process)
        for index in range(process_count):
            rate = workload.requests_per_second / process_count
            share = msgspec.structs.replace(workload, requests_per_second=rate)
            self._start_worker(f"load{index}", LoadGenerator, share)
        if workload.response_probes_per_second:
            probes = msgspec.structs.replace(
                workload,
                requests_per_second=workload.response_probes_per_second,
                request_timeout_seconds=_RESPONSE_PROBE_TIMEOUT_SECONDS,
            )
            self._start_worker("responses", ResponseProbe, probes)
        if workload.sql_tenants:
            # Importing psycopg would slow the start of every other worker.
            from tenantshift.verification.sql_probe import SqlProbe

            self._start_worker("sql", SqlProbe, workload)
        if workload.list_all_tenants():
            self._start_worker("probe", PauseProbe, workload)
        self._start_worker("sampler", SamplingLoop, workload)
        for _, connection in self._workers:
            connection.recv_bytes()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        for process, connection in self._workers:
            connection.close()
            if exception_type is not None:
                process.kill()
        for process, _connection in self._workers:
            process.join()
        exit_codes = {process.name: process.exitcode for process, _connection in self._workers}
        if exception_type is None and any(exit_codes.values()):
            raise RuntimeError(f"a recording process failed: {exit_codes=}")

    def verify(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Report:
        """Waits for the open moves, reads back every written row and checks the history."""
        self._record_move_results(timeout_seconds)
        self.history = History(read_records(self._directory))
        run_final_check(self.history, self._directory, self._settings, timeout_seconds)
        return build_report(self.history)

    def _start_worker(self, name: str, activity: type[_Activity], workload: Workload) -> None:
        context = multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        settings = msgspec.structs.replace(self._settings, workload=workload)
        arguments = (name, activity, settings, self._directory, child_connection)
        process = context.Process(target=_run_worker, args=arguments, name=name, daemon=True)
        process.start()
        child_connection.close()
        self._workers.append((process, connection))

    def _list_all_moves(self) -> list[Move]:
        return retry_while_unavailable(lambda: self._admin.list_moves(include_finished=True))

    def _record_move_results(self, timeout_seconds: float) -> None:
        """Ignores the moves that start during this call: a rebalancer may never be idle."""
        move_ids = {move.id for move in self._list_all_moves()} - self._earlier_move_ids
        # The checker reports the moves that are still open after a timeout.
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: move_ids.isdisjoint(move.id for move in self._admin.list_moves()),
                "the open moves have finished",
                timeout_seconds,
            )
        with contextlib.closing(HistoryWriter(self._directory, "moves")) as writer:
            for move in self._list_all_moves():
                if move.id in move_ids:
                    writer.append(MoveResult(move))


def _run_worker(
    name: str,
    activity: type[_Activity],
    settings: SessionSettings,
    directory: Path,
    parent: Connection,
) -> None:
    """Runs `activity` until the parent closes its end of the pipe, or dies."""

    async def run_session(writer: HistoryWriter) -> None:
        loop = asyncio.get_running_loop()

        def stop_session() -> None:
            loop.remove_reader(parent.fileno())
            session.is_stopping = True

        async with asyncio.TaskGroup() as tasks:
            session = TrafficSession(name, settings, writer, tasks)
            if settings.endpoints.ca_file and activity is not SamplingLoop:
                await session.open_connections()
            tasks.create_task(activity(session).run())
            await asyncio.sleep(_START_DELAY_SECONDS)
            loop.add_reader(parent.fileno(), stop_session)
            parent.send_bytes(b"ready")

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    # Growing the descriptor table later, with threads running, would block for tens of ms.
    os.close(os.dup2(parent.fileno(), min(_DESCRIPTOR_TABLE_SIZE, max_open_files) - 1))
    gc.freeze()  # A full collection of the imported modules would appear as request latency.
    with contextlib.closing(HistoryWriter(directory, name)) as writer:
        uvloop.run(run_session(writer))
