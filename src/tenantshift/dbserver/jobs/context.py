"""What the jobs of one process share."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from tenantshift.dbserver.disk import Disk
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import CopyId


class Pacer:
    """Admits one batch of disk operations at a time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    @asynccontextmanager
    async def admit_batch(self) -> AsyncIterator[None]:
        async with self._lock:
            yield
        await asyncio.sleep(0)


@dataclass(frozen=True)
class JobContext:
    disk: Disk
    network: Network
    pacer: Pacer = field(default_factory=Pacer)
    copied_bytes: dict[CopyId, int] = field(default_factory=dict)  # by each running pull
