"""A search finds a process whose PID belonged to another during an earlier search."""

import sys
from subprocess import PIPE

import psutil
import pytest

from tenantshift.launcher.processes import find_processes
from tenantshift.launcher.state import StateDirectory
from tenantshift.verification.endpoints import ProcessEntry
from tenantshift.verification.process import ClusterProcess


def find_by_flags(state, argv):
    return find_processes(state)["db-0-0"]


def find_by_argv(state, argv):
    entry = ProcessEntry("db-0-0", "agent", "default", "", argv=tuple(argv))
    return ClusterProcess(entry, state.path, {}).find_process()


@pytest.mark.parametrize("find_process", [find_by_flags, find_by_argv])
def test_process_with_a_reused_pid_can_be_killed(find_process, tmp_path, monkeypatch):
    state = StateDirectory(tmp_path)
    flags = [f"--credentials-file={state.credentials_file}", "--name=db-0-0"]
    argv = [sys.executable, "-uc", "print(); input()", *flags]
    with psutil.Popen(argv, stdin=PIPE, stdout=PIPE) as child:
        child.stdout.readline()
        with monkeypatch.context() as patch:  # psutil identifies a process by PID and start time.
            patch.setattr(psutil.Process, "_get_ident", lambda process: (process.pid, 1.0))
            find_process(state, argv)

        find_process(state, argv).kill()

        assert child.wait() == -9
