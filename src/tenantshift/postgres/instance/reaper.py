"""Runs Patroni, and ends its PostgreSQL with it. Patroni itself detaches the postmaster.

SIGTERM is a clean shutdown. SIGQUIT, which arrives when the supervisor dies, is an immediate one.
"""

import contextlib
import ctypes
import json
import os
import signal
import sys
import time

import psutil

from tenantshift.runtime.parent_death import build_child_argv

PATRONI_EXIT_TIMEOUT_SECONDS = 2.5
"""Patroni releases the leader lock before it exits. Without etcd it would retry for longer."""
POLL_INTERVAL_SECONDS = 0.02
RESTART_DELAY_SECONDS = 0.5
_PR_SET_CHILD_SUBREAPER = 36
_POSTMASTER_SIGNALS = {signal.SIGTERM: signal.SIGINT, signal.SIGQUIT: signal.SIGQUIT}
_SIGNALS = {signal.SIGCHLD, signal.SIGALRM, *_POSTMASTER_SIGNALS}


def _start_patroni() -> int:
    """Patroni closes inherited descriptors in its children, so paths name those of this process."""

    def replace_paths(text: str) -> str:
        return text.replace("/proc/self/fd/", f"/proc/{os.getpid()}/fd/")

    executable = replace_paths(sys.executable)
    environment = {name: replace_paths(value) for name, value in os.environ.items()}
    is_accessible = os.path.isdir(os.path.realpath(os.environ["INSTANCE_DIRECTORY"]))
    module = "patroni" if is_accessible else f"{__package__}.private_patroni"
    argv = build_child_argv([executable, "-S", "-P", "-m", module], signal.SIGTERM)
    return os.posix_spawnp(argv[0], argv, environment, setsigmask=())


def _rotate_etcd_hosts() -> None:
    """Patroni exits at its start unless the first host answers."""
    configuration = json.loads(os.environ["PATRONI_CONFIGURATION"])
    hosts = configuration["etcd3"]["hosts"]
    hosts.append(hosts.pop(0))
    os.environ["PATRONI_CONFIGURATION"] = json.dumps(configuration)


def _wait_for_signal(timeout_seconds: float) -> signal.Signals:
    """`sigtimedwait` returns an uninitialized result if its timeout ends during a SIGSTOP."""
    signal.setitimer(signal.ITIMER_REAL, timeout_seconds)
    return signal.Signals(signal.sigwait(_SIGNALS))


def _reap_children() -> list[int]:
    """Return the pids of the children that have exited."""
    pids = []
    with contextlib.suppress(ChildProcessError):
        while pid := os.waitpid(-1, os.WNOHANG)[0]:
            pids.append(pid)
    return pids


def _stop_children(patroni_pid: int | None, stop_signal: signal.Signals) -> None:
    if patroni_pid:
        os.kill(patroni_pid, signal.SIGTERM)
    signalled: set[tuple[int, signal.Signals]] = set()
    deadline = time.monotonic() + PATRONI_EXIT_TIMEOUT_SECONDS
    while pids := {child.pid for child in psutil.Process().children()}:
        for pid in pids - {patroni_pid}:
            if (pid, stop_signal) not in signalled:
                signalled.add((pid, stop_signal))
                os.kill(pid, _POSTMASTER_SIGNALS[stop_signal])
        if patroni_pid in pids and time.monotonic() > deadline:
            os.kill(patroni_pid, signal.SIGKILL)
        if _wait_for_signal(POLL_INTERVAL_SECONDS) == signal.SIGQUIT:
            stop_signal = signal.SIGQUIT
        _reap_children()


def run_patroni() -> None:
    """Restart Patroni while PostgreSQL continues. A slow etcd member can fail its start."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    patroni_pid: int | None = _start_patroni()
    while True:
        received = _wait_for_signal(RESTART_DELAY_SECONDS)
        if received == signal.SIGALRM:
            patroni_pid = patroni_pid or _start_patroni()
        elif received != signal.SIGCHLD:
            return _stop_children(patroni_pid, received)
        elif patroni_pid in _reap_children():
            patroni_pid = None
            _rotate_etcd_hosts()


if __name__ == "__main__":
    run_patroni()
