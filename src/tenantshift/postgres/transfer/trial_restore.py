"""Finds changes that pg_dump omits, by restoring a schema into a temporary database.

Only a comparison with a new installation shows that a built-in object or a member of an extension
was altered. One successful trial covers every database in which those objects are the same.
"""

import asyncio
import hashlib
import re
from collections import defaultdict

from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.restricted.owners import read_acting_roles
from tenantshift.postgres.schema.analysis import SchemaAnalysis, SchemaCache
from tenantshift.postgres.schema.definition import (
    SchemaDefinition,
)
from tenantshift.postgres.schema.inventory import read_inventory
from tenantshift.postgres.schema.inventory_query import InventoryScope
from tenantshift.postgres.schema.properties import DatabaseProperties, read_properties
from tenantshift.postgres.schema.restore import UNDUMPED_CHANGE_FIX, SchemaMismatchError
from tenantshift.postgres.schema.schema_roles import SchemaRole, read_schema_roles
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.unsupported import refuse_unsupported_objects
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT
from tenantshift.postgres.transfer.lock_watchdog import open_watched_session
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


async def begin_trial_analysis(
    cache: SchemaCache, session: SqlSession, roles: list[SchemaRole]
) -> SchemaAnalysis:
    """`dump_trial_schema` ends the snapshot that this begins."""
    await session.execute(BEGIN_SNAPSHOT, f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
    return await cache.begin_analysis(session, roles)


async def dump_trial_schema(
    session: SqlSession, analysis: SchemaAnalysis, properties: DatabaseProperties
) -> SchemaDefinition:
    snapshot = await session.fetch_value("SELECT pg_export_snapshot()")
    timeout = f"--lock-wait-timeout={LOCK_TIMEOUT_SECONDS}s"
    schema = await analysis.read_definition(snapshot, properties, timeout)
    await session.execute("COMMIT")
    try:
        await analysis.check_unchanged()
    except SchemaChangedError as error:
        raise UnavailableError(str(error)) from None
    return schema


async def estimate_trial_footprint(usage: UsageTracker, database: str) -> Footprint:
    file_count = (await usage.measure_database(database)).file_count
    return Footprint(file_count, EMPTY_DATABASE.size_bytes + file_count * EMPTY_RELATION_BYTES)


class TrialRestorer:
    def __init__(
        self,
        server: PostgresServer,
        usage: UsageTracker,
        templates: TemplateCache,
        schemas: SchemaCache,
    ) -> None:
        self._schemas = schemas
        self._server = server
        self._usage = usage
        self._templates = templates
        self._lock = asyncio.Lock()
        self._restorable_hashes: set[bytes] = set()
        # By the roles, which a finding can name, and the fingerprint of the dump.
        self._mismatches = defaultdict[tuple[SchemaRole, ...], dict[str, Finding]](dict)

    async def find_restore_problems(self, session: SqlSession, database: str) -> list[Finding]:
        roles = await read_schema_roles(self._server, database)
        has_cast = await session.fetch_value(_OWN_CAST_QUERY)
        is_whole = has_cast or not session.is_superuser  # Commands alone reproduce less.
        scope = InventoryScope.CHANGED if is_whole else InventoryScope.UNDUMPED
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
        server, encoding = self._server, properties.client_encoding
        mismatches = self._mismatches[tuple(roles)]
        try:
            async with open_watched_session(server, database, encoding) as session:
                analysis = await begin_trial_analysis(self._schemas, session, roles)
                await refuse_unsupported_objects(server, session)
                schema = await dump_trial_schema(session, analysis, properties)
                names = [] if session.is_superuser else await read_acting_roles(session)
        except UnavailableError as error:
            problem = f"its schema cannot be dumped now: {error}"
            return Finding("warning", problem, "check again when no migration is running")
        except RefusedError as error:
            return Finding("error", f"a dump of its schema fails: {error}", "alter that object")
        try:
            if schema.fingerprint not in mismatches:
                await self._restore_schema(database, properties, schema, roles, names)
        except BudgetExceededError as error:
            problem = f"there is no capacity for a trial restore: {error}"
            return Finding("warning", problem, "check again when the server has fewer tenants")
        except RefusedError as error:
            problem = f"a trial restore of its schema fails: {error}"
            return Finding("error", problem, "alter or drop that object")
        return mismatches.get(schema.fingerprint)

    async def _restore_schema(
        self,
        database: str,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        roles: list[SchemaRole],
        acting_role_names: list[str],
    ) -> None:
        footprint = await estimate_trial_footprint(self._usage, database)
        restore = self._templates.restore_temporarily
        try:
            async with restore(properties, schema, footprint, acting_role_names) as session:
                await self._templates.verifier.verify_schema(session, schema, roles)
        except SchemaMismatchError as error:
            self._mismatches[tuple(roles)][schema.fingerprint] = Finding(
                "error", error.problem, UNDUMPED_CHANGE_FIX
            )
