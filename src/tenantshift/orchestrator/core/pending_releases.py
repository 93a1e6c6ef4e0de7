"""The moves whose outbound slot this process is about to release in the catalog."""

import contextlib
from collections.abc import Callable, Iterator


class PendingReleases:
    """Lets the scheduler queue the next admission behind the release, to share its commit."""

    def __init__(self) -> None:
        self.move_ids: set[str] = set()
        self._listeners: list[Callable[[], None]] = []

    def subscribe(self, listener: Callable[[], None]) -> None:
        self._listeners.append(listener)

    @contextlib.contextmanager
    def announce_release(self, move_id: str) -> Iterator[None]:
        self.move_ids.add(move_id)
        for listener in self._listeners:
            listener()
        try:
            yield
        finally:
            self.move_ids.discard(move_id)
