"""Arms the failpoints of `tenantshift.protocol.failpoints` in a running cluster."""

import contextlib

import psutil

from tenantshift.verification.polling import wait_until


class Failpoint:
    """Triggers once, in the first process that reaches it."""

    def __init__(self, directory, name, action):
        self._path = directory / name
        for marker in self._list_markers():
            marker.unlink()
        temporary_path = directory / f".{name}"
        temporary_path.write_text(action)
        temporary_path.rename(self._path)

    def wait_until_hit(self):
        """Returns the PID of the process that reached the failpoint."""
        (marker,) = wait_until(self._list_markers, f"failpoint {self._path.name} was reached")
        return int(marker.suffix.removeprefix("."))

    def is_hit(self):
        return bool(self._list_markers())

    def disarm(self):
        self._path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def keep_paused(self):
        """Waits until the action `stop` has paused a process, and resumes it on exit."""
        try:
            process = psutil.Process(self.wait_until_hit())
        finally:
            self.disarm()
        try:
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED, f"{process} has stopped")
            yield
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()

    @contextlib.contextmanager
    def keep_suspended(self):
        """Waits until the action `suspend` holds a task, and releases it on exit."""
        try:
            self.wait_until_hit()
            yield
        finally:
            self.disarm()
            for marker in self._list_markers():
                marker.write_text("")

    def _list_markers(self):
        return list(self._path.parent.glob(f"{self._path.name}.hit.*"))
