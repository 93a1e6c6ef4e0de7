"""Has the target create a database with the source's schema, and detects later changes to it."""

import asyncio
import contextlib
from collections.abc import Awaitable

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.analysis import SchemaCache
from tenantshift.postgres.schema.definition import hash_inventory
from tenantshift.postgres.schema.environment import read_environment
from tenantshift.postgres.schema.properties import DatabaseProperties, check_properties
from tenantshift.postgres.schema.relation_oids import list_former_oids
from tenantshift.postgres.schema.roles import check_roles_unchanged, read_database_roles
from tenantshift.postgres.schema.schema_roles import read_schema_roles
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.schema.tablespaces import (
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
from tenantshift.postgres.transfer.messages import BeginImport, CreateDatabase
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.upgrades.comparison import UpgradePlan, plan_upgrade
from tenantshift.postgres.upgrades.text_samples import TextSampler
from tenantshift.protocol.types import Footprint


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
    ) -> None:
        self._server = server
        self._cache = cache
        self._database = database
        self._properties = properties
        self._session = session
        self._sender = sender
        self._is_dumped = is_dumped
        self.is_session_idle = False
        """Whether the schema is described, so that `check_catalogs` can run."""

    def start_copy(self, snapshot: str, footprint: Footprint, original_name: str | None) -> None:
        """`snapshot` must stay open until the sender has taken a step other than a `CopyIn`."""
        self._analyzing = asyncio.create_task(self._begin_analysis(snapshot))
        beginning = self._sender.queue_pending_step(
            self._describe_database(footprint, original_name)
        )
        dump = self._sender.defer_step(self._dump_schema(snapshot, beginning))
        dump.add_done_callback(lambda _: self._is_dumped.set())

    async def _begin_analysis(self, snapshot: str) -> None:
        await self._session.execute(BEGIN_SNAPSHOT, f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        roles = await read_schema_roles(self._server, self._database)
        self._analysis = await self._cache.begin_analysis(self._session, roles)

    async def read_tables(self, session: SqlSession) -> dict[str, SqlTable]:
        """Return the tables without their sizes. `session` has the snapshot of `start_copy`."""
        await self._analyzing
        self._analysis.attach_session(session)
        return await self._analysis.read_tables(session)

    async def _describe_database(
        self, footprint: Footprint, original_name: str | None
    ) -> BeginImport:
        server, session = self._server, self._session
        await self._analyzing
        await refuse_unsupported_objects(server, session)
        self._roles = await read_database_roles(server, self._database)
        role_names = [role.name for role in self._roles.roles]
        settings = self._properties.collect_settings(self._roles.roles)
        inventory = await self._analysis.read_inventory()
        self._tablespaces = await read_used_tablespaces(server, session, role_names, settings)
        return BeginImport(
            "the database",
            self._properties,
            await read_environment(server, session, self._properties, self._roles.roles),
            self._roles,
            [role.name for role in self._analysis.roles],
            self._tablespaces,
            hash_inventory(inventory, self._properties),
            footprint,
            original_name,
            await list_former_oids(server, session, self._database),
            await read_used_type_oids(session),
        )

    async def _dump_schema(self, snapshot: str, beginning: Awaitable[object]) -> CreateDatabase:
        await beginning
        schema = await self._analysis.read_definition(snapshot, self._properties)
        await self._session.execute("COMMIT")
        await self._analysis.check_unchanged()
        self.is_session_idle = True
        return CreateDatabase("the database", schema)

    async def plan_upgrade(self, target_version: int) -> tuple[UpgradePlan, TextSampler]:
        """The schema stamp detects any change since the first snapshot."""
        settings = self._properties.collect_settings(self._roles.roles)
        session = await self._server.open_session(self._database, self._properties.client_encoding)
        with contextlib.closing(session):
            self._analysis.attach_session(session)
            return await plan_upgrade(self._server, session, settings, target_version)

    async def check_catalogs(self) -> None:
        await gather_all(
            [self._analysis.check_unchanged(), refuse_shared_objects(self._server, self._database)]
        )

    async def check_shared_objects(self) -> None:
        await check_properties(self._server, self._database, self._properties)
        await check_roles_unchanged(self._server, self._database, self._roles)
        role_names = [role.name for role in self._roles.roles]
        await check_tablespaces_unchanged(self._server, role_names, self._tablespaces)
