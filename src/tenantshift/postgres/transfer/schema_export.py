"""Has the target create a database with the source's schema, and detects later changes to it."""

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.definition import build_definition, dump_schema, hash_inventory
from tenantshift.postgres.schema.inventory import find_different_object, read_inventory
from tenantshift.postgres.schema.properties import DatabaseProperties, check_properties
from tenantshift.postgres.schema.roles import check_roles_unchanged, read_database_roles
from tenantshift.postgres.schema.schema_roles import read_schema_roles
from tenantshift.postgres.schema.stamp import check_schema_stamp, read_schema_stamp
from tenantshift.postgres.schema.tablespaces import read_used_tablespaces
from tenantshift.postgres.schema.unsupported import refuse_unsupported_objects
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import Session
from tenantshift.postgres.transfer.change_stream import BEGIN_SNAPSHOT
from tenantshift.postgres.transfer.messages import BeginImport, CreateDatabase
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.protocol.types import Footprint


class SchemaExport:
    """It has its own session, so that it works while another session reads rows."""

    def __init__(
        self,
        server: PostgresServer,
        database: str,
        properties: DatabaseProperties,
        session: Session,
        sender: StepSender,
    ) -> None:
        self._server = server
        self._database = database
        self._properties = properties
        self._session = session
        self._sender = sender

    async def copy_schema(
        self, snapshot: str, footprint: Footprint, original_name: str | None
    ) -> None:
        session, properties = self._session, self._properties
        script = b""

        async def run_pg_dump() -> None:
            nonlocal script
            encoding = properties.client_encoding
            script = await dump_schema(self._server, self._database, snapshot, encoding)

        await session.execute(BEGIN_SNAPSHOT, f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        await gather_all([self._begin_import(footprint, original_name), run_pg_dump()])
        schema = await build_definition(
            session, script, self._inventory, properties, self._schema_roles
        )
        await session.execute("COMMIT")
        await self._sender.add_step(CreateDatabase("the database", schema))
        await self._sender.flush()

    async def _begin_import(self, footprint: Footprint, original_name: str | None) -> None:
        await refuse_unsupported_objects(self._session)
        self._schema_roles = await read_schema_roles(self._server, self._database)
        self._roles = await read_database_roles(self._server, self._database)
        roles = self._roles.roles
        tablespaces = await read_used_tablespaces(
            self._server,
            self._session,
            [role.name for role in roles],
            self._properties.collect_settings(roles),
        )
        self._inventory = await read_inventory(self._session, self._schema_roles)
        await self._sender.add_step(
            BeginImport(
                "the database",
                self._properties,
                self._roles,
                [role.name for role in self._schema_roles],
                tablespaces,
                hash_inventory(self._inventory, self._properties),
                footprint,
                original_name,
            )
        )
        await self._sender.flush()
        self._stamp = await read_schema_stamp(self._session)

    async def check_catalogs(self) -> None:
        await check_schema_stamp(
            self._session,
            self._stamp,
            lambda: find_different_object(self._session, self._schema_roles, self._inventory),
        )
        await refuse_unsupported_objects(self._session, is_schema_checked=True)

    async def check_shared_objects(self) -> None:
        await check_properties(self._server, self._database, self._properties)
        await check_roles_unchanged(self._server, self._database, self._roles)
