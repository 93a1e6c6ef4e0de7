"""Analyzes a source's schema once for all databases that have its fingerprint."""

import asyncio
import contextlib
import hashlib
import secrets
from collections import ChainMap, OrderedDict
from collections.abc import Hashable
from operator import countOf
from typing import Any, NamedTuple

from msgspec.structs import replace

from tenantshift.postgres.schema.definition import (
    SchemaDefinition,
    build_definition,
    dump_schema,
    has_replaceable_roles,
    is_plain_role_name,
)
from tenantshift.postgres.schema.features import read_required_features
from tenantshift.postgres.schema.fingerprint import FingerprintReader
from tenantshift.postgres.schema.inventory import (
    SchemaInventory,
    read_inventory,
)
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.reference_systems import build_reference_system_scripts
from tenantshift.postgres.schema.schema_roles import SchemaRole
from tenantshift.postgres.schema.stamp import (
    SchemaStamp,
    build_write_queries,
    check_schema_stamp,
    read_schema_stamp,
)
from tenantshift.postgres.schema.tables import SqlTable, read_tables
from tenantshift.postgres.schema.unsupported import refuse_unsupported_schema
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

MAX_CACHED_SCHEMA_COUNT = 16
"""The analysis of 600 tables takes about 5 MB."""

MAX_CACHED_FINGERPRINT_COUNT = 10_000
MAX_DUMP_WAIT_SECONDS = 3.0

# What a fingerprint covers and a stamp does not.
_CONTEXT_QUERY = """
SELECT oid, dattablespace, current_setting('client_encoding'),
    ARRAY(SELECT concat(oid, ' ', rolname) FROM pg_roles WHERE rolsuper ORDER BY 1),
    ARRAY(SELECT concat(oid, ' ', spcname) FROM pg_tablespace ORDER BY 1),
    ARRAY(SELECT oid FROM pg_class WHERE NOT relispopulated ORDER BY 1)
FROM pg_database WHERE datname = current_database()
"""
_TABLE_OIDS_QUERY = """
SELECT format('%I.%I', nspname, relname), c.oid
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'm')
"""
_FIRST_DUMP = "first dump"
"""A key among shared results, for an event that the first analysis sets when it has ended."""
_IS_INCOMPLETE = "is incomplete"
"""A key among shared results. The next analysis then reads its fingerprint, so it can add some."""

Results = dict[Hashable, Any]


class _Dump(NamedTuple):
    schema: SchemaDefinition
    role_names: list[str]
    has_replaceable_roles: bool


class SchemaCache:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._reader = FingerprintReader(server)
        self._results = OrderedDict[bytes, Results]()  # by fingerprint
        self._fingerprints = OrderedDict[str, bytes]()  # by `SchemaAnalysis.stamp_key`
        # After a failover, the same transaction IDs can stand for other changes.
        self._salt = secrets.token_bytes(16)

    async def begin_analysis(
        self, session: SqlSession, roles: list[SchemaRole], staged_key: str = ""
    ) -> "SchemaAnalysis":
        """`session` has a snapshot, whose schema the analysis describes.

        A database whose stamp has not changed since its last analysis keeps its fingerprint.
        The caller needs no dump of the schema that has `staged_key`.
        """
        stamp = await read_schema_stamp(session)
        context = await session.fetch_rows(_CONTEXT_QUERY)
        key = hashlib.sha256(repr((self._salt, stamp.values, roles, context)).encode()).hexdigest()
        fingerprint = self._fingerprints.get(key, b"")
        results, is_proven = self._results.get(fingerprint), False
        if key == staged_key and countOf(self._fingerprints.values(), fingerprint) <= 1:
            results = results or {}  # No other database would use the results.
        else:
            if is_proven := results is None or _IS_INCOMPLETE in results:
                fingerprint = await self._reader.read_fingerprint(session, roles)
            _store_bounded(self._fingerprints, key, fingerprint, MAX_CACHED_FINGERPRINT_COUNT)
            results = await self._provide_results(fingerprint)
        analysis = SchemaAnalysis(self._server, session, roles, stamp, key, results, is_proven)
        await analysis.read_writes()
        return analysis

    async def _provide_results(self, fingerprint: bytes) -> Results:
        results = self._results.get(fingerprint, {})
        _store_bounded(self._results, fingerprint, results, MAX_CACHED_SCHEMA_COUNT)
        if not results:
            results[_FIRST_DUMP] = asyncio.Event()
        else:  # A drain starts several moves at once. A lock can delay the first one.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(results[_FIRST_DUMP].wait(), MAX_DUMP_WAIT_SECONDS)
            results[_FIRST_DUMP].set()
        return results


def _store_bounded(cache: OrderedDict[Any, Any], key: Hashable, value: object, count: int) -> None:
    cache[key] = value
    cache.move_to_end(key)
    if len(cache) > count:
        cache.popitem(last=False)


