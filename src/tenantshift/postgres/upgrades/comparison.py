"""Describes a database on its source, and compares that with a target of another major version."""

from collections.abc import Collection, Container, Iterable

from msgspec import Struct

from tenantshift.postgres.schema.confinement import build_trigger_suppression
from tenantshift.postgres.schema.differences import Difference, is_accepted
from tenantshift.postgres.schema.environment import list_time_zones
from tenantshift.postgres.schema.settings import read_owner_settings
from tenantshift.postgres.schema.unsupported import read_accepted_differences
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.upgrades.built_ins import NameUses, find_name_differences, read_name_uses
from tenantshift.postgres.upgrades.code_texts import read_code_texts
from tenantshift.postgres.upgrades.function_bodies import (
    find_body_differences,
    validate_function_bodies,
)
from tenantshift.postgres.upgrades.maintenance_paths import plan_path_changes
from tenantshift.postgres.upgrades.release_changes import plan_release_changes
from tenantshift.postgres.upgrades.text_samples import TextSampler
from tenantshift.postgres.upgrades.zone_abbreviations import (
    ZoneOffsets,
    find_zone_differences,
    read_zone_offsets,
)
from tenantshift.protocol.errors import FailureCause, RefusedError
from tenantshift.protocol.postgres import Finding


class UpgradePlan(Struct, frozen=True):
    """What a move to another major version, newer or older, needs to know about the schema."""

    statements: list[str]  # that the target runs after it has verified the schema
    differences: list[Difference]  # that the source has found by itself
    names: NameUses
    valid_functions: list[str]
    search_path: str
    zone_offsets: ZoneOffsets
    accepted_names: set[str]


async def plan_upgrade(
    server: PostgresServer, session: SqlSession, settings: Collection[str], target_version: int
) -> tuple[UpgradePlan, TextSampler]:
    """`settings` has the `name=value` items that the database's sessions can start with.

    `session` must be idle, and the caller must close it afterwards.
    """
    accepted_names = await read_accepted_differences(session)
    values = (await read_owner_settings(server, session.info.dbname, session)).statement_values
    defaults, search_path = await server.read_default_settings(), values["search_path"]
    texts = await session.share_result("code texts", lambda: read_code_texts(session))
    statements, differences = await session.share_result(
        ("release changes", target_version, frozenset(accepted_names)),
        lambda: plan_release_changes(session, target_version, texts, accepted_names),
    )
    await session.execute("BEGIN")
    path_statements, path_differences = await plan_path_changes(
        session, target_version, search_path, accepted_names
    )
    await session.execute("COMMIT")
    sampler = TextSampler(server, session.info.encoding)
    configuration = (defaults | values)["default_text_search_config"]
    await sampler.read_catalogs(session, target_version, configuration, accepted_names)
    names = await session.share_result(
        ("name uses", frozenset(item.partition("=")[0] for item in settings)),
        lambda: read_name_uses(server, session, texts, settings),
    )
    errors = await validate_function_bodies(session, search_path)
    zones = list_time_zones(settings, defaults)
    plan = UpgradePlan(
        statements + path_statements,
        differences + path_differences,
        names,
        [name for name, error in errors.items() if error is None],
        search_path,
        await read_zone_offsets(server, zones) if zones else {},
        accepted_names,
    )
    return plan, sampler


async def find_schema_differences(
    target: PostgresServer, plan: UpgradePlan, body_errors: dict[str, str | None]
) -> list[Difference]:
    """`body_errors` is from `validate_function_bodies` on the target."""
    return [
        *await find_name_differences(target, plan.names),
        *plan.differences,
        *await find_zone_differences(target, plan.zone_offsets),
        *find_body_differences(plan.valid_functions, body_errors),
    ]


def list_findings(
    differences: Iterable[Difference], accepted_names: Container[str]
) -> list[Finding]:
    return [
        difference.build_finding()
        for difference in differences
        if not (difference.name and is_accepted(difference.name, accepted_names))
    ]


def refuse_differences(
    differences: Iterable[Difference], accepted_names: Container[str] = ()
) -> None:
    for finding in list_findings(differences, accepted_names):
        raise RefusedError(f"{finding.problem}: {finding.fix}", cause=FailureCause.TENANT)


async def apply_upgrade(
    target: PostgresServer, admin_session: SqlSession, worker_session: SqlSession, plan: UpgradePlan
) -> None:
    """Refuse an import that would behave differently, or else run the plan's statements."""
    body_errors = await validate_function_bodies(worker_session, plan.search_path)
    differences = await find_schema_differences(target, plan, body_errors)
    refuse_differences(differences, plan.accepted_names)
    if plan.statements:
        await admin_session.execute(*build_trigger_suppression(admin_session), *plan.statements)
