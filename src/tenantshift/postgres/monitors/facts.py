"""Checks one server for `doctor`, and collects what must agree between servers."""

import asyncio
import shlex
from collections.abc import Container, Iterator, Mapping
from typing import Any

from tenantshift.postgres.access.commands import (
    collect_required_roles,
    list_enabled_roles,
    read_occupied_graph,
)
from tenantshift.postgres.monitors.passwords import check_owner_password
from tenantshift.postgres.monitors.restricted_role import check_restricted_role, prepare_inspection
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.schema.features import read_features
from tenantshift.postgres.schema.role_uses import find_using_databases
from tenantshift.postgres.sql.hosts import connect_to_primaries, describe_superseded_primary
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.sql.settings_check import check_settings
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import Finding, ServerFacts
from tenantshift.protocol.types import ServerLimits

_SESSION_DEFAULTS = (
    *("TimeZone", "DateStyle", "IntervalStyle", "search_path", "default_text_search_config"),
    *("lc_monetary", "lc_numeric", "lc_time", "default_transaction_isolation"),
    *("standard_conforming_strings", "bytea_output"),
)
# This includes a change that the next reload will apply.
_FILE_DEFAULTS_QUERY = """
SELECT name, file_value FROM pg_settings s, LATERAL (
    SELECT setting AS file_value FROM pg_file_settings f WHERE lower(f.name) = lower(s.name)
    ORDER BY seqno DESC LIMIT 1) latest WHERE name = ANY(%s::text[])
"""
_COLLATION_VERSIONS_QUERY = """
SELECT library, version FROM (
    SELECT DISTINCT ON (1) CASE collprovider WHEN 'i' THEN 'ICU' ELSE 'libc' END, oid
    FROM pg_collation WHERE collname = 'und-x-icu' OR collprovider = 'c' AND collversion IS NOT NULL
) collations(library, id), pg_collation_actual_version(id) version WHERE version IS NOT NULL
"""
_ASYNCHRONOUS_REPLICATION_QUERY = """
SELECT bool_and(sync_state = 'async') FROM pg_stat_replication JOIN pg_stat_activity USING (pid)
WHERE datid IS NULL AND replay_lsn IS NOT NULL
"""
_OWNERS_QUERY = """
SELECT DISTINCT rolname, rolcanlogin AND NOT rolsuper,
    rolpassword IS NOT NULL OR NOT current_setting('is_superuser')::bool
FROM pg_database JOIN tenantshift.authid r ON r.oid = datdba WHERE datname = ANY(%s::name[])
"""


async def collect_facts(
    driver: PostgresDriver,
    connection_parameters: Mapping[str, Any],
    roles_with_password: Container[str],
) -> ServerFacts:
    server = driver.server
    databases = await driver.names.list_databases()
    defaults = await server.read_default_settings()
    if server.capabilities.is_superuser:
        defaults = defaults | dict(
            await server.fetch_rows(_FILE_DEFAULTS_QUERY, [*_SESSION_DEFAULTS])
        )
    else:
        await prepare_inspection(server, databases)
    roles = await list_enabled_roles(server)
    is_stored_password = driver.lifecycle.roles.access_check.is_stored_password
    facts = ServerFacts(
        findings=await check_settings(
            server, driver.ledger.state.limits or ServerLimits(), driver.ledger.state.is_unsynced
        ),
        roles=roles,
        required_roles=(required_roles := await collect_required_roles(server, databases)),
        role_databases=await find_using_databases(server, required_roles),
        role_graph=await read_occupied_graph(server),
        stored_password_roles=await asyncio.to_thread(
            lambda: {role.name for role in roles if is_stored_password(role.name, role.verifier)}
        ),
        features=await read_features(server),
        session_defaults={name: defaults[name] for name in _SESSION_DEFAULTS},
        collation_versions=dict(await server.fetch_rows(_COLLATION_VERSIONS_QUERY)),
    )
    await _check_programs(driver, facts)
    await _check_replication(connection_parameters, facts)
    facts.findings.extend(await check_restricted_role(server, [*required_roles.values()]))
    owners = await server.fetch_rows(_OWNERS_QUERY, databases)
    facts.findings.extend(_check_owners(owners, roles_with_password))
    facts.findings.extend(
        await check_owner_password(server, driver.get_passwords(), includes_unused_role=True)
    )
    return facts


def _check_owners(
    rows: list[tuple[str, bool, bool]], roles_with_password: Container[str]
) -> Iterator[Finding]:
    for role, is_ordinary, has_hash in rows:
        problem = f'the database owner "{role}" cannot log in to a gateway'
        if not is_ordinary:
            fix = "replace it in the connection URL with a login role that is not a superuser"
            yield Finding("warning", f"{problem}, because it is SUPERUSER or NOLOGIN", fix)
        elif not has_hash and role not in roles_with_password:
            fix = f"run `tenantshift role password {shlex.quote(role)}`"
            yield Finding("warning", f"{problem}, because it has no password", fix)


async def _check_programs(driver: PostgresDriver, facts: ServerFacts) -> None:
    for program in ("pg_dump", "psql"):
        try:
            await asyncio.to_thread(find_client_program, program, driver.server.major_version)
        except RefusedError as error:
            facts.findings.append(Finding("error", *str(error).split(": ", 1)))
    try:
        if driver.server.capabilities.is_superuser:
            await driver.server.execute("LOAD 'test_decoding'")
    except SqlError as error:
        fix = "install PostgreSQL's contrib modules"
        facts.findings.append(Finding("error", f"streamed moves fail: {error}", fix))


async def _check_replication(connection_parameters: Mapping[str, Any], facts: ServerFacts) -> None:
    async with connect_to_primaries(connection_parameters) as primaries:
        if problem := describe_superseded_primary(primaries):
            facts.findings.append(Finding("error", problem, "stop it, and make it a standby"))
        if await primaries[0].session.fetch_value(_ASYNCHRONOUS_REPLICATION_QUERY):
            problem = "no standby is synchronous, so a promotion can undo commits and moves"
            facts.findings.append(Finding("warning", problem, "set synchronous_standby_names"))
