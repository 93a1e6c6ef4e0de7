"""Creates an import's empty database, from a cached template if its schema has been seen before."""

import asyncio
import weakref
from collections import Counter

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.databases import TEMPLATE_PREFIX
from tenantshift.postgres.schema.restore import SchemaRestorer
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.transfer.messages import CreateDatabase
from tenantshift.postgres.usage import UsageTracker
from tenantshift.protocol.errors import BudgetExceededError

MAX_TEMPLATE_COUNT = 8
IDLE_TIMEOUT_SECONDS = 15.0


class TemplateCache:
    """A template is a file-level copy of a restored and verified schema, before it had any rows.

    Templates count against the file budget, so they exist only while moves keep using them.
    """

    def __init__(self, server: PostgresServer, ledger: LocalLedger, usage: UsageTracker) -> None:
        self._server = server
        self._restorer = SchemaRestorer(server)
        self._ledger = ledger
        self._usage = usage
        self._templates: set[str] = set()
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._user_counts: Counter[str] = Counter()
        self._last_use_times: dict[str, float] = {}  # also of schemas without a template

    def add_templates(self, names: list[str]) -> None:
        """Take over the templates of the previous primary."""
        self._templates.update(names)
        self._last_use_times |= dict.fromkeys(names, asyncio.get_running_loop().time())

    async def create_database(self, database: str, step: CreateDatabase) -> None:
        template = TEMPLATE_PREFIX + step.schema.fingerprint
        self._user_counts[template] += 1
        try:
            async with self._locks.setdefault(template, asyncio.Lock()):
                if template not in self._templates:
                    return await self._restore_database(database, template, step)
            return await self._server.execute(
                step.properties.build_create_statement(database, template)
            )
        finally:
            self._user_counts -= Counter([template])
            self._last_use_times[template] = asyncio.get_running_loop().time()

    async def drop_idle_templates(self, idle_seconds: float = IDLE_TIMEOUT_SECONDS) -> None:
        now = asyncio.get_running_loop().time()
        for template, used_at in list(self._last_use_times.items()):
            if now - used_at < idle_seconds or self._user_counts[template]:
                continue
            self._last_use_times.pop(template, None)
            if template in self._templates:
                self._templates.remove(template)
                async with self._locks.setdefault(template, asyncio.Lock()):
                    await self._usage.drop_database(template)

    async def _restore_database(self, database: str, template: str, step: CreateDatabase) -> None:
        properties, footprint = step.properties, step.footprint
        await self._server.execute(properties.build_create_statement(database, "template0"))
        await self._restorer.restore_schema(database, step.schema, properties.client_encoding)
        is_shared = template in self._last_use_times or self._user_counts[template] > 1
        if not is_shared or len(self._templates) >= MAX_TEMPLATE_COUNT:
            return
        try:  # A template must not take the capacity that the next import needs.
            self._ledger.check_capacity(self._usage.get_usage() + footprint + footprint)
        except BudgetExceededError:
            return
        with self._usage.count_pending_files(footprint):
            statement = properties.build_create_statement(template, database)
            await self._server.execute(f"{statement} ALLOW_CONNECTIONS false")
            self._templates.add(template)
            await self._usage.measure_database(template)
