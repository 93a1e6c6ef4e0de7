"""The cutover fault matrix, between two managed servers with a synchronous standby each."""

import itertools

import pytest

from tests.postgres.cutover import test_cutover_faults as matrix
from tests.postgres.support.cutover_steps import STEPS, list_cases
from tests.postgres.support.managed_servers import run_managed_cluster

DEFAULT_CASES = {
    ("postgres.after_fence", "source-agent", "kill"),
    ("server.after_handoff_committed", "target-postgres", "kill"),
}


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    versions = {"db-0": 17, "db-1": 17}
    with run_managed_cluster(create_shared_cluster, versions, 1, is_synchronous=True) as cluster:
        yield cluster


@pytest.fixture
def tenant(cluster):
    cluster.start()
    return cluster.create_tenants("db-0", file_count=0)[0]


@pytest.mark.parametrize(
    ("step", "fault_target", "action"),
    [
        pytest.param(*case, marks=[] if case in DEFAULT_CASES else pytest.mark.extended)
        for case in itertools.product(STEPS, matrix.FAULT_TARGETS, ["kill", "pause"])
    ],
)
def test_fault_during_cutover(request, cluster, tenant, step, fault_target, action):
    if (step, fault_target, action) == ("gateway.before_resume", "target-agent", "pause"):
        long_gap = pytest.RaisesExc(AssertionError, match=r"a write gap of 5\.[0-5]")
        request.applymarker(pytest.mark.xfail(reason="O42", raises=long_gap))
    matrix.test_fault_during_cutover(request, cluster, tenant, step, fault_target, action)


@pytest.mark.parametrize(("step", "side"), list_cases([["source"], ["target"]]))
def test_endpoint_switches_during_cutover(cluster, tenant, step, side):
    matrix.test_standby_promotion_during_cutover(cluster, tenant, step, side)
