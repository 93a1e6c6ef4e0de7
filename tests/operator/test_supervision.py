"""`supervise` across `down`, upgrades and a full disk."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

import tenantshift
from tenantshift.cli.commands.cluster import _restart_exited_processes, stop_fleet
from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.processes import find_processes, is_process_running, stop_processes
from tenantshift.launcher.state import StateDirectory
from tenantshift.runtime.process_table import search_processes
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.support.mounts import mount_file_system


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, orchestrator_count=1, app_server_count=1, start=False)


@contextlib.contextmanager
def run_supervisor(cluster):
    with cluster.start_command("supervise", cluster.fleet_file) as supervisor:
        try:
            yield supervisor
        finally:
            supervisor.terminate()
            supervisor.communicate()


def assert_restarts(process):
    wait_until(process.is_running, f"{process.name} runs")
    process.kill()
    wait_until(process.is_running, f"{process.name} was restarted")


def test_process_that_down_has_stopped_is_not_restarted(cluster):
    cluster.start()
    (app_server,), member = cluster.get_processes("app_server"), cluster.get_process("db-0-0")
    with run_supervisor(cluster) as supervisor:
        assert supervisor.stdout.readline().startswith("Started")
        cluster.run_json("down", member.name)
        assert_restarts(app_server)
        assert not member.is_running()
        cluster.start()
        assert_restarts(member)


def test_supervisor_loads_a_new_installation(cluster, tmp_path):
    """ops-4: it would start the new release's processes with its own flags."""
    package = shutil.copytree(Path(tenantshift.__file__).parent, tmp_path / "tenantshift")
    cluster.environment["PYTHONPATH"] = str(tmp_path)
    with run_supervisor(cluster) as supervisor:
        assert supervisor.stdout.readline().startswith("Started")
        with (package / "launcher/layout.py").open("a") as file:
            file.write(
                "_build_argv = ProcessSpec.build_argv\n"
                "ProcessSpec.build_argv = lambda self: [*_build_argv(self), '--region=default']\n"
            )
        cluster.fleet_file.write_text("being edited")

        def has_new_flags():
            return "--region=default" in (cluster.state_directory / "cluster.json").read_text()

        wait_until(has_new_flags, "the supervisor has written the new release's flags")
        state = StateDirectory(cluster.state_directory)
        stop_processes([find_processes(state)["db-0-0"]])
        wait_until(cluster.get_process("db-0-0").is_running, "db-0-0 has the new flags")
        assert supervisor.poll() is None


def test_upgrade_replaces_the_supervisor_of_an_earlier_release(cluster, tmp_path):
    """ops-4: earlier releases neither reload nor open the supervisor file."""
    cluster.start()
    program = tmp_path / "tenantshift"
    program.write_text("import signal; print(flush=True); signal.pause()")
    argv = [sys.executable, "-P", str(program), "supervise", str(cluster.fleet_file)]
    with subprocess.Popen(argv, env=cluster.environment, stdout=subprocess.PIPE) as old:
        try:
            old.stdout.readline()
            shutil.copy(DEFAULT_EXECUTABLE, program)
            cluster.stop()
            assert psutil.Process(old.pid).status() == psutil.STATUS_STOPPED
            cluster.start()
            assert old.poll() is not None
            assert_restarts(cluster.get_process("db-0-0"))
        finally:
            old.kill()
            stop_processes(search_processes(argv.__eq__))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")
def test_supervisor_starts_on_a_full_disk(cluster):
    state = StateDirectory(cluster.state_directory)
    with mount_file_system(state.path, "--types=tmpfs", "--options=size=256m", "tmpfs"), cluster:
        (app_server,) = cluster.get_processes("app_server")
        cluster.stop()
        with (state.path / "filler").open("wb", 0) as file, pytest.raises(OSError) as failure:
            while True:
                file.write(bytes(1 << 20))
        assert failure.value.errno == errno.ENOSPC
        with run_supervisor(cluster):
            assert_restarts(app_server)
        assert find_processes(state) == {}


def test_supervisor_starts_with_the_last_settings_if_the_file_is_refused(cluster):
    with cluster:
        (app_server,) = cluster.get_processes("app_server")
    cluster.fleet_file.write_text("being edited")
    with run_supervisor(cluster) as supervisor:
        assert "Using the settings of the last `up`" in supervisor.stderr.readline()
        assert_restarts(app_server)


def test_up_continues_after_its_duplicate_of_a_running_process_has_exited(cluster, monkeypatch):
    """extended-3: another program starts the process between the search and the start of `up`."""
    cluster.start()
    state = StateDirectory(cluster.state_directory)
    (original,) = cluster.get_processes("catalog")
    pid = original.find_process().pid
    with state.acquire_lock():
        launcher = Cluster(state, read_deployment(state))
        with monkeypatch.context() as patch:
            patch.setattr("tenantshift.launcher.cluster.find_processes", lambda _: {})
            assert launcher.start_processes([original.name]) == [original.name]
        (record,) = (item for item in launcher.file.processes if item.name == original.name)
        duplicate = psutil.Process(record.pid)
        wait_until(lambda: not is_process_running(duplicate), "the duplicate has exited")

        launcher._check_processes()
        launcher.wait_until_healthy(180, print)

    assert record.pid == pid


def test_down_during_a_restart_by_the_supervisor_holds(cluster, monkeypatch):
    def start_processes_after_down(*arguments, **options):
        cluster.run_json("down")
        return start_processes(*arguments, **options)

    cluster.start()
    state, start_processes = StateDirectory(cluster.state_directory), Cluster.start_processes
    monkeypatch.setattr(Cluster, "start_processes", start_processes_after_down)

    _restart_exited_processes(Mock(state=state))

    assert not find_processes(state)
    assert state.list_stopped_names() == {process.name for process in cluster.get_processes()}


def test_down_of_one_process_stops_it_if_the_supervisor_has_just_restarted_it(cluster, monkeypatch):
    def mark_stopped_after_restart(state, names):
        _restart_exited_processes(Mock(state=state))
        assert process.is_running()
        mark_stopped(state, names)

    cluster.start()
    state, mark_stopped = StateDirectory(cluster.state_directory), StateDirectory.mark_stopped
    process = cluster.get_processes("app_server")[0]
    process.kill()
    monkeypatch.setattr(StateDirectory, "mark_stopped", mark_stopped_after_restart)

    stop_fleet(Mock(state=state), [process.name])

    assert process.name not in find_processes(state)
