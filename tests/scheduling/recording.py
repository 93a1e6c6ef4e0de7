"""A pytest plugin that writes each test's duration and CPU time to the cost file.

A cluster's processes detach from the test, so only a cgroup counts all of their CPU time. Each
worker creates one, which needs root.
"""

import os
import time
from pathlib import Path

import psutil
import pytest

from tests.scheduling.costs import Cost, write_costs
from tests.scheduling.plugin import is_worker

COST_PROPERTY = "cost"


def find_own_cgroup():
    mounts = psutil.disk_partitions(all=True)
    root = next(mount.mountpoint for mount in mounts if mount.fstype == "cgroup2")
    return Path(root + Path("/proc/self/cgroup").read_text().partition("0::")[2].strip())


class CostMeter:
    """Runs in each worker, and adds a test's cost to the report of its teardown."""

    def __init__(self):
        self._cgroup = find_own_cgroup() / f"tenantshift-test-{os.getpid()}"
        self._cgroup.mkdir()
        (self._cgroup / "cgroup.procs").write_text("0")

    def _read_counters(self):
        _, usage_microseconds, *_ = (self._cgroup / "cpu.stat").read_text().split()
        return time.monotonic(), int(usage_microseconds) / 1e6

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_setup(self):
        self._start_counters = self._read_counters()
        return (yield)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_teardown(self, item):
        try:
            return (yield)
        finally:
            pairs = zip(self._start_counters, self._read_counters(), strict=True)
            item.user_properties.append((COST_PROPERTY, [end - start for start, end in pairs]))

    def pytest_unconfigure(self):
        for pid in (self._cgroup / "cgroup.procs").read_text().split():
            (self._cgroup.parent / "cgroup.procs").write_text(pid)
        self._cgroup.rmdir()


class CostWriter:
    """Runs in the controller, and replaces the cost file with the tests of this run."""

    def __init__(self):
        self._costs = {}

    def pytest_runtest_logreport(self, report):
        if cost := dict(report.user_properties).get(COST_PROPERTY):
            self._costs[report.nodeid] = Cost(*cost)

    def pytest_sessionfinish(self):
        write_costs(self._costs)


def pytest_configure(config):
    config.pluginmanager.register(CostMeter() if is_worker(config) else CostWriter())
