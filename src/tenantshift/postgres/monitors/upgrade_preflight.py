"""Runs the checks of a move to another major version in advance, for `doctor` and dry runs."""

import asyncio
from collections import OrderedDict
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.restricted.blockers import find_read_blockers
from tenantshift.postgres.restricted.owners import provide_owner_rights
from tenantshift.postgres.schema.confinement import SUBSTITUTE_ROLE, create_substitute_role
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.properties import DatabaseProperties, read_properties
from tenantshift.postgres.schema.roles import read_database_roles
from tenantshift.postgres.schema.schema_roles import SchemaRole, read_schema_roles
from tenantshift.postgres.schema.tables import ALL_ROWS
from tenantshift.postgres.schema.unsupported import find_blockers
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.lock_watchdog import open_watched_session
from tenantshift.postgres.transfer.reader import MAX_INSPECTED_TABLE_COUNT, SourceReader
from tenantshift.postgres.transfer.trial_restore import (
    begin_trial_analysis,
    dump_trial_schema,
    estimate_trial_footprint,
)
from tenantshift.postgres.upgrades import comparison
from tenantshift.postgres.upgrades.function_bodies import validate_function_bodies
from tenantshift.postgres.upgrades.text_samples import (
    TextSample,
    TextSampler,
    find_text_differences,
)
from tenantshift.postgres.upgrades.trial_schema import remove_roles
from tenantshift.protocol import preflight
from tenantshift.protocol.errors import BudgetExceededError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.types import Footprint

MAX_CONCURRENT_INSPECTIONS = 4
MAX_CACHED_SCHEMAS = 16
TRIAL_MAX_AGE_SECONDS = 60.0
"""The operator may install a missing extension or locale, and then repeat the dry run."""

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class _Upgrade(Struct, frozen=True):
    plan: comparison.UpgradePlan
    text: TextSample
    properties: DatabaseProperties
    schema: SchemaDefinition  # without roles
    footprint: Footprint
    search_path: str  # that of `plan`, without the owner's schema if that does not exist


class _Trial(NamedTuple):
    """Only a successful restore is cached."""

    finished_at: float
    body_errors: dict[str, str | None]


def _store_bounded(cache: OrderedDict[KeyT, ValueT], key: KeyT, value: ValueT) -> None:
    cache[key] = value
    if len(cache) > MAX_CACHED_SCHEMAS:
        cache.popitem(last=False)


def _describe_failure(error: Exception) -> Finding:
    problem = f"its comparison with the target's version failed ({error})"
    return Finding("error", problem, "run the command again")


async def _omit_missing_schemas(
    session: SqlSession, search_path: str, roles: list[SchemaRole]
) -> str:
    """The default path names the owner, so tenants with different owners would share no trial."""
    query = "SELECT name FROM unnest(%s::name[]) name EXCEPT SELECT nspname FROM pg_namespace"
    rows = await session.fetch_rows(query, [role.name for role in roles])
    missing = {quote_identifier(name) for (name,) in rows}
    return ",".join(item for item in search_path.split(",") if item not in missing)


