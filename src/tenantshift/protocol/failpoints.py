"""Named locations where a test injects a crash, a pause or a delay.

Failpoints are inactive unless the process has `--failpoint-directory`. To arm one, atomically
create a file with the failpoint's name in that directory, containing `kill` (SIGKILL), `stop`
(SIGSTOP) or `sleep SECONDS` (blocks the process). The first process that reaches the failpoint
renames the file to `NAME.hit.PID` and performs the action, so each file triggers once.
"""

import os
import signal
import time
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path

_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}


_directory: Path | None = None


def enable_failpoints(directory: Path) -> None:
    global _directory
    _directory = directory


def _trigger_armed_file(armed_path: Path) -> None:
    try:
        claimed_path = armed_path.rename(f"{armed_path}.hit.{os.getpid()}")
    except FileNotFoundError:
        return
    action, _, argument = claimed_path.read_text().strip().partition(" ")
    if action == "sleep":
        time.sleep(float(argument))
    else:
        signal.raise_signal(_SIGNALS[action])


failpoint_handler: ContextVar[Callable[[str], None] | None] = ContextVar(
    "failpoint_handler", default=None
)
"""The simulation sets one handler for each simulated process."""


def reach_failpoint(name: str) -> None:
    handler = failpoint_handler.get()
    if handler is not None:
        handler(name)
    elif _directory is not None:
        _trigger_armed_file(_directory / name)
