"""Runs a move's checks in advance, for `doctor` and dry runs."""

import asyncio
import contextlib
from collections.abc import Awaitable
from functools import partial

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.postgres.access.boundary import read_boundary, read_unrecorded_grantees
from tenantshift.postgres.access.indirect_roles import read_all_roles
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.monitors.upgrade_preflight import UpgradePreflight
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.restricted.blockers import find_read_blockers, find_restore_blockers
from tenantshift.postgres.restricted.owners import provide_owner_rights
from tenantshift.postgres.schema import unsupported
from tenantshift.postgres.schema.differences import DIFFERENCE_KINDS
from tenantshift.postgres.schema.environment import (
    DatabaseEnvironment,
    check_environment,
    read_environment,
)
from tenantshift.postgres.schema.features import read_features, read_required_features
from tenantshift.postgres.schema.libraries import check_preloaded_libraries
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.schema.tablespaces import read_used_tablespaces
from tenantshift.postgres.sql.server import LoginTriggerError
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.state.pool_modes import PoolModes
from tenantshift.postgres.transfer.restricted.generated_values import find_outdated_values
from tenantshift.postgres.transfer.trial_restore import TrialRestorer
from tenantshift.protocol import preflight
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.protocol.gateways import PoolMode
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.types import CopyRole

MAX_CONCURRENT_INSPECTIONS = 8

_CONFIRMATION_FUNCTION_QUERY = """
SELECT oid::regprocedure::text FROM pg_proc
WHERE proname = 'pg_logical_emit_message' AND pronamespace = 'pg_catalog'::regnamespace
    AND proargtypes[2] = 'text'::regtype AND NOT has_function_privilege('public', oid, 'EXECUTE')
"""


class _Requirements(Struct, frozen=True):
    features: list[str]
    roles: DatabaseRoles
    settings: set[str]
    database: str
    environment: DatabaseEnvironment
    restricted_findings: list[Finding] = []  # for a target whose agent is no superuser


