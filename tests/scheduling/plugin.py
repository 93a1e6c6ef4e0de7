"""A pytest plugin that runs many more tests at once than there are cores, within a CPU budget.

Most tests wait for real timeouts, and use a fraction of a core. Each test reserves its recorded
share before it starts. See journal/design/test-scheduling.md.
"""

import contextlib
import math
import os
from pathlib import Path

import pytest

from tests.scheduling.costs import CostTable
from tests.scheduling.groups import build_groups
from tests.scheduling.semaphore import FileSemaphore

CORE_COUNT = len(os.sched_getaffinity(0))
CPU_BUDGET_FRACTION = 0.8
"""The recorded shares are means, so the remaining cores absorb the tests' bursts."""
UNITS_PER_CORE = 10
MIN_TEST_CORES = 0.3
CORES_PER_CLUSTER_START = 6

COSTS = pytest.StashKey[CostTable]()


def get_shared_semaphore(config, name, unit_count):
    """The workers' base directories are siblings in one directory for the run."""
    return FileSemaphore(Path(config.option.basetemp).with_name(name), max(1, unit_count))


def is_worker(config):
    return hasattr(config, "workerinput")


def limit_concurrent_starts(config):
    """Returns a context for a cluster's first start, during which all of its processes are busy."""
    if not is_worker(config):
        return contextlib.nullcontext()
    start_count = max(2, CORE_COUNT // CORES_PER_CLUSTER_START)
    return get_shared_semaphore(config, "cluster-starts", start_count).hold_units(1)


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    """Two cores get one worker, because a cluster's burst needs both."""
    return max(1, (CORE_COUNT - 2) * 3 // 2)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not config.getoption("loadgroup", False):
        return
    costs = config.stash[COSTS] = CostTable()
    items_by_id = {item.nodeid: item for item in items}
    items.clear()
    for index, group in enumerate(build_groups(items_by_id, costs)):
        for test_id in group:
            items_by_id[test_id].add_marker(pytest.mark.xdist_group(f"group-{index}"))
            items.append(items_by_id[test_id])


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """Reserves the test's cores. The wait does not count toward its timeout."""
    if COSTS not in item.config.stash:
        return (yield)
    cost = item.config.stash[COSTS].get_cost(item.nodeid)
    core_count = max(MIN_TEST_CORES, cost.cpu_seconds / cost.seconds if cost.seconds else 0)
    unit_count = round(CORE_COUNT * CPU_BUDGET_FRACTION * UNITS_PER_CORE)
    budget = get_shared_semaphore(item.config, "cpu-budget", unit_count)
    with budget.hold_units(math.ceil(core_count * UNITS_PER_CORE)):
        return (yield)