class SchemaAnalysis:
    """PostgreSQL prints names and definitions from its newest catalogs, whatever the snapshot.

    So a result is valid only after `check_unchanged`. Other databases get it only if that has
    found no write to the catalogs at all, because a change that was reversed can have altered it.
    """

    def __init__(
        self,
        server: PostgresServer,
        session: SqlSession,
        roles: list[SchemaRole],
        stamp: SchemaStamp,
        stamp_key: str,
        shared_results: Results,
        is_proven: bool,
    ) -> None:
        """Without `is_proven`, only a stamp identifies the schema, and a tenant could forge one."""
        self._server = server
        self._session = session
        self.roles = roles
        self.stamp = stamp
        self.stamp_key = stamp_key
        """Identifies this state of this database's schema, until the generation ends."""
        self._is_proven = is_proven
        self._shared_results = shared_results
        self._own_results: Results = {}
        self._results = ChainMap(self._own_results, shared_results)
        self.attach_session(session)

    def attach_session(self, session: SqlSession) -> None:
        """Have `share_result` of `session`, which is on the same database, use the cache."""
        session.schema_results = self._results

    async def read_writes(self) -> None:
        session = self._session
        xid = await session.fetch_value("SELECT pg_snapshot_xmin(pg_current_snapshot())::xid")
        self._write_queries = build_write_queries(xid)
        self._initial_writes = await session.evaluate_queries(self._write_queries)
        self._checked_writes = self._initial_writes

    async def read_inventory(self) -> SchemaInventory:
        """The first call needs the snapshot."""
        if "inventory" not in self._results:
            await self._session.execute("SAVEPOINT inventory")  # Printing a view locks its tables.
            self._results["inventory"] = await read_inventory(self._session, self.roles)
            await self._session.execute("ROLLBACK TO inventory", "RELEASE inventory")
        inventory: SchemaInventory = self._results["inventory"]
        return inventory

    async def read_tables(self, session: SqlSession) -> dict[str, SqlTable]:
        """Return the tables without their sizes. `session` has the same snapshot."""
        if "tables" not in self._results:
            await session.execute("SAVEPOINT catalogs")  # Listing partitions locks them.
            self._results["tables"] = await read_tables(session)
            await session.execute("ROLLBACK TO catalogs", "RELEASE catalogs")
        oids = dict(await session.fetch_rows(_TABLE_OIDS_QUERY))
        return {name: replace(t, oid=oids[name]) for name, t in self._results["tables"].items()}

    async def read_definition(
        self, snapshot: str, properties: DatabaseProperties, *dump_options: str
    ) -> SchemaDefinition:
        """`snapshot` is the session's, and has been exported."""
        session, names = self._session, [role.name for role in self.roles]
        row_scripts = await build_reference_system_scripts(session)
        key = "dump", repr(properties.creation_options), *row_scripts.values()
        dump: _Dump | None = self._results.get(key)
        if dump and dump.role_names == names:
            return replace(dump.schema, required_features=await read_required_features(session))
        if dump and dump.has_replaceable_roles and all(map(is_plain_role_name, names)):
            return replace(
                dump.schema,
                required_features=await read_required_features(session),
                new_role_names=dict(zip(dump.role_names, names, strict=True)),
            )
        if not self._is_proven:  # A restore would run what these checks refuse.
            session.schema_results = None
            await refuse_unsupported_schema(session)
            self.attach_session(session)
        database, encoding = session.info.dbname, properties.client_encoding
        script = await dump_schema(self._server, database, snapshot, encoding, *dump_options)
        inventory = await self.read_inventory()
        schema = await build_definition(
            session, script, row_scripts, inventory, properties, self.roles
        )
        is_replaceable = await asyncio.to_thread(has_replaceable_roles, script, self.roles)
        self._results[key] = _Dump(schema, names, is_replaceable)
        return schema

    async def check_unchanged(self) -> None:
        """Raise `SchemaChangedError` after DDL. The session must have ended the snapshot.

        Catalogs that nothing has written to since the last check need no new stamp.
        """
        session, completed_results = self._session, dict(self._own_results)
        writes = await session.evaluate_queries(self._write_queries)
        if first_dump := self._shared_results.get(_FIRST_DUMP):
            first_dump.set()
        if writes == self._initial_writes:
            self._share_results(completed_results)
        elif writes != self._checked_writes:
            await check_schema_stamp(session, self.stamp)
            self._checked_writes = writes

    def _share_results(self, results: Results) -> None:
        if not results.keys() - self._shared_results.keys():
            return
        if self._is_proven:
            self._shared_results.update(results)
            self._shared_results.pop(_IS_INCOMPLETE, None)
        else:
            self._shared_results[_IS_INCOMPLETE] = True
