import contextlib
import sys
from subprocess import PIPE

import psutil

from tenantshift.runtime.process_table import list_descendants, search_processes

# The process and its child each print their PID, and exit when standard input ends.
FORKING_PROGRAM = "import os; os.fork(); os.write(1, b'%d\\n' % os.getpid()); os.read(0, 1)"


@contextlib.contextmanager
def start_process_pair(*arguments):
    argv = [sys.executable, "-c", FORKING_PROGRAM, *arguments]
    with psutil.Popen(argv, stdin=PIPE, stdout=PIPE) as parent:
        yield parent, {int(parent.stdout.readline()) for _ in range(2)}


def test_descendants_of_several_processes_include_only_theirs():
    with start_process_pair() as first, start_process_pair() as second, start_process_pair():
        parents = first[0], second[0]
        expected_pids = (first[1] | second[1]) - {parent.pid for parent in parents}
        assert {process.pid for process in list_descendants(*parents)} == expected_pids
        assert expected_pids < {process.pid for process in list_descendants(psutil.Process())}


def test_search_sees_each_argument_unchanged(tmp_path):
    arguments = [f"{tmp_path} (a) b", "", "\udce9", ""]
    with start_process_pair(*arguments) as (_, expected_pids):
        matches = search_processes(lambda argv: argv[3:] == arguments)
        assert {process.pid for process in matches} == expected_pids
