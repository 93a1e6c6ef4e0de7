"""Creates an import's empty database, from a cached template if a similar schema is recent."""

import asyncio
import contextlib
import secrets
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import structlog

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.lifecycle.copies import build_rename_statements
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.restricted.database import grant_creation, prepare_creation
from tenantshift.postgres.restricted.login import drop_unused_logins, open_login_sessions
from tenantshift.postgres.restricted.restore import LoginRestore
from tenantshift.postgres.schema.catalog_statistics import (
    analyze_grown_catalogs,
    prepare_template_statistics,
)
from tenantshift.postgres.schema.definition import RestoreEntry, SchemaDefinition
from tenantshift.postgres.schema.features import read_features
from tenantshift.postgres.schema.patch import PatchBase
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.relation_oids import (
    read_relation_oids,
    release_oids,
    reserve_oids,
    skip_former_oids,
)
from tenantshift.postgres.schema.restore import SchemaRestorer, SchemaVerifier
from tenantshift.postgres.schema.schema_roles import (
    SchemaRole,
    replace_owners_in_batches,
    replace_roles,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.state.names import TEMPLATE_PREFIX
from tenantshift.postgres.transfer.file_copies import may_copy_files
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.messages import BeginImport
from tenantshift.protocol.errors import (
    BudgetExceededError,
    FailureCause,
    RefusedError,
    TenantshiftError,
)
from tenantshift.protocol.preflight import find_missing_features
from tenantshift.protocol.types import Footprint

MAX_TEMPLATE_COUNT = 8
MAX_PATCHED_FRACTION = 0.4
"""Of the new schema's entries. A patch runs in one session, and a whole restore in several."""
IDLE_TIMEOUT_SECONDS = 15.0
BUSY_SERVER_IDLE_TIMEOUT_SECONDS = 180.0
"""Longer than the gap between two drains, because a restore there is slow and delays tenants."""


logger = structlog.get_logger()


class _RecentSchema(NamedTuple):
    creation_options: dict[str, str]
    digests: set[bytes]


@dataclass
class _Template:
    fingerprint: str
    base: PatchBase
    role_oids: list[int]  # of the tenant that it was restored for
    inventory_hash: bytes | None  # None once another schema has had the same inventory
    relation_oids: set[int]
    spare: asyncio.Task[str | None] | None = None  # creates a copy for the next import
    use_count: int = 0

    async def remove_spare(self) -> str | None:
        spare, self.spare = self.spare, None
        return await spare if spare else None

    def has_former_oid(self, step: BeginImport) -> bool:
        return not self.relation_oids.isdisjoint(step.former_oids)

    def map_roles(self, roles: list[SchemaRole]) -> dict[int, int] | None:
        """Return None if a role would be both replaced and introduced, which could clash.

        The lists can end with roles that the schema does not name, such as a temporary table's.
        """
        pairs = zip(self.role_oids, roles, strict=False)
        new_oids = {oid: role.oid for oid, role in pairs if oid != role.oid}
        return None if new_oids.keys() & new_oids.values() else new_oids


class TemplateCache:
    """A template is a restored and verified schema that has never had any rows.

    Templates count against the file budget, so they exist only while moves keep using them.
    """

    def __init__(
        self, server: PostgresServer, ledger: LocalLedger, usage: UsageTracker, pacer: ImportPacer
    ) -> None:
        self._server = server
        self.restorer = SchemaRestorer(server, usage.has_traffic, pacer.admit_statement)
        self.verifier = SchemaVerifier(server)
        self._pacer = pacer
        self._creation_lock = asyncio.Lock()
        self._drop_lock = asyncio.Lock()
        self._ledger = ledger
        self._usage = usage
        self._templates: dict[str, _Template] = {}
        self._recent_schemas: dict[str, _RecentSchema] = {}  # by their templates' names
        self._discarded_names: set[str] = set()
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._user_counts: Counter[str] = Counter()
        self._last_use_times: dict[str, float] = {}  # also of schemas without a template

    def discard_templates(self, names: list[str]) -> None:
        """Have the previous primary's templates dropped. Only it knew their roles."""
        self._discarded_names.update(names)

    async def copy_predicted_template(
        self, database: str, step: BeginImport, roles: list[SchemaRole]
    ) -> str | None:
        """Return the fingerprint of the template that `database` is now a copy of, if any."""
        unusable = self._list_unusable_templates(step)
        names = {t.inventory_hash: n for n, t in self._templates.items() if n not in unusable}
        name = names.get(step.inventory_hash)
        if name is None:
            return None
        fingerprint = self._templates[name].fingerprint
        with self._retain_template(name):
            if not await self._copy_template(database, name, step, roles):
                return None
        return fingerprint

    def check_prediction(self, fingerprint: str, schema: SchemaDefinition) -> bool:
        """A template's name would not identify the copy, because another schema can reuse it."""
        for template in self._templates.values():
            if template.fingerprint == fingerprint != schema.fingerprint:
                template.inventory_hash = None
        return fingerprint == schema.fingerprint

    def _list_unusable_templates(self, step: BeginImport) -> list[str]:
        return [name for name, template in self._templates.items() if template.has_former_oid(step)]

    def _select_template(
        self, step: BeginImport, schema: SchemaDefinition, entries: list[RestoreEntry]
    ) -> str:
        """Return the name for the nearest recent schema, or else for `schema` itself."""
        recent = _RecentSchema(step.properties.creation_options, {e.digest for e in entries})
        unusable = self._list_unusable_templates(step)
        distances = {
            name: len(other.digests ^ recent.digests)
            for name, other in self._recent_schemas.items()
            if other.creation_options == recent.creation_options and name not in unusable
        }
        name = min(distances, key=distances.__getitem__, default="")
        if not name or distances[name] > MAX_PATCHED_FRACTION * len(entries):
            name = f"{TEMPLATE_PREFIX}{self._server.generation}_{schema.fingerprint}"
            if name in unusable:
                name = name.removesuffix(schema.fingerprint) + secrets.token_hex(16)
            self._recent_schemas[name] = recent
        return name

    async def create_database(
        self, database: str, step: BeginImport, roles: list[SchemaRole], schema: SchemaDefinition
    ) -> None:
        """A copy of a template with the same schema is not verified yet."""
        entries = schema.get_entries(self._server.major_version)
        name = self._select_template(step, schema, entries)
        with self._retain_template(name):
            async with self._locks.setdefault(name, asyncio.Lock()):
                if name not in self._templates:
                    oids = await self._restore_import(database, step, schema, roles)
                    if not await self._convert_to_template(
                        database, name, step, roles, schema, oids
                    ):
                        return
            template = self._templates[name]
            if template.fingerprint == schema.fingerprint:
                if await self._copy_template(database, name, step, roles):
                    return
            elif (
                (patch := await asyncio.to_thread(template.base.build_patch, entries))
                and patch.added_count <= MAX_PATCHED_FRACTION * len(entries)
                and await self._copy_template(database, name, step, roles)
            ):
                try:
                    script = patch.preamble + patch.guards + patch.script
                    await self.restorer.run_script(database, script)
                    oids = await self._verify_database(database, step.properties, schema, roles)
                    if oids.isdisjoint(step.former_oids):
                        return
                except RefusedError as error:
                    logger.warning("template_patch_failed", database=database, error=str(error))
                await self._usage.drop_database(database)
        await self._restore_import(database, step, schema, roles)

    async def _restore_import(
        self, database: str, step: BeginImport, schema: SchemaDefinition, roles: list[SchemaRole]
    ) -> set[int]:
        """Return the OIDs of its relations, of which none is in `step.former_oids`."""
        if await skip_former_oids(self._server, step.former_oids, step.footprint.file_count):
            oids = await self._restore_database(database, step.properties, schema, roles)
            if oids.isdisjoint(step.former_oids):
                return oids
            await self._usage.drop_database(database)
        return await self._restore_database(
            database, step.properties, schema, roles, step.former_oids
        )

    async def _copy_template(
        self, database: str, name: str, step: BeginImport, roles: list[SchemaRole]
    ) -> bool:
        """Return False if the template's roles cannot become `roles`, or it has a former OID."""
        template = self._templates[name]
        new_oids = template.map_roles(roles)
        if new_oids is None or template.has_former_oid(step):
            return False
        if not await self._take_spare(template, database):
            await self._copy_database(database, name, step)
        if template.use_count:
            template.spare = template.spare or asyncio.create_task(self._create_spare(name, step))
        template.use_count += 1
        if new_oids:
            with contextlib.closing(await self._server.open_session(database)) as session:
                if self._usage.has_traffic():
                    await replace_owners_in_batches(session, new_oids, self._pacer.admit_statement)
                async with self._pacer.admit_statement():
                    await replace_roles(session, new_oids)
        return True

    async def _copy_database(
        self, database: str, name: str, step: BeginImport, options: str = ""
    ) -> None:
        statement = f"{step.properties.build_create_statement(database, name)} {options}"
        if await may_copy_files(self._server, self._ledger):
            await self.run_creation(f"{statement} STRATEGY FILE_COPY")
            if await may_copy_files(self._server, self._ledger):
                return
            await self._usage.drop_database(database)
        await self.run_creation(statement)

    async def run_creation(self, statement: str) -> None:
        """CREATE DATABASE cannot be slowed down, so a server with traffic runs one at a time."""
        async with (
            self._creation_lock if self._usage.has_traffic() else contextlib.nullcontext(),
            self._open_paced_session(self._server.maintenance_database) as session,
        ):
            await session.execute(statement)

    @contextlib.asynccontextmanager
    async def _open_paced_session(
        self, database: str, encoding: str = "UTF8"
    ) -> AsyncIterator[SqlSession]:
        async with self._pacer.admit_statement():
            with contextlib.closing(await self._server.open_session(database, encoding)) as session:
                yield session

    async def _create_spare(self, name: str, step: BeginImport) -> str | None:
        if not self._has_capacity(step):
            return None
        spare = f"{TEMPLATE_PREFIX}spare_{secrets.token_hex(8)}"
        try:
            with self._usage.count_pending_files(step.footprint):
                await self._copy_database(spare, name, step, "ALLOW_CONNECTIONS false")
                await self._usage.measure_database(spare)
        except TenantshiftError:  # The next import makes its own copy, and reports a lasting cause.
            self._discarded_names.add(spare)
            return None
        return spare

    async def _take_spare(self, template: _Template, database: str) -> bool:
        spare = await template.remove_spare() if template.spare and template.spare.done() else None
        if spare:
            await self._rename_database(spare, database, template_name=spare)
        return spare is not None

    async def _rename_database(self, old_name: str, new_name: str, template_name: str) -> None:
        statements = build_rename_statements(old_name, new_name, new_name != template_name)
        try:
            await self._server.execute(*statements)
        except BaseException:
            self._discarded_names.add(template_name)  # The outcome may be unknown.
            raise

    def _has_capacity(self, step: BeginImport) -> bool:
        """A template or a spare must not take the capacity that the next import needs."""
        try:
            self._ledger.check_capacity(self._usage.get_usage() + step.footprint + step.footprint)
        except BudgetExceededError:
            return False
        return True

    @contextlib.contextmanager
    def _retain_template(self, name: str) -> Iterator[None]:
        self._user_counts[name] += 1
        try:
            yield
        finally:
            self._user_counts -= Counter([name])
            self._last_use_times[name] = asyncio.get_running_loop().time()

    async def drop_idle_templates(self, idle_seconds: float | None = None) -> None:
        if self._ledger.state.is_unsynced:  # A replay may need them: see `may_copy_files`.
            return
        if idle_seconds is None:
            copies = self._ledger.state.copies.values()  # A drop would prolong their cutovers.
            is_busy = self._usage.has_traffic() or any(entry.is_staged for entry in copies)
            idle_seconds = BUSY_SERVER_IDLE_TIMEOUT_SECONDS if is_busy else IDLE_TIMEOUT_SECONDS
        now = asyncio.get_running_loop().time()
        for name, used_at in list(self._last_use_times.items()):
            if now - used_at < idle_seconds or self._user_counts[name]:
                continue
            self._last_use_times.pop(name, None)
            self._recent_schemas.pop(name, None)
            if template := self._templates.pop(name, None):
                self._discarded_names.add(name)
                if spare := await template.remove_spare():
                    self._discarded_names.add(spare)
        await self._drop_discarded_databases()
        await drop_unused_logins(self._server)

    async def _drop_discarded_databases(self) -> None:
        """One that cannot be dropped now does not hold back the others, and is tried again."""
        errors = []
        async with self._drop_lock:
            for name in list(self._discarded_names):
                try:
                    await self._usage.drop_database(name)
                    self._discarded_names.discard(name)
                except SqlError as error:
                    errors.append(error)
        if errors:
            raise errors[0]

    @contextlib.asynccontextmanager
    async def restore_temporarily(
        self,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        footprint: Footprint,
        acting_role_names: list[str],
    ) -> AsyncIterator[SqlSession]:
        """Yield a session on a database with `schema`, if `footprint` fits the budget.

        Without a superuser, the session has the rights of `acting_role_names`.
        """
        self._ledger.check_capacity(self._usage.get_usage() + footprint + footprint)
        server, name = self._server, f"{TEMPLATE_PREFIX}trial_{secrets.token_hex(8)}"
        encoding, sessions = properties.client_encoding, list[SqlSession]()
        with self._usage.count_pending_files(footprint):
            try:
                if server.capabilities.is_superuser:
                    await self._create_schema(name, properties, schema)
                    sessions.append(await server.open_session(name, encoding))
                else:
                    roles = acting_role_names
                    await self.run_creation(await prepare_creation(server, name, properties, roles))
                    await open_login_sessions(server, name, encoding, roles, 2, sessions.append)
                    await grant_creation(server, name)
                    restore = LoginRestore(sessions, self._pacer.admit_statement)
                    await restore.restore_without_rows(schema)
                yield sessions[0]
            finally:
                for session in sessions:
                    session.close()
                self._discarded_names.add(name)
                await self._usage.drop_database(name)

    async def _restore_database(
        self,
        database: str,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        roles: list[SchemaRole],
        reserved_oids: Sequence[int] = (),
    ) -> set[int]:
        await self._create_schema(database, properties, schema, reserved_oids)
        async with self._open_paced_session(database, properties.client_encoding) as session:
            await analyze_grown_catalogs(session)
        return await self._verify_database(database, properties, schema, roles)

    async def _create_schema(
        self,
        database: str,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        reserved_oids: Sequence[int] = (),
    ) -> None:
        encoding = properties.client_encoding
        try:
            await self.run_creation(properties.build_create_statement(database, "template0"))
            if reserved_oids:
                async with self._open_paced_session(database, encoding) as session:
                    await reserve_oids(session, reserved_oids)
            await self.restorer.restore_schema(database, schema)
            if reserved_oids:
                async with self._open_paced_session(database, encoding) as session:
                    await release_oids(session)
        except SqlError as error:
            features = set(await read_features(self._server))
            for finding in find_missing_features(schema.required_features, features):
                raise RefusedError(
                    f"on the target, {finding.problem} ({error}): {finding.fix}",
                    cause=FailureCause.TARGET,
                ) from None
            raise

    async def _verify_database(
        self,
        database: str,
        properties: DatabaseProperties,
        schema: SchemaDefinition,
        roles: list[SchemaRole],
    ) -> set[int]:
        """Return the OIDs of its relations."""
        async with self._open_paced_session(database, properties.client_encoding) as session:
            await self.verifier.verify_schema(session, schema, roles)
            return await read_relation_oids(session)

    async def _convert_to_template(
        self,
        database: str,
        name: str,
        step: BeginImport,
        roles: list[SchemaRole],
        schema: SchemaDefinition,
        relation_oids: set[int],
    ) -> bool:
        is_shared = name in self._last_use_times or self._user_counts[name] > 1
        if (
            not is_shared
            or name in self._discarded_names
            or len(self._templates) >= MAX_TEMPLATE_COUNT
            or not self._has_capacity(step)
        ):
            return False
        entries = schema.get_entries(self._server.major_version)
        base = await asyncio.to_thread(PatchBase, entries)
        with self._usage.count_pending_files(step.footprint):
            await Fence(self._server, database).terminate_sessions()
            async with self._open_paced_session(database) as session:
                await prepare_template_statistics(session)
            await Fence(self._server, database).terminate_sessions()
            await self._rename_database(database, name, template_name=name)
            role_oids = [role.oid for role in roles]
            self._templates[name] = _Template(
                schema.fingerprint, base, role_oids, step.inventory_hash, relation_oids
            )
            self._recent_schemas[name] = _RecentSchema(
                step.properties.creation_options, {entry.digest for entry in entries}
            )
            await self._usage.measure_database(name)
        return True
