"""The copies that a usage report includes while the catalog may still reserve their capacity."""

import asyncio
from typing import NamedTuple

from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.types import CopyId

RETENTION_SECONDS = 30.0


class _Activation(NamedTuple):
    catalog_revision: int  # at least the one that admitted the copy
    time: float


class RecentActivations:
    """Forgetting a copy too early is safe: the catalog counts it twice until it is released."""

    def __init__(self) -> None:
        self._activations: dict[CopyId, _Activation] = {}
        self._released_revision = 0

    def add_copy(self, copy: CopyId, catalog_revision: int) -> None:
        activation = _Activation(catalog_revision, asyncio.get_running_loop().time())
        self._activations.setdefault(copy, activation)

    def observe_release(self, released_revision: int) -> None:
        self._released_revision = max(self._released_revision, released_revision)

    def list_copies(self, state: LedgerState) -> tuple[CopyId, ...]:
        """Return the added copies whose activation has taken effect in `state`."""
        expiry = asyncio.get_running_loop().time() - RETENTION_SECONDS
        while self._activations:
            copy, oldest = next(iter(self._activations.items()))
            if oldest.catalog_revision > self._released_revision and oldest.time > expiry:
                break
            del self._activations[copy]
        entries = map(state.copies.get, self._activations)
        return tuple(entry.copy for entry in entries if entry and entry.reservation is None)
