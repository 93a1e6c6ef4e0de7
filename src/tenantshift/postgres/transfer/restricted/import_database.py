"""The database of an import on a server whose agent is no superuser.

It is never a copy of a template, because only a catalog write gives such a copy other roles. A
change to the schema creates it again.
"""

import math

from tenantshift.postgres.restricted.database import grant_creation, prepare_creation
from tenantshift.postgres.restricted.login import open_login_sessions
from tenantshift.postgres.restricted.owners import join_roles
from tenantshift.postgres.restricted.restore import LoginRestore
from tenantshift.postgres.schema.catalog_statistics import analyze_grown_catalogs
from tenantshift.postgres.schema.detached_storage import MissingValues
from tenantshift.postgres.schema.environment import CollationCheck
from tenantshift.postgres.schema.properties import apply_properties, revoke_properties
from tenantshift.postgres.schema.relation_oids import read_relation_oids, skip_former_oids
from tenantshift.postgres.schema.restore import PACED_SERVER_SESSION_COUNT
from tenantshift.postgres.schema.settings import read_owner_settings
from tenantshift.postgres.transfer.import_database import MAX_SESSION_COUNT, ImportDatabase
from tenantshift.postgres.transfer.messages import ImportState
from tenantshift.postgres.transfer.restricted.writer import RestrictedWriter

FILES_PER_SESSION = 400
"""A restore mostly waits until each new index has been synced."""


class RestrictedImportDatabase(ImportDatabase):
    """All of `sessions` belong to a login that has only the rights of the tenant's owners."""

    _has_former_oid = False

    @property
    def has_new_type_oids(self) -> bool:
        """A row type's OID misleads a client only if it has had another meaning."""
        return self._first_step.type_oids is not None or self._has_former_oid

    async def finish_first_round(self) -> None:
        is_new = self.state is ImportState.NEW
        if is_new:
            await self._reset_properties()
            await apply_properties(
                self._server, self.name, self._first_step.properties, self._defaults
            )
            await analyze_grown_catalogs(self.sessions[0])
        await self._avoids_former_oids()
        await super().finish_first_round()
        if is_new:
            await self._store_checkpoint()

    async def _extend_reservation(self) -> None:
        footprint = await self._context.usage.measure_database(self.name, self.sessions[1])
        await self._context.extend_reservation(self._copy, footprint)

    async def _avoids_former_oids(self) -> bool:
        oids = await read_relation_oids(self.sessions[0])
        self._has_former_oid = not oids.isdisjoint(self._first_step.former_oids)
        return True

    async def _migrate_schema(self, missing_values: MissingValues, table_names: list[str]) -> None:
        await self._progress.clear_stored_checkpoint()

    async def _create_database(self) -> None:
        server, step, context = self._server, self._first_step, self._context
        await skip_former_oids(server, step.former_oids, step.footprint.file_count)
        await context.templates.run_creation(
            await prepare_creation(server, self.name, step.properties, step.acting_role_names)
        )
        await self._open_sessions()
        await grant_creation(server, self.name)
        restore = LoginRestore(self.sessions, context.pacer.admit_statement)
        await restore.create_tables(self._schema)
        await self._create_writer(restore)

    async def _reset_properties(self) -> None:
        step = self._first_step
        await join_roles(self._server, step.acting_role_names)
        await revoke_properties(self._server, self.name)

    async def _open_sessions(self) -> None:
        step, session_count = self._first_step, self._choose_loading_session_count()
        if self.state is ImportState.NEW:
            has_traffic = self._context.usage.has_traffic()
            limit = PACED_SERVER_SESSION_COUNT if has_traffic else MAX_SESSION_COUNT
            useful_count = math.ceil(step.footprint.file_count / FILES_PER_SESSION)
            session_count = max(session_count, min(limit, useful_count))
        await open_login_sessions(
            self._server,
            self.name,
            step.properties.client_encoding,
            step.acting_role_names,
            session_count + 1,
            self.sessions.append,
        )
        await apply_properties(self._server, self.name, step.properties, self._defaults)

    async def _create_writer(self, restore: LoginRestore | None = None) -> None:
        step = self._first_step
        self.collations = await CollationCheck.create(
            self._server, self.sessions[0], step.environment, step.properties.client_encoding
        )
        settings = await read_owner_settings(self._server, self.name, self.sessions[0])
        self.writer = writer = RestrictedWriter(
            self._server, self.name, self.sessions, settings, restore, self._context.pacer
        )
        if restore:
            await writer.prepare_loads()