class UpgradePreflight:
    """Databases with equal schemas share one dump on the source, and one restore on the target."""

    def __init__(self, driver: PostgresDriver) -> None:
        self._driver = driver
        self._server = driver.server
        self._schemas = OrderedDict[tuple[str, int], SchemaDefinition]()
        self._trials = OrderedDict[tuple[str, str], _Trial]()
        self._trial_lock = asyncio.Lock()

    async def inspect_upgrades(
        self, request: preflight.InspectUpgrades
    ) -> list[preflight.DatabaseFacts]:
        inspect = partial(self._inspect_upgrade, request.target_version)
        return await map_concurrently(inspect, request.databases, MAX_CONCURRENT_INSPECTIONS)

    async def _inspect_upgrade(self, target_version: int, database: str) -> preflight.DatabaseFacts:
        try:
            upgrade = await self._read_upgrade(database, target_version)
        except (RefusedError, UnavailableError) as error:
            return preflight.DatabaseFacts([_describe_failure(error)])
        return preflight.DatabaseFacts([], [], msgspec.msgpack.encode(upgrade) if upgrade else b"")

    async def _read_upgrade(self, database: str, target_version: int) -> _Upgrade | None:
        """Return None for a database that cannot move at all, which `InspectDatabases` reports."""
        server = self._server
        properties = await read_properties(server, database)
        await provide_owner_rights(server, database)
        roles = await read_schema_roles(server, database)
        async with open_watched_session(server, database, properties.client_encoding) as session:
            analysis = await begin_trial_analysis(self._driver.schemas, session, roles)
            if await find_blockers(server, session):
                return None
            if not session.is_superuser and await find_read_blockers(session):
                return None
            dumped = await dump_trial_schema(session, analysis, properties)
            if not (schema := self._schemas.get((dumped.fingerprint, target_version))):
                names = {quote_identifier(r.name).encode(session.info.encoding) for r in roles}
                schema = await asyncio.to_thread(remove_roles, dumped, names, target_version)
                _store_bounded(self._schemas, (dumped.fingerprint, target_version), schema)
            settings = properties.collect_settings(
                (await read_database_roles(server, database)).roles
            )
            plan, sampler = await comparison.plan_upgrade(server, session, settings, target_version)
            search_path = await _omit_missing_schemas(session, plan.search_path, roles)
            await analysis.check_unchanged()  # Other databases then share the plan's queries.
        text = await self._sample_text(database, properties, plan, sampler)
        footprint = await estimate_trial_footprint(self._driver.usage, database)
        return _Upgrade(plan, text, properties, schema, footprint, search_path)

    async def _sample_text(
        self,
        database: str,
        properties: DatabaseProperties,
        plan: comparison.UpgradePlan,
        sampler: TextSampler,
    ) -> TextSample:
        sample, names, encoding = TextSample(), sampler.table_names, properties.client_encoding
        for start in range(0, len(names), MAX_INSPECTED_TABLE_COUNT):
            batch = names[start : start + MAX_INSPECTED_TABLE_COUNT]
            async with open_watched_session(self._server, database, encoding) as session:
                reader = SourceReader(session, plan.search_path)
                await reader.prepare_session(batch)
                for name in batch:
                    await session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                    sample = sample.combine(await sampler.sample_rows(reader, name, ALL_ROWS))
                    await session.execute("ROLLBACK")
        return sample

    async def check_upgrades(self, request: preflight.CheckUpgrades) -> list[list[Finding]]:
        return await map_concurrently(
            self._check_upgrade, request.requirements, MAX_CONCURRENT_INSPECTIONS
        )

    async def _check_upgrade(self, encoded: bytes) -> list[Finding]:
        upgrade = msgspec.msgpack.decode(encoded, type=_Upgrade)
        findings, body_errors = [], {}
        try:
            body_errors = await self._try_restore(upgrade)
        except (BudgetExceededError, UnavailableError) as error:
            findings.append(_describe_failure(error))
        except RefusedError as error:
            problem = f"the target's version rejects its schema ({error})"
            findings.append(Finding("error", problem, "alter or drop that object"))
        differences = [
            *await comparison.find_schema_differences(self._server, upgrade.plan, body_errors),
            *await find_text_differences(self._server, upgrade.text),
        ]
        return findings + comparison.list_findings(differences, upgrade.plan.accepted_names)

    async def _try_restore(self, upgrade: _Upgrade) -> dict[str, str | None]:
        """Return the result of `validate_function_bodies`."""
        server, properties, search_path = self._server, upgrade.properties, upgrade.search_path
        key, get_time = (upgrade.schema.fingerprint, search_path), asyncio.get_running_loop().time
        async with self._trial_lock:
            trial = self._trials.get(key)
            if trial and get_time() - trial.finished_at < TRIAL_MAX_AGE_SECONDS:
                return trial.body_errors
            async with server.borrow_session() as session:
                await create_substitute_role(session)
            restore = self._driver.templates.restore_temporarily
            properties, roles = replace(properties, owner=SUBSTITUTE_ROLE), [SUBSTITUTE_ROLE]
            async with restore(properties, upgrade.schema, upgrade.footprint, roles) as session:
                body_errors = await validate_function_bodies(session, search_path)
            _store_bounded(self._trials, key, _Trial(get_time(), body_errors))
        return body_errors
