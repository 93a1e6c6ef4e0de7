"""Fixtures that run real clusters. See `tests.support.cluster.Cluster`."""

import contextlib
import gc
import shutil

import pytest

from tenantshift.verification.cluster import create_cluster_directory
from tests.scheduling.plugin import limit_concurrent_starts

pytest.register_assert_rewrite("tests.support")

from tests.support.cluster import Cluster, create_fleet  # noqa: E402

RUNNING_CLUSTERS = pytest.StashKey[list[Cluster]]()


@contextlib.contextmanager
def open_cluster_factory(config):
    running_clusters = config.stash.setdefault(RUNNING_CLUSTERS, [])

    def remove_cluster(cluster):
        running_clusters.remove(cluster)
        cluster.stop()
        if not cluster.keeps_directory:
            shutil.rmtree(cluster.directory)

    def create_cluster(server_count=3, *, start=True, **fleet_overrides):
        directory = create_cluster_directory("test")
        cluster = Cluster(directory, create_fleet(server_count, **fleet_overrides))
        running_clusters.append(cluster)
        cleanup.callback(remove_cluster, cluster)
        if start:
            with limit_concurrent_starts(config):
                cluster.start()
        return cluster

    with contextlib.ExitStack() as cleanup:
        yield create_cluster


@pytest.fixture
def create_cluster(pytestconfig):
    """A function that starts a cluster for one test. Takes the arguments of `create_fleet`."""
    with open_cluster_factory(pytestconfig) as factory:
        yield factory


@pytest.fixture(scope="module")
def create_shared_cluster(pytestconfig):
    """Like `create_cluster`, for use in a module-scoped fixture."""
    with open_cluster_factory(pytestconfig) as factory:
        yield factory


def pytest_collection_finish():
    """Excludes the imported modules and the test items from each later garbage collection."""
    gc.freeze()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup():
    """Otherwise the garbage of many simulations stalls a later test that has real timeouts."""
    gc.collect()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """After a failure, prints the end of each log and keeps the cluster's directory."""
    report = yield
    if report.failed:
        for cluster in item.config.stash.get(RUNNING_CLUSTERS, []):
            cluster.keeps_directory = True
            report.sections.append((f"logs in {cluster.directory}", cluster.format_log_tails()))
    return report
