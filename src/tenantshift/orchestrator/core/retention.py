"""Retention of finished moves."""

import asyncio
import contextlib

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.copy_history import HANDOFF_HISTORY, MIN_HANDOFFS_PER_TENANT
from tenantshift.catalog.keys import FINISHED_MOVES, generate_id, get_history_name
from tenantshift.catalog.store import MAX_READ_KEYS
from tenantshift.orchestrator.core.leases import Leases
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TRANSIENT_ERRORS

RETENTION_INTERVAL_SECONDS = 30.0


class Retention:
    """Deletes the finished moves beyond the configured age or count.

    It remembers the pages that it has counted, so a pass reads only what was added or expired.
    The count limit is therefore enforced to within one page.
    """

    def __init__(
        self,
        environment: Environment,
        settings: OrchestratorSettings,
        catalog: Catalog,
    ) -> None:
        self._environment = environment
        self._settings = settings
        self._catalog = catalog
        self._newest_counted_name: str | None = None
        self._counted_pages: list[tuple[str, int]] = []  # last name and size, newest page first

    async def run(self, leases: Leases) -> None:
        while True:
            await asyncio.sleep(RETENTION_INTERVAL_SECONDS)
            if leases.is_owner(FINISHED_MOVES.prefix):
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await self.delete_expired_records()

    async def delete_expired_records(self) -> None:
        await self._count_new_records()
        last_kept_name = self._find_last_kept_name()
        while page := await self._catalog.read_page(FINISHED_MOVES, after_name=last_kept_name):
            for move in page.values():
                if move.epoch % MIN_HANDOFFS_PER_TENANT == 0:  # Few moves then need a read.
                    await self._delete_expired_handoffs(move.tenant)
            await self._catalog.delete_records([FINISHED_MOVES[name] for name in page])

    async def _delete_expired_handoffs(self, tenant: str) -> None:
        entries = await self._catalog.read_table(HANDOFF_HISTORY, f"{tenant}/")
        names = sorted(entries, key=lambda name: entries[name].epoch)[:-MIN_HANDOFFS_PER_TENANT]
        oldest_time = self._environment.get_wall_time() - self._settings.history_max_age_seconds
        await self._catalog.delete_records(
            [HANDOFF_HISTORY[f"{tenant}/{n}"] for n in names if entries[n].time < oldest_time]
        )

    async def _count_new_records(self) -> None:
        counted_name, newest_name, pages = self._newest_counted_name, None, []
        page_size = min(MAX_READ_KEYS, self._settings.history_max_count)
        async for page in self._catalog.scan_pages(
            FINISHED_MOVES, page_size=page_size, before_name=counted_name
        ):
            if names := list(page):
                newest_name = newest_name or names[0]
                pages.append((names[-1], len(names)))
        self._newest_counted_name = newest_name or counted_name
        self._counted_pages[:0] = pages

    def _find_last_kept_name(self) -> str:
        oldest_time = self._environment.get_wall_time() - self._settings.history_max_age_seconds
        by_age = get_history_name(generate_id("move", oldest_time, self._environment.random))
        record_count = 0
        for index, (last_name, page_size) in enumerate(self._counted_pages):
            record_count += page_size
            if record_count >= self._settings.history_max_count or last_name > by_age:
                del self._counted_pages[index + 1 :]
                return min(last_name, by_age)
        return by_age
