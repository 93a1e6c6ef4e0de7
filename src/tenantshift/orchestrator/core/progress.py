"""Counts the databases that this orchestrator's long requests have adopted or checked."""

import contextlib
from collections.abc import Iterator

from tenantshift.protocol.postgres_admin import ProgressView


class ProgressCounter:
    """Concurrent requests are added up. The counts return to 0 when the last one has ended."""

    def __init__(self) -> None:
        self.completed_count = 0
        self._total_count = self._task_count = 0

    @contextlib.contextmanager
    def track_task(self, database_count: int = 0) -> Iterator[None]:
        """The block adds its finished databases to `completed_count`."""
        self._task_count += 1
        self._total_count += database_count
        try:
            yield
        finally:
            self._task_count -= 1
            if not self._task_count:
                self.completed_count = self._total_count = 0

    def build_view(self) -> ProgressView:
        return ProgressView(completed_count=self.completed_count, total_count=self._total_count)
