import csv
import json
import subprocess
from pathlib import Path

import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "inventory"
SERVERS = "name,file_budget\na,1000\nb,1000\n"
TENANT_HEADER = "name,server,file_count,size_bytes,pinned\n"


def run_plan(directory, *arguments):
    argv = [DEFAULT_EXECUTABLE, "plan", "servers.csv", "tenants.csv", "--json", *arguments]
    result = subprocess.run(argv, cwd=directory, capture_output=True, text=True)
    return result.returncode, json.loads(result.stdout)


def write_inventory(directory, tenant_rows):
    (directory / "servers.csv").write_text(SERVERS)
    (directory / "tenants.csv").write_text(TENANT_HEADER + tenant_rows)


def test_example_plan_moves_every_tenant(tmp_path):
    status, plan = run_plan(EXAMPLE_DIRECTORY, "--moves-file", tmp_path / "moves.csv")
    moves = list(csv.DictReader((tmp_path / "moves.csv").read_text().splitlines()))
    assert (status, plan["move_count"]) == (0, len(moves))
    assert len({move["tenant"] for move in moves}) == plan["tenant_count"] == 240


def test_generated_inventory_has_the_requested_size(tmp_path):
    counts = ["--server-count", "30", "--tenant-count", "500", "--region-count", "4"]
    subprocess.run([DEFAULT_EXECUTABLE, "generate-inventory", tmp_path, *counts], check=True)
    _, plan = run_plan(tmp_path)
    assert plan["tenant_count"] == 500
    assert [region["server_count"] for region in plan["regions"]] == [10, 6, 7, 7]


@pytest.mark.parametrize(("file_count", "expected_spare_count"), [(400, 0), (600, 1)])
def test_plan_counts_spare_servers(tmp_path, file_count, expected_spare_count):
    write_inventory(tmp_path, f"t1,a,{file_count},0,\nt2,b,{file_count},0,\n")
    status, plan = run_plan(tmp_path)
    assert (status, plan["spare_server_count"]) == (0, expected_spare_count)


def generate_postgres_region(directory):
    options = ["--server-count=40", "--tenant-count=4000", "--region-count=1", "--driver=postgres"]
    argv = [DEFAULT_EXECUTABLE, "generate-inventory", directory, *options, "--spare-capacity=0.05"]
    subprocess.run(argv, check=True)


def test_deadline_prints_limits_and_spares_with_which_the_plan_meets_it(tmp_path):
    generate_postgres_region(tmp_path)
    hook = "--conversion-seconds=1800"
    assert run_plan(tmp_path, hook)[1]["duration_seconds"] > 20 * 3600
    status, plan = run_plan(tmp_path, hook, "--deadline=4h")
    (region,) = plan["regions"]
    assert status == 0
    assert 3 * 3600 < plan["duration_seconds"] <= 4 * 3600
    assert 5 < region["max_unavailable"] <= region["max_draining"] < 10
    assert region["spare_server_count"] > 0
    assert 0.1 < region["spare_capacity"] < 0.25


def test_deadline_shorter_than_one_conversion_fails_with_the_fastest_plan(tmp_path):
    write_inventory(tmp_path, "t1,a,10,0,\nt2,b,10,0,\n")
    status, plan = run_plan(tmp_path, "--conversion-seconds=1800", "--deadline=10m")
    assert status == 1
    assert plan["duration_seconds"] == pytest.approx(1800, abs=10)


@pytest.mark.parametrize(
    "arguments", [["--deadline=soon"], ["--deadline=0h"], ["--deadline=1h", "--max-unavailable=2"]]
)
def test_plan_rejects_an_invalid_deadline(tmp_path, arguments):
    write_inventory(tmp_path, "t1,a,1,0,\n")
    assert run_plan(tmp_path, *arguments)[0] == 2


def test_plan_without_files_uses_the_running_fleet_and_its_measured_hook(create_cluster):
    cluster = create_cluster(3, hooks={"slow": ["sleep", "5"]})
    for server in ("db-0", "db-1"):
        cluster.create_tenants(server, count=3)
    assumed = cluster.run_json("plan", "--hook=slow")
    assert (assumed["tenant_count"], assumed["regions"][0]["measured_rates"]) == (6, {})

    cluster.run_json("rebuild", "db-2", "--hook=slow")

    def read_measured_plan():
        plan = cluster.run_json("plan", "--hook=slow")
        return "conversion_seconds" in plan["regions"][0]["measured_rates"] and plan

    plan = wait_until(read_measured_plan, "the conversion's duration is stored")
    assert plan["duration_seconds"] >= 3 * 5 > assumed["duration_seconds"]
    dry_run = cluster.run_json("rebuild", "db-0", "db-1", "db-2", "--hook=slow", "--dry-run")
    assert dry_run["duration_seconds"] == pytest.approx(plan["duration_seconds"], rel=0.2)
    assert cluster.run_command("plan", "--hook=unknown").returncode == 2


def test_plan_reports_a_pinned_tenant(tmp_path):
    write_inventory(tmp_path, "t1,a,1,0,true\n")
    status, plan = run_plan(tmp_path)
    assert status == 1
    assert "t1" in plan["regions"][0]["blocked_reason"]


@pytest.mark.parametrize(
    ("tenant_rows", "expected_text"),
    [("t1,c,1,0,\n", "'c'"), ("t1,a,1,0,\nt1,b,1,0,\n", "twice"), ("t1,a,-1,0,\n", "file_count")],
)
def test_plan_rejects_invalid_tenants(tmp_path, tenant_rows, expected_text):
    write_inventory(tmp_path, tenant_rows)
    status, error = run_plan(tmp_path)
    assert status == 2
    assert expected_text in error["message"]
