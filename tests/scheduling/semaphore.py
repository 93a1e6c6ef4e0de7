"""A counting semaphore that the test workers share."""

import contextlib
import fcntl
import time

POLL_INTERVAL_SECONDS = 0.02


class FileSemaphore:
    """Each unit is a lock on one byte of a file, so a worker that dies releases its units."""

    def __init__(self, path, unit_count):
        self._path = path
        self._unit_count = unit_count

    @contextlib.contextmanager
    def hold_units(self, count):
        """Waits for `count` units, or for all of them if there are fewer."""
        missing_count, free_offsets = min(count, self._unit_count), set(range(self._unit_count))
        with self._path.open("a") as file:
            # Only one worker collects units at a time, so two cannot wait for each other's.
            fcntl.flock(file, fcntl.LOCK_EX)
            while missing_count:
                for offset in sorted(free_offsets):
                    if missing_count and _try_lock(file, offset):
                        free_offsets.remove(offset)
                        missing_count -= 1
                if missing_count:
                    time.sleep(POLL_INTERVAL_SECONDS)
            fcntl.flock(file, fcntl.LOCK_UN)
            yield


def _try_lock(file, offset):
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except BlockingIOError:
        return False
    return True
