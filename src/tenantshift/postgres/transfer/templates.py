"""Creates an import's empty database, from a cached template if its schema has been seen before."""

import asyncio
import contextlib
import weakref
from collections import Counter
from collections.abc import Iterator

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.databases import TEMPLATE_PREFIX
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.restore import SchemaRestorer
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.transfer.messages import BeginImport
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
        self._inventory_hashes: dict[str, bytes] = {}  # by template
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._user_counts: Counter[str] = Counter()
        self._last_use_times: dict[str, float] = {}  # also of schemas without a template

    def add_templates(self, names: list[str]) -> None:
        """Take over the templates of the previous primary."""
        self._templates.update(names)
        self._last_use_times |= dict.fromkeys(names, asyncio.get_running_loop().time())

    async def copy_predicted_template(self, database: str, step: BeginImport) -> str | None:
        """Return the template, if there is one. `create_database` undoes a wrong prediction."""
        for template in self._templates:
            if self._inventory_hashes.get(template) == step.inventory_hash:
                with self._retain_template(template):
                    await self._copy_template(database, template, step)
                return template
        return None

    async def create_database(
        self,
        database: str,
        step: BeginImport,
        schema: SchemaDefinition,
        copied_template: str | None,
    ) -> None:
        template = TEMPLATE_PREFIX + schema.fingerprint
        if template == copied_template:
            return
        with self._retain_template(template):
            if copied_template:
                await self._usage.drop_database(database)
            async with self._locks.setdefault(template, asyncio.Lock()):
                if template not in self._templates:
                    await self._restore_database(database, template, step, schema)
                    return
            await self._copy_template(database, template, step)

    async def _copy_template(self, database: str, template: str, step: BeginImport) -> None:
        await self._server.execute(step.properties.build_create_statement(database, template))

    @contextlib.contextmanager
    def _retain_template(self, template: str) -> Iterator[None]:
        self._user_counts[template] += 1
        try:
            yield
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
                self._inventory_hashes.pop(template, None)
                async with self._locks.setdefault(template, asyncio.Lock()):
                    await self._usage.drop_database(template)

    async def _restore_database(
        self, database: str, template: str, step: BeginImport, schema: SchemaDefinition
    ) -> None:
        properties, footprint = step.properties, step.footprint
        await self._server.execute(properties.build_create_statement(database, "template0"))
        await self._restorer.restore_schema(database, schema, properties.client_encoding)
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
            self._inventory_hashes[template] = step.inventory_hash
            await self._usage.measure_database(template)
