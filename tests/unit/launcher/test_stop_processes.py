from subprocess import PIPE

import psutil

from tenantshift.launcher.processes import is_process_running, stop_processes


def test_process_that_reuses_the_pid_of_a_stopped_one_is_not_signalled():
    with psutil.Popen(["true"]) as child:
        exited = psutil.Process(child.pid)
    assert not exited.is_running()
    with psutil.Popen(["cat"], stdin=PIPE) as unrelated:
        exited._pid = unrelated.pid
        stop_processes([exited])
    assert unrelated.wait() == 0


def test_process_whose_stat_file_vanishes_has_stopped(monkeypatch):
    def raise_missing_file(*_, **__):
        raise FileNotFoundError

    with psutil.Popen(["true"]) as child:
        exited = psutil.Process(child.pid)
    monkeypatch.setattr(psutil.Process, "is_running", raise_missing_file)
    stop_processes([exited])
    assert not is_process_running(exited)
