"""ci-15: A child does not run if its parent dies before it has a parent-death signal."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

KILL_PARENT = """
import os, sys, time

def kill_parent():
    os.kill(parent_pid := os.getppid(), 9)
    while os.getppid() == parent_pid:
        time.sleep(0.001)
"""
SETPRIV_WRAPPER = f"""#!{sys.executable}
{KILL_PARENT}
kill_parent()
os.execv({shutil.which("setpriv")!r}, sys.argv)
"""
PARENT_PROGRAM = """
import asyncio, os
from tenantshift.runtime.child_process import open_service_directory

with open_service_directory(os.getcwd()) as directory:
    asyncio.run(directory.run_child(["echo", "started"]))
"""
FORKING_PROGRAM = f"""
{KILL_PARENT}
import subprocess
from tenantshift.runtime.parent_death import create_parent_death_hook

if sys.argv[1] == "True":
    os.register_at_fork(after_in_child=kill_parent)
subprocess.run(["echo", "started"], preexec_fn=create_parent_death_hook())
"""


def run_program(source, *arguments, **options):
    """Return once every descendant has closed the pipes."""
    argv = [sys.executable, "-c", source, *arguments]
    return subprocess.run(argv, capture_output=True, text=True, timeout=120, **options)


@pytest.mark.parametrize("is_parent_killed", [False, True])
def test_child_of_setpriv_runs_only_with_its_parent(tmp_path, is_parent_killed):
    if is_parent_killed:
        (tmp_path / "setpriv").write_text(SETPRIV_WRAPPER)
        (tmp_path / "setpriv").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}{os.pathsep}{os.environ['PATH']}"}

    result = run_program(PARENT_PROGRAM, cwd=tmp_path, env=environment)

    assert result.stdout == ("" if is_parent_killed else "started\n"), result.stderr
    assert result.returncode == (-signal.SIGKILL if is_parent_killed else 0), result.stderr


@pytest.mark.parametrize(
    ("is_parent_killed", "expected"), [(False, (0, "started\n")), (True, (-signal.SIGKILL, ""))]
)
def test_forked_child_runs_only_with_its_parent(is_parent_killed, expected):
    result = run_program(FORKING_PROGRAM, str(is_parent_killed))
    assert (result.returncode, result.stdout) == expected, result.stderr