class Preflight:
    def __init__(self, driver: PostgresDriver, pool_modes: PoolModes) -> None:
        self._pool_modes = pool_modes
        self._driver = driver
        self._server = driver.server
        self._trials = TrialRestorer(driver.server, driver.usage, driver.templates, driver.schemas)
        self.upgrades = UpgradePreflight(driver)
        self._acceptance_lock = asyncio.Lock()

    async def list_databases(self, request: preflight.ListDatabases) -> dict[str, str | None]:
        names, state = self._driver.names, self._driver.ledger.state
        databases = dict[str, str | None].fromkeys(await names.list_unmanaged_databases())
        for copy in state.copies:
            if state.get_role(copy) is CopyRole.ACTIVE:
                databases[names.get_name(copy)] = copy.tenant
        return databases

    async def inspect_databases(
        self, request: preflight.InspectDatabases
    ) -> list[preflight.DatabaseFacts]:
        inspect = partial(self._inspect_database, request.include_requirements)
        return await map_concurrently(inspect, request.databases, MAX_CONCURRENT_INSPECTIONS)

    async def _inspect_database(
        self, include_requirements: bool, database: str
    ) -> preflight.DatabaseFacts:
        """A database that a move has frozen or retired refuses the session, and has no finding."""
        try:
            with contextlib.closing(await self._server.open_session(database)) as session:
                features = await read_required_features(session)
                findings = await self._find_source_problems(session, database)
                is_session = await self._pool_modes.read_mode(database) is PoolMode.SESSION
                cause = "it has session pooling" if is_session else None
                if not include_requirements:
                    grantees = await read_unrecorded_grantees(session)
                    boundary = await read_boundary(self._server, database, grantees)
                    return preflight.DatabaseFacts(findings, features, b"", cause, boundary)
                requirements = await self._read_requirements(session, database, features)
                if all(finding.severity != "error" for finding in findings):
                    restricted = await self._find_restricted_problems(session, database)
                    requirements = replace(requirements, restricted_findings=restricted)
            return preflight.DatabaseFacts(
                findings, [], msgspec.msgpack.encode(requirements), cause
            )
        except LoginTriggerError as error:
            return preflight.DatabaseFacts([Finding("error", *str(error).split(": ", 1))])
        except SessionLostError:
            check = Fence(self._server, database).check_open()
            return preflight.DatabaseFacts(await _convert_refusal(check))
        except RefusedError as error:
            finding = Finding("warning", f"the check failed: {error}", "run it again")
            return preflight.DatabaseFacts([finding])

    async def _find_source_problems(self, session: SqlSession, database: str) -> list[Finding]:
        blockers = await unsupported.find_blockers(self._server, session)
        if not session.is_superuser:
            blockers += await find_read_blockers(session)
        findings = [Finding("error", *item) for item in blockers]
        if session.is_superuser and not findings:
            findings = await self._trials.find_restore_problems(session, database)
        if function := await session.fetch_value(_CONFIRMATION_FUNCTION_QUERY):
            fix = f"GRANT EXECUTE ON FUNCTION {function} TO each role that clients use"
            findings.append(Finding("warning", "some roles cannot confirm the primary", fix))
        return findings

    async def _find_restricted_problems(self, session: SqlSession, database: str) -> list[Finding]:
        """Return what prevents a move to a server whose agent is no superuser."""
        blockers = await find_read_blockers(session) if session.is_superuser else []
        blockers += await find_restore_blockers(session)
        await provide_owner_rights(self._server, database)
        blockers = blockers or await find_outdated_values(self._server, session)
        if blockers or session.is_superuser:
            return [Finding("error", *item) for item in blockers]
        return await self._trials.find_restore_problems(session, database)

    async def _read_requirements(
        self, session: SqlSession, database: str, features: list[str]
    ) -> _Requirements:
        roles = await read_all_roles(self._server, session, database)
        properties = await read_properties(self._server, database)
        settings = properties.collect_settings(roles.roles)
        tablespaces = await read_used_tablespaces(self._server, session, [], settings)
        features = [*{*features, *(f"tablespace {tablespace.name}" for tablespace in tablespaces)}]
        environment = await read_environment(
            self._server, session, properties, roles.roles, has_probes=False
        )
        return _Requirements(features, roles, settings, database, environment)

    async def check_requirements(self, request: preflight.CheckRequirements) -> list[list[Finding]]:
        server, features = self._server, set(await read_features(self._server))
        unmanaged_databases = await self._driver.names.list_unmanaged_databases()

        async def find_target_problems(required: _Requirements) -> list[Finding]:
            findings = [
                *preflight.find_missing_features(required.features, features),
                *await _convert_refusal(check_preloaded_libraries(server, required.settings)),
                *await _convert_refusal(check_environment(server, required.environment)),
            ]
            if not server.capabilities.is_superuser:
                findings += required.restricted_findings
            if required.database in unmanaged_databases:
                findings += await _convert_refusal(
                    self._driver.names.check_name_unused(required.database)
                )
            return findings

        items = [msgspec.msgpack.decode(item, type=_Requirements) for item in request.requirements]
        results = await map_concurrently(find_target_problems, items, MAX_CONCURRENT_INSPECTIONS)
        refusals = await self._driver.lifecycle.roles.check_arrivals([item.roles for item in items])
        for findings, refusal in zip(results, refusals, strict=True):
            findings += [_describe_refusal(refusal)] if refusal else []
        return results

    async def drop_templates(self, request: preflight.DropTemplates) -> None:
        await self._driver.templates.drop_idle_templates(idle_seconds=0)

    async def set_difference_acceptance(
        self, request: preflight.SetDifferenceAcceptance
    ) -> list[str]:
        if self._driver.ledger.state.get_role(request.copy) is not CopyRole.ACTIVE:
            raise RefusedError(f"tenant {request.copy.tenant} has just moved: run this again")
        database, name = self._driver.names.get_name(request.copy), request.object_name
        async with self._acceptance_lock:
            with contextlib.closing(await self._server.open_session(database)) as session:
                accepted = await unsupported.read_accepted_differences(session)
                differences = await unsupported.find_unavoidable_differences(self._server, session)
                known = accepted.union(differences)
                if name not in known and not name.startswith(
                    tuple(f"{k}:" for k in DIFFERENCE_KINDS)
                ):
                    raise InvalidRequestError(
                        f"object={name!r} is not a difference that can be accepted; "
                        f"those of tenant {request.copy.tenant} are {sorted(known)}"
                    )
                accepted = accepted | {name} if request.is_accepted else accepted - {name}
                await unsupported.store_accepted_differences(self._server, database, accepted)
        return sorted(accepted)


def _describe_refusal(error: RefusedError) -> Finding:
    """A refusal's message is its problem, a colon and its fix."""
    problem, _, fix = str(error).partition(": ")
    return Finding("error", problem, fix or "correct that on the server")


async def _convert_refusal(check: Awaitable[object]) -> list[Finding]:
    try:
        await check
    except SqlError:
        raise
    except RefusedError as error:
        return [_describe_refusal(error)]
    return []
