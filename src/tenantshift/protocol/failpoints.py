"""Named locations where a test injects a crash, a pause or a delay.

Failpoints are inactive unless the process has `--failpoint-directory`. To arm one, atomically
create a file with the failpoint's name in that directory, containing `kill` (SIGKILL), `stop`
(SIGSTOP) or `sleep SECONDS` (blocks the process). The first process that reaches the failpoint
renames the file to `NAME.hit.PID` and performs the action, so each file triggers once.

At `reach_task_failpoint`, the action can also be `suspend`. Only the calling task then waits, until
the renamed file is emptied.
"""

import asyncio
import os
import signal
import time
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path

SUSPEND_POLL_INTERVAL_SECONDS = 0.005

_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}

_directory: Path | None = None


def enable_failpoints(directory: Path) -> None:
    global _directory
    _directory = directory


def _get_claimed_path(armed_path: Path) -> Path:
    return Path(f"{armed_path}.hit.{os.getpid()}")


def _trigger_armed_file(armed_path: Path) -> bool:
    """Return whether the action is `suspend`, which the caller performs."""
    try:
        claimed_path = armed_path.rename(_get_claimed_path(armed_path))
    except FileNotFoundError:
        return False
    action, _, argument = claimed_path.read_text().strip().partition(" ")
    if action == "sleep":
        time.sleep(float(argument))
    elif action != "suspend":
        signal.raise_signal(_SIGNALS[action])
    return action == "suspend"


failpoint_handler: ContextVar[Callable[[str], None] | None] = ContextVar(
    "failpoint_handler", default=None
)
"""The simulation sets one handler for each simulated process."""


def reach_failpoint(name: str) -> None:
    handler = failpoint_handler.get()
    if handler is not None:
        handler(name)
    elif _directory is not None and _trigger_armed_file(_directory / name):
        raise ValueError(f"failpoint {name} does not support the action suspend")


async def reach_task_failpoint(name: str) -> None:
    """Like `reach_failpoint`, but also supports `suspend`. No other action yields to the loop."""
    if _directory is None:
        reach_failpoint(name)
    elif _trigger_armed_file(_directory / name):
        while _get_claimed_path(_directory / name).read_text():
            await asyncio.sleep(SUSPEND_POLL_INTERVAL_SECONDS)
