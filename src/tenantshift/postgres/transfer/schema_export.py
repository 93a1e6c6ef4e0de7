"""Has the target create a database with the source's schema, and detects later changes to it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable
from typing import NamedTuple

from tenantshift.postgres.restricted.blockers import refuse_restricted_copy
from tenantshift.postgres.restricted.owners import read_acting_roles
from tenantshift.postgres.schema.analysis import SchemaAnalysis, SchemaCache
from tenantshift.postgres.schema.concurrent_ddl import check_no_concurrent_ddl
from tenantshift.postgres.schema.definition import hash_inventory
from tenantshift.postgres.schema.detached_storage import read_missing_values
from tenantshift.postgres.schema.environment import DatabaseEnvironment, read_environment
from tenantshift.postgres.schema.properties import DatabaseProperties, check_properties
from tenantshift.postgres.schema.relation_oids import list_former_oids
from tenantshift.postgres.schema.roles import check_roles_unchanged, read_database_roles
from tenantshift.postgres.schema.schema_roles import read_schema_roles
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.schema.tablespaces import (
    Tablespace,
    check_tablespaces_unchanged,
    read_used_tablespaces,
)
from tenantshift.postgres.schema.type_oids import read_used_type_oids
from tenantshift.postgres.schema.unsupported import (
    refuse_shared_objects,
    refuse_unsupported_objects,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT
from tenantshift.postgres.transfer.lock_watchdog import is_cancellation
from tenantshift.postgres.transfer.messages import AlterSchema, BeginImport, CreateDatabase, Step
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.upgrades.comparison import UpgradePlan, plan_upgrade
from tenantshift.postgres.upgrades.text_samples import TextSampler
from tenantshift.protocol.errors import MoveWaitingError, RefusedError, TransferInterruptedError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.types import Footprint


class _TargetRequirements(NamedTuple):
    """What `BeginImport` checks or creates on the target."""

    environment: DatabaseEnvironment
    tablespaces: list[Tablespace]


class SchemaExport:
    """It has its own session, so that it works while another session reads rows."""

    def __init__(
        self,
        server: PostgresServer,
        cache: SchemaCache,
        database: str,
        properties: DatabaseProperties,
        session: SqlSession,
        sender: StepSender,
        is_dumped: asyncio.Event,
        is_target_restricted: bool = False,
    ) -> None:
        self._is_target_restricted = is_target_restricted
        self._server = server
        self._cache = cache
        self._database = database
        self._properties = properties
        self._session = session
        self._sender = sender
        self._is_dumped = is_dumped
        self._dumping: asyncio.Task[Step] | None = None
        self._analysis: SchemaAnalysis | None = None
        self.known_change: SchemaChangedError | None = None
        """The last result of `find_change`, until `accept_change`."""
        self._role_names: set[str] = set()
        self._check_lock = asyncio.Lock()

    @property
    def stamp_key(self) -> str:
        """Identifies the last accepted schema."""
        assert self._analysis is not None
        return self._analysis.stamp_key

    def share_results(self, session: SqlSession) -> None:
        """Have `session` use the cache of the last accepted schema."""
        assert self._analysis is not None
        self._analysis.attach_session(session)

    async def is_staged(self) -> bool:
        """Return whether the target has had this schema since a transfer of this generation."""
        return (await self._analyzing).stamp_key == self._staged_key

    def start_copy(
        self, snapshot: str, footprint: Footprint, original_name: str | None, staged_key: str
    ) -> None:
        """`snapshot` must stay open until the sender has taken a step other than a `CopyIn`.

        `staged_key` is the `stamp_key` of the schema that the target has, if that is known.
        """
        self._staged_key = staged_key
        self._analyzing = asyncio.create_task(self._begin_analysis(snapshot))
        beginning = self._sender.queue_pending_step(
            self._describe_database(footprint, original_name)
        )
        self._dumping = self._sender.defer_step(self._dump_schema(snapshot, beginning))
        self._dumping.add_done_callback(lambda _: self._is_dumped.set())

    async def _begin_analysis(self, snapshot: str) -> SchemaAnalysis:
        await self._session.execute(BEGIN_SNAPSHOT, f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        roles = await read_schema_roles(self._server, self._database)
        return await self._cache.begin_analysis(self._session, roles, self._staged_key)

    async def read_tables(self, session: SqlSession) -> dict[str, SqlTable]:
        """Return the tables without their sizes. `session` has the snapshot of the schema."""
        analysis = await self._analyzing
        analysis.attach_session(session)
        return await analysis.read_tables(session)

    async def _describe_database(
        self, footprint: Footprint, original_name: str | None
    ) -> BeginImport:
        server, session = self._server, self._session
        self._analysis = analysis = await self._analyzing
        await refuse_unsupported_objects(server, session)
        await refuse_restricted_copy(session, self._is_target_restricted)
        self._roles = await read_database_roles(server, self._database)
        self._role_names = {role.name for role in self._roles.roles}
        self._requirements = await self._read_requirements()
        inventory_hash = b""
        if self.stamp_key != self._staged_key:
            inventory_hash = hash_inventory(await analysis.read_inventory(), self._properties)
        return BeginImport(
            "the database",
            self._properties,
            self._requirements.environment,
            self._roles,
            [role.name for role in analysis.roles],
            self._requirements.tablespaces,
            inventory_hash,
            footprint,
            original_name,
            await list_former_oids(server, session, self._database),
            await read_used_type_oids(session),
            await read_acting_roles(session) if self._is_target_restricted else [],
        )

    async def _read_requirements(self) -> _TargetRequirements:
        server, session, roles = self._server, self._session, self._roles.roles
        settings = self._properties.collect_settings(roles)
        return _TargetRequirements(
            await read_environment(server, session, self._properties, roles),
            await read_used_tablespaces(server, session, [role.name for role in roles], settings),
        )

    async def _dump_schema(self, snapshot: str, beginning: Awaitable[object]) -> CreateDatabase:
        await beginning
        analysis = await self._analyzing
        step = CreateDatabase("the database", None)
        if self.stamp_key != self._staged_key:
            schema = await analysis.read_definition(snapshot, self._properties)
            step = CreateDatabase(step.subject, schema, await read_missing_values(self._session))
        await self._session.execute("COMMIT")
        await analysis.check_unchanged()
        await reach_task_failpoint("postgres.after_schema_dump")
        return step

    async def describe_change(self, snapshot: str) -> AlterSchema:
        """Return a step without `table_names`. `accept_change` must confirm it.

        Raise `TransferInterruptedError` for a change that needs a comparison of all rows.
        """
        server, session, earlier = self._server, self._session, self._analysis
        assert earlier is not None
        if self._is_target_restricted or not session.is_superuser:  # New owners need new rights.
            raise TransferInterruptedError(f"{self.known_change}, which needs a new transfer")
        await self._end_transaction()
        self._analyzing = asyncio.create_task(self._begin_analysis(snapshot))
        analysis = await self._analyzing
        if catalog := analysis.stamp.find_global_change(earlier.stamp):
            raise TransferInterruptedError(f"a migration has changed {catalog}")
        if analysis.roles != earlier.roles or await self._read_requirements() != self._requirements:
            raise TransferInterruptedError("a migration needs other roles, files or tablespaces")
        await refuse_unsupported_objects(server, session)
        step = AlterSchema(
            "the new schema",
            await analysis.read_definition(snapshot, self._properties),
            await read_missing_values(session),
            await list_former_oids(server, session, self._database),
            await read_used_type_oids(session),
            [],
        )
        await session.execute("COMMIT")
        return step

    async def accept_change(self) -> None:
        """Raise `SchemaChangedError` if the schema of `describe_change` is already outdated."""
        analysis = await self._analyzing
        await analysis.check_unchanged()
        self._analysis, self.known_change = analysis, None

    async def _end_transaction(self) -> None:
        if not self._session.is_idle:
            await self._session.execute("ROLLBACK")

    async def find_change(self) -> SchemaChangedError | None:
        """Describe a change since the last accepted schema, if that has been analyzed at all."""
        if self._dumping and not self._dumping.done():
            await asyncio.wait([self._dumping])
        async with self._check_lock:
            if self._analysis and not self.known_change:
                await self._end_transaction()
                try:
                    await self._analysis.check_unchanged()
                except SchemaChangedError as error:
                    self.known_change = error
        return self.known_change

    @contextlib.asynccontextmanager
    async def explain_failures(self) -> AsyncIterator[None]:
        """Concurrent DDL can cause any refusal. A new transfer reports a lasting one again."""
        try:
            yield
        except TransferInterruptedError:
            raise
        except RefusedError as error:
            if is_cancellation(error):
                raise TransferInterruptedError(f"a migration needs a lock: {error}") from None
            try:
                await self.check_no_concurrent_ddl()
                cause: object = await self.find_change() or await self._find_new_role()
            except MoveWaitingError as wait:
                cause = wait
            if cause:
                raise TransferInterruptedError(f"{cause}, which can explain: {error}") from None
            raise

    async def _find_new_role(self) -> str | None:
        """A large object can name one without a change to the schema."""
        if not self._role_names:
            return None
        roles = (await read_database_roles(self._server, self._database)).roles
        name = next((role.name for role in roles if role.name not in self._role_names), None)
        return name and f'the database has the new role "{name}"'

    async def check_no_concurrent_ddl(self) -> None:
        await check_no_concurrent_ddl(self._server, self._database)

    async def plan_upgrade(self, target_version: int) -> tuple[UpgradePlan, TextSampler]:
        """Plan from the newest catalogs. Each later schema change needs another plan."""
        assert self._dumping is not None
        await asyncio.shield(self._dumping)
        settings = self._properties.collect_settings(self._roles.roles)
        session = await self._server.open_session(self._database, self._properties.client_encoding)
        with contextlib.closing(session):
            (await self._analyzing).attach_session(session)
            return await plan_upgrade(self._server, session, settings, target_version)

    async def check_shared_objects(self) -> None:
        await refuse_shared_objects(self._server, self._database)
        try:
            await check_properties(self._server, self._database, self._properties)
        except RefusedError as error:  # The next transfer applies the new ones.
            raise TransferInterruptedError(str(error)) from None
        await check_roles_unchanged(self._server, self._database, self._roles)
        role_names = [role.name for role in self._roles.roles]
        await check_tablespaces_unchanged(self._server, role_names, self._requirements.tablespaces)
