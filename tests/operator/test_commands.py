"""The command line and the launcher, on real clusters."""

import contextlib
import json
import os
import pty
import signal
import socket
import stat
import subprocess

import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE, write_fleet_file
from tenantshift.verification.polling import wait_until
from tests.support.cluster import create_fleet


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(2, app_server_count=1)


def run_on_terminal(cluster, answer, *arguments):
    controller, terminal = pty.openpty()
    os.write(controller, f"{answer}\n".encode())
    command = [DEFAULT_EXECUTABLE, *arguments]
    exit_code = subprocess.call(command, env=cluster.environment, stdin=terminal, stderr=terminal)
    os.close(terminal)
    os.close(controller)
    return exit_code


def test_deletion_asks_first_on_a_terminal(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    assert run_on_terminal(cluster, "n", "tenant", "delete", tenant) == 1
    assert tenant in cluster.get_tenants()
    assert run_on_terminal(cluster, "y", "tenant", "delete", tenant) == 0
    assert tenant not in cluster.get_tenants()


def test_repeated_commands_succeed(cluster):
    for command_line in (
        "tenant create repeated --server db-0",
        "move repeated --to db-1",
        "cordon db-0",
        "uncordon db-0",
        "tenant delete repeated",
    ):
        assert [cluster.run_command(*command_line.split()).returncode for _ in range(2)] == [0, 0]
    assert len(cluster.list_moves(tenant="repeated")) == 1


def test_dry_run_prints_the_plan_and_changes_nothing(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    plan = cluster.run_json("drain", "db-0", "--dry-run")
    assert (tenant, "db-1") in {(move["tenant"], move["target"]) for move in plan["moves"]}
    assert cluster.get_servers()["db-0"]["state"] == "active"
    assert cluster.list_moves(tenant=tenant) == []


def test_seed_file_with_a_bad_row_creates_nothing(cluster):
    path = cluster.directory / "bad.csv"
    path.write_text("name,server,file_count,size_bytes\nfirst,db-0,1,1\nsecond,db-9,1,1\n")
    result = cluster.run_command("tenant", "seed", path)
    assert result.returncode == 2
    assert "tenant second has unknown server db-9" in result.stderr
    assert "first" not in cluster.get_tenants()


@pytest.mark.parametrize(
    "command_line",
    [
        "drain --selector platfrom=old",
        "server set db-0 --load-weight nan",
        "server delete-copy db-0 acme",
        "status --ca-file missing.pem",
    ],
)
def test_bad_value_is_named_in_the_error(cluster, command_line):
    result = cluster.run_command(*command_line.split())
    assert result.returncode == 2
    assert command_line.split()[-1] in result.stderr


def test_live_copy_is_not_deleted(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    copy = f"{tenant}.1"
    assert cluster.run_command("server", "delete-copy", "db-1", copy).returncode == 2
    assert cluster.run_command("server", "delete-copy", "db-0", copy, "--yes").returncode == 1
    assert cluster.run_command("server", "delete-copy", "db-1", copy, "--yes").returncode == 0
    cluster.assert_seeded_rows([tenant])


def test_restart_stops_no_member_while_another_is_down(create_cluster):
    cluster = create_cluster(1, app_server_count=0, server_defaults={"replica_count": 3})
    cluster.get_process("db-0-2").kill()
    process = cluster.get_process("db-0-0").find_process()
    assert cluster.run_command("restart", "db-0-0").returncode == 1
    assert process.is_running()
    assert cluster.run_json("restart", "db-0-0", "db-0-2")["restarted"] == ["db-0-0", "db-0-2"]


def test_operation_outlives_its_command_and_a_wait_outlives_the_orchestrators(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    cluster.run_json("region", "pause")
    with cluster.start_command("move", tenant, "--to", "db-1") as interrupted:
        operation_id = interrupted.stderr.readline().split()[1].rstrip(".")
        interrupted.send_signal(signal.SIGTERM)
    assert cluster.run_command("wait", operation_id, "--timeout", 0.1).returncode == 1

    with cluster.start_command("wait", operation_id, "--json") as waiting:
        cluster.run_json("down", "orchestrator")
        next(line for line in waiting.stderr if "Still waiting" in line)
        cluster.start()
        cluster.run_json("region", "resume")
        output, _ = waiting.communicate()
    assert (waiting.returncode, json.loads(output)["state"]) == (0, "succeeded")


def test_up_and_down_recognize_a_process_that_was_restarted_from_its_argv(cluster):
    assert stat.S_IMODE((cluster.state_directory / "cluster.json").stat().st_mode) == 0o600
    (tenant,) = cluster.create_tenants("db-0")
    restarted, killed = cluster.get_processes("db_server")
    restarted.restart()
    killed.kill()
    assert cluster.run_json("up")["started"] == [killed.name]
    restarted.pause()
    cluster.stop()
    assert not any(process.is_running() for process in cluster.get_processes())
    cluster.start()
    cluster.assert_seeded_rows([tenant])


def test_up_applies_fleet_file_edits_and_keeps_changes_made_by_commands(create_cluster):
    cluster = create_cluster(1, app_server_count=0, server_defaults={"byte_budget": 10**9})
    cluster.run_json("server", "add", "added", "--label", "rack=r1")
    cluster.run_json("server", "set", "db-0", "--max-inbound-moves", 1)
    cluster.stop()
    fleet = create_fleet(2, app_server_count=0, server_defaults={"file_budget": 9000})
    write_fleet_file(cluster.fleet_file, fleet)
    cluster.start()
    servers = cluster.get_servers()
    assert servers.keys() == {"db-0", "db-1", "added"}
    assert (servers["db-0"]["max_inbound_moves"], servers["db-0"]["file_budget"]) == (1, 9000)
    assert servers["db-0"]["byte_budget"] is None
    assert [server["name"] for server in cluster.run_json("servers", "-l", "rack=r1")] == ["added"]

    assert cluster.run_command("server", "add", "added", "--label", "rack=r2").returncode == 1
    member = cluster.get_process("added-0")
    cluster.run_json("server", "remove", "added")
    assert not member.is_running()
    assert cluster.run_json("server", "add", "added")["incarnation"] == 2


def test_rebuild_runs_a_hook_that_is_relative_to_the_fleet_file(create_cluster):
    cluster = create_cluster(2, app_server_count=0, hooks={"convert": ["./convert.sh"]})
    script = cluster.directory / "convert.sh"
    script.write_text('#!/bin/sh\necho "$TENANTSHIFT_SERVER" > converted\n')
    script.chmod(0o755)
    cluster.run_json("rebuild", "db-1", "--hook", "convert")
    assert (cluster.directory / "converted").read_text() == "db-1\n"


def test_supervisor_restarts_a_killed_process_and_stops_all_on_sigterm(create_cluster):
    cluster = create_cluster(1, app_server_count=0, start=False)
    with cluster.start_command("supervise", cluster.fleet_file) as supervisor:
        try:
            assert supervisor.stdout.readline().startswith("Started")
            wait_until(lambda: cluster.get_servers().get("db-0", {}).get("healthy"), "db-0 is up")
            cluster.get_process("db-0-0").kill()
            wait_until(cluster.get_process("db-0-0").is_running, "db-0-0 was restarted")
        finally:
            supervisor.terminate()
            supervisor.communicate()
    assert supervisor.returncode == 0
    assert not any(process.is_running() for process in cluster.get_processes())


def test_supervisor_restarts_a_process_while_another_command_waits(create_cluster):
    """deploy-2: `restart` waits for the paused orchestrator."""
    cluster = create_cluster(1, orchestrator_count=1, app_server_count=1)
    (orchestrator,) = cluster.get_processes("orchestrator")
    with cluster.start_command("supervise", cluster.fleet_file) as supervisor:
        try:
            assert supervisor.stdout.readline().startswith("Started")
            with contextlib.ExitStack() as stack:
                with orchestrator.keep_paused():
                    command = cluster.start_command("restart", "db-0-0", "--timeout", 1000)
                    stack.enter_context(command)
                    stack.callback(command.kill)
                    assert any(line.startswith("Waiting") for line in command.stderr)
                    (app_server,) = cluster.get_processes("app_server")
                    app_server.kill()
                    wait_until(app_server.is_running, "the app server was restarted")
                assert command.wait() == 0
        finally:
            supervisor.terminate()
            supervisor.communicate()


def test_demo_loses_no_write_and_removes_its_fleet(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    output = subprocess.check_output([DEFAULT_EXECUTABLE, "demo", "--json"], env=environment)
    report = json.loads(output)
    assert report["move_count"] > 0 and report["acknowledged_write_count"] > 0
    assert (report["lost_write_count"], report["violations"]) == (0, [])
    assert list(tmp_path.glob("tenantshift-*")) == []


def test_up_reports_a_process_that_exits(create_cluster):
    cluster = create_cluster(1, app_server_count=0)
    cluster.stop()
    port = int(cluster.get_process("db-0-0").url.rpartition(":")[2])
    with socket.create_server(("127.0.0.1", port)):
        result = cluster.run_command("up", cluster.fleet_file)
    assert result.returncode == 1
    assert "db-0-0 exited" in result.stderr
    assert "Address already in use" in result.stderr


def test_up_without_a_file_warns_that_the_fleet_file_was_edited(cluster):
    assert "has changed" not in cluster.run_command("up").stderr
    with cluster.fleet_file.open("a") as file:
        file.write("# edited\n")
    assert f"{cluster.fleet_file} has changed" in cluster.run_command("up").stderr
    cluster.run_command("up", cluster.fleet_file)
    assert "has changed" not in cluster.run_command("up").stderr
