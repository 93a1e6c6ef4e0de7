import csv
import json
import subprocess
from pathlib import Path

import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE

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
