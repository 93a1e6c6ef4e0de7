"""Samples what the servers' disks contain and what the admin API reports about them."""

import asyncio
import contextlib
import os
import re
import time
from collections.abc import Iterable

import msgspec

from tenantshift.verification.admin_client import CheckerAdminClient, ControlPlaneUnavailableError
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.history import (
    CopySample,
    DiskSample,
    Record,
    ServerReport,
    ServerSample,
)
from tenantshift.verification.session import TrafficSession

_COPY_NAME_PATTERN = re.compile(r"([a-z0-9_-]+)\.(\d+)")
_STOP_CHECK_INTERVAL_SECONDS = 0.05
_MAX_DUTY_CYCLE = 0.2
_REPORT_TIMEOUT_SECONDS = 1.0


def scan_directory(path: str) -> list[os.DirEntry[str]]:
    """Returns no entries for a directory that was deleted concurrently."""
    try:
        with os.scandir(path) as entries:
            return list(entries)
    except FileNotFoundError:
        return []


def walk_directory(path: str) -> Iterable[os.DirEntry[str]]:
    """Yields what `find PATH -mindepth 1` prints."""
    pending_paths = [path]
    while pending_paths:
        entries = scan_directory(pending_paths.pop())
        pending_paths += [entry.path for entry in entries if entry.is_dir(follow_symlinks=False)]
        yield from entries


def count_coexisting_inodes(path: str) -> int:
    """Counts the entries that two consecutive walks both see.

    One walk is not atomic: it can count a copy that is then deleted and another that is created in
    the freed capacity. Entries in both walks existed together between the walks.
    """
    first_walk = {(entry.path, entry.inode()) for entry in walk_directory(path)}
    return sum((entry.path, entry.inode()) in first_walk for entry in walk_directory(path))


class LimitSampler:
    """Produces a record for each changed report, each new copy and each new peak of inodes."""

    def __init__(self, endpoints: Endpoints) -> None:
        self._members = endpoints.local_members
        self._admin = CheckerAdminClient(endpoints, _REPORT_TIMEOUT_SECONDS)
        self._reports: dict[str, ServerReport] = {}
        self._known_copies: set[tuple[str, str]] = set()
        self._peak_inode_counts: dict[str, int] = {}

    def take_samples(self) -> list[Record]:
        records: list[Record] = []
        with contextlib.suppress(ControlPlaneUnavailableError):
            records += self.sample_reports()
        return records + self.sample_disks()

    def sample_disks(self) -> list[Record]:
        """Covers the local members of the servers that `sample_reports` has seen."""
        records: list[Record] = []
        for member in self._members:
            report = self._reports.get(member.server or "")
            if report and report.driver == "standin":
                records += self._sample_copies(report.name, member.data_dir)
                records += self._sample_inodes(report.name, member.name, member.data_dir)
        return records

    def sample_reports(self) -> Iterable[ServerSample]:
        for report in msgspec.convert(self._admin.list_servers(), list[ServerReport]):
            if self._reports.get(report.name) != report:
                self._reports[report.name] = report
                yield ServerSample(report, time.monotonic())

    def _sample_copies(self, server: str, data_directory: str) -> Iterable[CopySample]:
        for entry in scan_directory(os.path.join(data_directory, "tenants")):
            match = _COPY_NAME_PATTERN.fullmatch(entry.name)
            if match and (server, entry.name) not in self._known_copies:
                self._known_copies.add((server, entry.name))
                yield CopySample(server, match[1], int(match[2]), time.monotonic())

    def _sample_inodes(self, server: str, member: str, data_directory: str) -> Iterable[DiskSample]:
        peak_count = self._peak_inode_counts.get(member, 0)
        if sum(1 for _ in walk_directory(data_directory)) > peak_count:
            inode_count = count_coexisting_inodes(data_directory)
            self._peak_inode_counts[member] = max(peak_count, inode_count)
            yield DiskSample(server, member, inode_count, time.monotonic())


class SamplingLoop:
    """Lengthens the sample interval in order to use at most `_MAX_DUTY_CYCLE` of one core."""

    def __init__(self, session: TrafficSession) -> None:
        self._session = session

    async def run(self) -> None:
        sampler = LimitSampler(self._session.settings.endpoints)
        interval_seconds = self._session.settings.workload.sample_interval_seconds
        next_sample_at = 0.0
        while not self._session.is_stopping:
            if time.monotonic() >= next_sample_at:
                initial_cpu_seconds = time.process_time()
                for record in sampler.take_samples():
                    self._session.writer.append(record)
                self._session.writer.flush()
                cpu_seconds = time.process_time() - initial_cpu_seconds
                idle_seconds = cpu_seconds * (1 / _MAX_DUTY_CYCLE - 1)
                next_sample_at = time.monotonic() + max(idle_seconds, interval_seconds)
            await asyncio.sleep(_STOP_CHECK_INTERVAL_SECONDS)
