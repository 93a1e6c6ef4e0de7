"""extended-3: a process is found while it executes its program, and a duplicate is harmless."""

import contextlib
import sys
from subprocess import PIPE

import psutil
import pytest

from tenantshift.launcher.processes import find_processes, is_process_running, stop_named_processes
from tenantshift.launcher.state import StateDirectory
from tests.unit.launcher.test_reused_pids import find_by_argv, find_by_flags


@pytest.fixture
def state(tmp_path):
    return StateDirectory(tmp_path)


@contextlib.contextmanager
def run_member(state, name="db-0-0"):
    flags = [f"--credentials-file={state.credentials_file}", f"--name={name}"]
    argv = [sys.executable, "-uc", "import sys; print(); sys.stdin.read()", *flags]
    with psutil.Popen(argv, stdin=PIPE, stdout=PIPE) as child:
        child.stdout.readline()
        yield child


@pytest.mark.parametrize("find_process", [find_by_flags, find_by_argv])
def test_process_is_found_during_its_exec(find_process, state, monkeypatch):
    """Linux shows an empty command line until it has loaded the new program."""
    read_argv, results = psutil.Process.cmdline, [[], []]
    with run_member(state) as child:

        def read_late_argv(process):
            return results.pop() if process.pid == child.pid and results else read_argv(process)

        monkeypatch.setattr(psutil.Process, "cmdline", read_late_argv)
        assert find_process(state, child.args).pid == child.pid


@pytest.mark.parametrize("find_process", [find_by_flags, find_by_argv])
def test_search_continues_after_a_missing_stat_file(find_process, state, monkeypatch):
    """ci-10: another process has exited, and its PID has been reused."""
    read_argv = psutil.Process.cmdline
    with run_member(state) as child:

        def read_own_argv(process):
            if process.pid != child.pid:
                raise FileNotFoundError
            return read_argv(process)

        monkeypatch.setattr(psutil.Process, "cmdline", read_own_argv)
        assert find_process(state, child.args).pid == child.pid


def test_older_process_is_found_and_its_duplicate_is_stopped_with_it(state):
    with (
        run_member(state) as first,
        run_member(state) as second,
        run_member(state, "db-1-0") as other,
    ):
        assert find_processes(state)["db-0-0"].pid == first.pid
        stop_named_processes(state, ["db-0-0"])
        assert list(map(is_process_running, (first, second, other))) == [False, False, True]
