"""Holds a campaign in one step of a server's staging, so that a fault hits that step."""

import contextlib
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

_STEP_TIMEOUT_SECONDS = 600


class StagingStep(StrEnum):
    ENTERING = "entering"
    COPYING = "copying"
    SYNCING = "syncing"
    CLOSING = "closing"
    CATCHING_UP = "catching_up"


_FAILPOINTS = {
    StagingStep.ENTERING: "server.after_unsynced_entered",
    StagingStep.COPYING: "server.before_import_staged",
    StagingStep.SYNCING: "instance.before_syncfs",
    StagingStep.CLOSING: "server.before_sync_finished",
    StagingStep.CATCHING_UP: "server.after_import_resumed",
}
"""A process of the staging server reaches each of these."""


@contextlib.contextmanager
def hold_staging_step(cluster: LocalCluster, directory: Path, step: StagingStep) -> Iterator[str]:
    """Yields the name of the next server that reaches `step`. `directory` has the failpoints."""
    name = _FAILPOINTS[step]
    for released in directory.glob(f"{name}.hit.*"):
        released.unlink()
    (directory / "armed").write_text("suspend")
    (directory / "armed").rename(directory / name)
    (marker,) = wait_until(
        lambda: list(directory.glob(f"{name}.hit.*")), f"{step=} is reached", _STEP_TIMEOUT_SECONDS
    )
    try:
        (server,) = (
            process.server
            for process in cluster.get_processes("db_server")
            if (running := process.find_process()) and marker.suffix == f".{running.pid}"
        )
        assert server is not None
        yield server
    finally:
        marker.write_text("")
