"""Checks one server for `doctor`, and collects what must agree between servers."""

import asyncio
import contextlib
from collections.abc import Container, Iterator
from functools import partial

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.postgres.driver import PostgresDriver
from tenantshift.postgres.programs import find_client_program
from tenantshift.postgres.schema.roles import list_roles_needing_equal_verifier, read_roles
from tenantshift.postgres.schema.unsupported import find_unsupported_object
from tenantshift.postgres.session import SessionLostError, SqlError
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import Finding, ServerFacts
from tenantshift.protocol.types import ServerLimits

MAX_CONCURRENT_INSPECTIONS = 8
LOCKS_PER_MOVE = 1000
"""pg_dump locks every table of a tenant until it has finished."""

_SETTINGS_QUERY = "SELECT name, setting FROM pg_settings"
_FEATURES_QUERY = """
SELECT format('extension %s %s', name, version) FROM pg_available_extension_versions
UNION SELECT 'collation ' || collname FROM pg_collation
UNION SELECT 'locale ' || lower(replace(collcollate, '-', '')) FROM pg_collation
    WHERE collprovider = 'c'
UNION SELECT 'tablespace ' || spcname FROM pg_tablespace
UNION SELECT 'superuser ' || rolname FROM pg_roles WHERE rolsuper
"""
_REQUIRED_FEATURES_QUERY = """
SELECT format('extension %s %s', extname, extversion) FROM pg_extension
UNION SELECT 'collation ' || collname FROM pg_collation
    WHERE collnamespace = 'pg_catalog'::regnamespace
        AND oid IN (SELECT attcollation FROM pg_attribute)
UNION SELECT 'locale ' || lower(replace(unnest(ARRAY[datcollate, datctype]), '-', ''))
    FROM pg_database WHERE datname = current_database()
UNION SELECT 'tablespace ' || spcname FROM pg_tablespace WHERE oid IN (
    SELECT reltablespace FROM pg_class
    UNION SELECT dattablespace FROM pg_database WHERE datname = current_database())
UNION SELECT 'superuser ' || rolname FROM pg_roles r, pg_database d
    WHERE rolsuper AND datname = current_database()
        AND (r.oid = datdba OR r.oid IN (SELECT refobjid FROM pg_shdepend WHERE dbid = d.oid))
"""
_UNREACHABLE_OWNERS_QUERY = """
SELECT DISTINCT rolname FROM pg_database JOIN pg_authid r ON r.oid = datdba
WHERE datname = ANY(%s::name[]) AND rolcanlogin AND NOT rolsuper AND rolpassword IS NULL
"""


async def collect_facts(driver: PostgresDriver, roles_with_password: Container[str]) -> ServerFacts:
    server = driver.server
    databases = await driver.names.list_databases()
    settings = dict(await server.fetch_rows(_SETTINGS_QUERY))
    facts = ServerFacts(
        findings=list(_check_settings(settings, driver.ledger.state.limits or ServerLimits())),
        roles=await read_roles(server),
        roles_needing_equal_verifier=set(
            await list_roles_needing_equal_verifier(server, roles_with_password)
        ),
        features=await server.fetch_column(_FEATURES_QUERY),
        required_features={},
    )
    await _check_programs(driver, facts)
    for role in await server.fetch_column(_UNREACHABLE_OWNERS_QUERY, databases):
        if role not in roles_with_password:
            problem = f'role "{role}" has no password, so it cannot log in to PgBouncer'
            facts.findings.append(
                Finding("warning", problem, f"run `tenantshift role password {role}`")
            )
    await map_concurrently(
        partial(_inspect_database, driver, facts), databases, MAX_CONCURRENT_INSPECTIONS
    )
    return facts


def _check_settings(settings: dict[str, str], limits: ServerLimits) -> Iterator[Finding]:
    def describe_setting(name: str, consequence: str, value: object) -> tuple[str, str]:
        return (
            f"{name} = {settings[name] or repr('')}, so {consequence}",
            f"ALTER SYSTEM SET {name} = '{value}', and restart PostgreSQL",
        )

    if settings["wal_level"] != "logical":
        yield Finding("error", *describe_setting("wal_level", "streamed moves fail", "logical"))
    if settings["fsync"] != "on":
        yield Finding("error", *describe_setting("fsync", "a power loss can undo a move", "on"))
    if settings["track_counts"] != "on":
        yield Finding("warning", *describe_setting("track_counts", "load is not measured", "on"))
    if settings["max_slot_wal_keep_size"] == "-1":
        consequence = "only the agents limit the WAL that a replication slot retains"
        yield Finding("warning", *describe_setting("max_slot_wal_keep_size", consequence, "16GB"))
    move_count = limits.max_outbound_moves
    lock_count = -(-LOCKS_PER_MOVE * move_count // int(settings["max_connections"]))
    for name, minimum in (
        ("max_replication_slots", move_count),
        ("max_wal_senders", move_count),
        ("max_locks_per_transaction", lock_count),
    ):
        if int(settings[name]) < minimum:
            consequence = f"some of max_outbound_moves={move_count} concurrent moves can fail"
            yield Finding("warning", *describe_setting(name, consequence, 2 * minimum))


async def _check_programs(driver: PostgresDriver, facts: ServerFacts) -> None:
    for program in ("pg_dump", "psql"):
        try:
            await asyncio.to_thread(find_client_program, program, driver.server.major_version)
        except RefusedError as error:
            facts.findings.append(Finding("error", *str(error).split(": ", 1)))
    try:
        await driver.server.execute("LOAD 'test_decoding'")
    except SqlError as error:
        fix = "install PostgreSQL's contrib modules"
        facts.findings.append(Finding("error", f"streamed moves fail: {error}", fix))


async def _inspect_database(driver: PostgresDriver, facts: ServerFacts, database: str) -> None:
    """A database that is frozen, retired or being imported refuses the session, and is skipped."""
    with (
        contextlib.suppress(SessionLostError),
        contextlib.closing(await driver.server.open_session(database)) as session,
    ):
        for (feature,) in await session.fetch_rows(_REQUIRED_FEATURES_QUERY):
            facts.required_features.setdefault(feature, database)
        if cause := await find_unsupported_object(session):
            problem = f'database "{database}" cannot move, because {cause}'
            facts.findings.append(Finding("error", problem, "drop that object"))
