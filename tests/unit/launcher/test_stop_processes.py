from subprocess import PIPE

import psutil

from tenantshift.launcher.processes import stop_processes


def test_process_that_reuses_the_pid_of_a_stopped_one_is_not_signalled():
    with psutil.Popen(["true"]) as child:
        exited = psutil.Process(child.pid)
    assert not exited.is_running()
    with psutil.Popen(["cat"], stdin=PIPE) as unrelated:
        exited._pid = unrelated.pid
        stop_processes([exited])
    assert unrelated.wait() == 0
