"""The recorder, the fault harness and the reference benchmark, run as their users run them."""

import re
import subprocess
import sys

import pytest

from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.history import History, Origin, read_records
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.routes import check_cached_routes
from tenantshift.verification.workload import Workload
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)


@pytest.fixture
def run_module(pytestconfig):
    def run(*arguments):
        argv = [sys.executable, "-m", *map(str, arguments)]
        result = subprocess.run(argv, cwd=pytestconfig.rootpath, stdout=subprocess.PIPE, text=True)
        assert result.returncode == 0, result.stdout
        assert "violations: 0" in result.stdout
        return result.stdout

    return run


def test_recorded_history_can_be_checked_again(create_cluster, run_module):
    cluster = create_cluster(1)
    cluster.create_tenants("db-0", count=4)
    history_directory = cluster.directory / "history"
    options = ["--state-dir", cluster.state_directory, "--duration-seconds=1", "--shard-count=2"]
    summary = run_module("tenantshift.verification", "record", history_directory, *options)
    assert run_module("tenantshift.verification", "check", history_directory) == summary


def test_damage_to_a_real_cluster_is_reported(create_cluster):
    cluster = create_cluster(1, server_defaults={"file_budget": 100})
    tenant = SeededTenant("acme", "db-0", file_count=3, size_bytes=30_000)
    cluster.seed_tenants([tenant])
    workload = Workload(tenants=[], requests_per_second=0, probed_tenants=["acme"])
    directory = cluster.directory / "history"
    cluster.wait_for_write("acme", "db-0")
    for index in range(100):
        (cluster.get_primary("db-0").data_directory / f"extra-{index}").touch()
    with Recording(cluster.get_endpoints(), workload, directory) as recording:
        wait_until(lambda: b"DiskSample" in (directory / "sampler.jsonl").read_bytes(), "sampled")
    write = History(read_records(directory)).operations[0]
    assert cluster.get_data_api().delete_row("acme", write.table, write.key).status == 204
    assert cluster.get_data_api().put_row("acme", "seed-2", "1", b"changed").status == 204

    report = recording.verify()
    assert {item.promise for item in report.violations} == {Promise.DURABILITY, Promise.LIMITS}
    assert report.lost_write_count == 1
    assert len(check_seeded_rows(cluster.get_endpoints(), [tenant])) == 1


def test_lost_sql_writes_are_reported(create_cluster):
    cluster = create_postgres_cluster(create_cluster)
    (tenant,) = cluster.create_tenants("db-0")
    workload = Workload(tenants=[], requests_per_second=0, sql_tenants=[tenant])
    with connect_to_tenant(cluster, tenant) as connection:
        with Recording(
            cluster.get_endpoints(), workload, cluster.directory / "history"
        ) as recording:
            cluster.run_json("move", tenant, "--to", "db-1")
            wait_until(
                lambda: fetch_value(connection, 'SELECT count(*) FROM "load-0"') > 100,
                "both SQL clients have written",
            )
        assert recording.verify().violations == []
        connection.execute('TRUNCATE "load-0"')

    lost_origins = {
        operation.origin
        for violation in recording.verify().violations
        if violation.promise is Promise.DURABILITY
        for operation in violation.evidence
    }
    assert lost_origins >= {Origin.POOLED_SQL, Origin.DIRECT_SQL}


def test_stale_cached_route_is_reported(create_cluster):
    cluster = create_cluster(2, routing={"feed": False, "refresh_interval_s": 3600})
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_for_write(tenant, "db-0")
    cluster.run_json("move", tenant, "--to", "db-1")
    violations = check_cached_routes(cluster.get_endpoints(), timeout_seconds=0)
    assert {item.promise for item in violations} == {Promise.ROUTING}

    cluster.wait_for_write(tenant, "db-1")
    assert check_cached_routes(cluster.get_endpoints()) == []


def test_rebuild_benchmark_passes_its_checks_at_small_scale(run_module):
    options = [
        "--preset=shared-disk",
        "--checked-tenant-count=40",
        "--scale=0.004",
        "--replica-count=1",
        "--requests-per-second=200",
        "--idle-seconds=2",
    ]
    output = run_module("benchmarks.rebuild", *options)
    assert re.fullmatch(r"rebuild time: [\d.]+ s", output.splitlines()[-1])


def test_region_campaign_counts_the_moves_of_a_running_fleet(create_cluster, run_module):
    cluster = create_cluster(2)
    cluster.create_tenants("db-0", count=4)
    paths = [cluster.directory / "tenants.csv", cluster.directory / "history"]
    options = ["--duration-seconds=1", "--idle-seconds=0", "--requests-per-second=50"]
    options += ["--state-dir", cluster.state_directory]
    output = run_module("benchmarks.region_campaign", "run", *paths, *options)
    assert f"moves: {len(cluster.list_moves())} succeeded" in output


def test_fault_harness_passes_with_faults_of_a_primary(run_module):
    faults = ["--fault=kill", "--fault=pause", "--fault=corrupt_file", "--role=primary"]
    sizes = ["--tenant-count=8", "--file-count=20", "--requests-per-second=20", "--catalog=sqlite"]
    output = run_module("tenantshift.verification", "faults", *faults, *sizes, "--fault-seconds=3")
    assert output.count(" primary ") == 3


@pytest.mark.extended
@pytest.mark.timeout(3600)
@pytest.mark.parametrize(
    "options",
    [
        "--catalog=etcd",
        "--catalog=sqlite",
        "--overlap-count=4",
        "--driver=postgres --catalog=sqlite --tenant-count=8 --file-count=400",
        "--driver=postgres --catalog=etcd --tenant-count=8 --file-count=400",
    ],
)
def test_fault_harness_passes_with_every_fault(run_module, options):
    run_module("tenantshift.verification", "faults", *options.split())
