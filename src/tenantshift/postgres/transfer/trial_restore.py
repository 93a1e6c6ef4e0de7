"""Finds changes that pg_dump omits, by restoring a schema into a temporary database.

Only a comparison with a new installation shows that a built-in object or a member of an extension
was altered. One successful trial covers every database in which those objects are the same.
"""

import asyncio
import contextlib
import hashlib
import re

from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.schema.definition import (
    SchemaDefinition,
    build_definition,
    dump_schema,
    hash_inventory,
)
from tenantshift.postgres.schema.inventory import find_different_object, read_inventory
from tenantshift.postgres.schema.inventory_query import InventoryScope
from tenantshift.postgres.schema.properties import DatabaseProperties, read_properties
from tenantshift.postgres.schema.restore import UNDUMPED_CHANGE_FIX, SchemaMismatchError
from tenantshift.postgres.schema.schema_roles import SchemaRole, read_schema_roles
from tenantshift.postgres.schema.stamp import check_schema_stamp, read_schema_stamp
from tenantshift.postgres.schema.unsupported import refuse_unsupported_objects
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT
from tenantshift.postgres.transfer.lock_watchdog import LockWatchdog
from tenantshift.postgres.transfer.templates import TemplateCache
from tenantshift.protocol.errors import BudgetExceededError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import EMPTY_DATABASE, Finding
from tenantshift.protocol.types import Footprint

EMPTY_RELATION_BYTES = 16 << 10
LOCK_TIMEOUT_SECONDS = 5
INVENTORY_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '100ms'"
"""Printing definitions locks relations, and a longer wait could become a deadlock."""

# `initdb` creates or alters these objects in its last transactions, so they look changed.
_INITIAL_LINE = re.compile(r" plpgsql|^relation information_schema\.user_mappings ")
# A restore can apply a cast to an expression that is older than the cast.
_OWN_CAST_QUERY = """
SELECT true FROM pg_cast c WHERE oid >= 16384 AND NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype IN ('e', 'i'))
"""


class TrialRestorer:
    def __init__(
        self, server: PostgresServer, usage: UsageTracker, templates: TemplateCache
    ) -> None:
        self._server = server
        self._usage = usage
        self._templates = templates
        self._lock = asyncio.Lock()
        self._restorable_hashes: set[bytes] = set()
        self._mismatches: dict[bytes, Finding] = {}  # by the hash of the whole inventory

    async def find_restore_problems(self, session: SqlSession, database: str) -> list[Finding]:
        roles = await read_schema_roles(self._server, database)
        has_cast = await session.fetch_value(_OWN_CAST_QUERY)
        scope = InventoryScope.CHANGED if has_cast else InventoryScope.UNDUMPED
        await session.execute("BEGIN", INVENTORY_LOCK_TIMEOUT)
        lines = (await read_inventory(session, roles, scope)).get_lines()
        await session.execute("COMMIT")
        lines_hash = hashlib.sha256("\n".join(sorted(lines)).encode()).digest()
        if all(map(_INITIAL_LINE.search, lines)) or lines_hash in self._restorable_hashes:
            return []
        async with self._lock:
            if lines_hash not in self._restorable_hashes:
                if finding := await self._run_trial(database, roles):
                    return [finding]
                self._restorable_hashes.add(lines_hash)
        return []

    async def _run_trial(self, database: str, roles: list[SchemaRole]) -> Finding | None:
        properties = await read_properties(self._server, database)
        session = await self._server.open_session(database, properties.client_encoding)
        watchdog = LockWatchdog(self._server, session)
        try:
            with contextlib.closing(session):
                await watchdog.start()
                key, schema = await self._dump_schema(session, database, properties, roles)
        except (RefusedError, UnavailableError) as error:
            conflict = await watchdog.find_conflict()
            # pg_dump quotes the statement that has exceeded its timeout.
            if conflict or isinstance(error, UnavailableError) or "LOCK TABLE" in str(error):
                problem = f"its schema cannot be dumped now: {conflict or error}"
                return Finding("warning", problem, "check again when no migration is running")
            return Finding("error", f"a dump of its schema fails: {error}", "alter that object")
        finally:
            watchdog.close()
        try:
            if schema:
                await self._restore_schema(key, database, properties, schema, roles)
        except BudgetExceededError as error:
            problem = f"there is no capacity for a trial restore: {error}"
            return Finding("warning", problem, "check again when the server has fewer tenants")
        except RefusedError as error:
            problem = f"a trial restore of its schema fails: {error}"
            return Finding("error", problem, "alter or drop that object")
        return self._mismatches.get(key)

    async def _dump_schema(
        self,
        session: SqlSession,
        database: str,
        properties: DatabaseProperties,
        roles: list[SchemaRole],
    ) -> tuple[bytes, SchemaDefinition | None]:
        """Return the key in `_mismatches`, and the schema unless that has the key."""
        await session.execute(BEGIN_SNAPSHOT, f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
        snapshot = await session.fetch_value("SELECT pg_export_snapshot()")
        inventory = await read_inventory(session, roles)
        key = hash_inventory(inventory, properties) + repr(roles).encode()
        if key in self._mismatches:
            return key, None
        await refuse_unsupported_objects(self._server, session)
        stamp = await read_schema_stamp(session)
        timeout = f"--lock-wait-timeout={LOCK_TIMEOUT_SECONDS}s"
        encoding = properties.client_encoding
        script = await dump_schema(self._server, database, snapshot, encoding, timeout)
        schema = await build_definition(session, script, inventory, properties, roles)
        await session.execute("COMMIT")
        try:  # pg_dump prints definitions that are newer than the snapshot.
            await check_schema_stamp(
                session, stamp, lambda: find_different_object(session, roles, inventory)
            )
        except RefusedError as error:
            raise UnavailableError(str(error)) from None
        return key, schema

    async def _restore_schema(
        self,
        key: bytes,
        database: str,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        roles: list[SchemaRole],
    ) -> None:
        file_count = (await self._usage.measure_database(database)).file_count
        size_bytes = EMPTY_DATABASE.size_bytes + file_count * EMPTY_RELATION_BYTES
        try:
            await self._templates.try_restore(
                properties, schema, roles, Footprint(file_count, size_bytes)
            )
        except SchemaMismatchError as error:
            self._mismatches[key] = Finding("error", error.problem, UNDUMPED_CHANGE_FIX)
