"""Conditions that must not interrupt a fleet with etcd and standbys."""

import contextlib
import os
import subprocess
import sys

import pytest

from tenantshift.verification.checks.termination import MAX_SINGLE_FAULT_OUTAGE_SECONDS
from tenantshift.verification.faults.results import list_failovers
from tenantshift.verification.faults.rolling_rebuild import RollingRebuild
from tests.support.cluster import BULK_FILE_COUNT

SERVERS = ["db-0", "db-1"]
BUSY_CPU_COUNT = 2
BUSY_PROCESS_COUNT = 16


def create_replicated_cluster(create_cluster):
    cluster = create_cluster(len(SERVERS), catalog="etcd", server_defaults={"replica_count": 3})
    tenants = cluster.create_tenants("db-0", 16, BULK_FILE_COUNT)
    cluster.wait_until_in_sync()
    return cluster, tenants


@pytest.fixture
def restrict_cpus():
    """Child processes inherit the affinity."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[-BUSY_CPU_COUNT:])
    yield
    os.sched_setaffinity(0, cpus)


@contextlib.contextmanager
def saturate_cpus():
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESS_COUNT):
            # The scheduler's autogroup feature divides the CPU between sessions, not processes.
            argv = [sys.executable, "-c", f"import os\nwhile os.getppid() == {os.getpid()}: pass"]
            process = stack.enter_context(subprocess.Popen(argv, start_new_session=True))
            stack.callback(process.kill)
        yield


@pytest.mark.extended
@pytest.mark.usefixtures("restrict_cpus")
def test_busy_machine_causes_no_failover(create_cluster):
    cluster, tenants = create_replicated_cluster(create_cluster)
    initial_servers = cluster.get_servers()
    with cluster.check_traffic(tenants) as recording, saturate_cpus():
        for server in SERVERS:
            cluster.run_json("drain", server)
            cluster.run_json("uncordon", server)
    print(recording.report.format_summary())
    assert list_failovers(initial_servers, cluster.get_servers()) == []
    cluster.assert_converged()


@pytest.mark.extended
def test_restart_command_keeps_the_single_fault_bound_during_a_rebuild(create_cluster):
    cluster, tenants = create_replicated_cluster(create_cluster)
    rebuild = RollingRebuild(cluster.create_admin_client(), SERVERS)
    with cluster.check_traffic(tenants, request_timeout_seconds=1) as recording:
        with rebuild.keep_running():
            cluster.run_json("restart")
        assert rebuild.wait_for_completion() == []
    print(recording.report.format_summary())
    assert rebuild.catalog_recovery_count == 0
    assert recording.report.longest_write_outage_seconds <= MAX_SINGLE_FAULT_OUTAGE_SECONDS
    cluster.assert_converged()
